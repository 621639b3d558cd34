package ids

import (
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store/pebblefs"
)

// growth is from one level of tables to the next. A year of the peak makes five levels.
const growth = 16

var errClosed = errors.New("the index is closed")

// Save returns once the tables have the results up to a seq, so that the owner need not add those again.
func (x *Index) Save(through uint64) error {
	for {
		x.mu.Lock()
		done := x.inTables() >= min(through, x.last)
		if !done && x.saving == nil {
			x.beginSaving()
		}
		saved := x.saved
		x.mu.Unlock()
		if done {
			return nil
		} else if err := saved(); err != nil {
			return err
		}
	}
}

func (x *Index) inTables() (through uint64) {
	if len(x.tables) == 0 {
		return 0
	}
	return x.tables[len(x.tables)-1].through
}

// beginSaving makes a table of the ids in memory. Its caller holds the lock.
func (x *Index) beginSaving() {
	s, saving, era := span{x.inTables(), x.last}, x.recent, x.era
	x.saving, x.recent = saving, make(map[record.QuestionID]Value, len(saving))
	x.saved = x.work(func() error {
		if err := x.owner.Flush(); err != nil {
			return err
		}
		t, err := x.create(s, uint64(len(saving)), x.sorted(saving))
		if err != nil {
			return err
		}
		return x.install(t, era, nil, func() { x.saving, x.tables = nil, append(x.tables, t) })
	})
}

// install puts a new table in the place of some others, unless an arrival has replaced them all meanwhile.
func (x *Index) install(t *table, era int, replaced []*table, put func()) error {
	x.mu.Lock()
	if x.era == era {
		put()
		x.beginMerges()
	} else {
		replaced = append(replaced, t)
	}
	x.mu.Unlock()
	return x.remove(replaced...)
}

func (x *Index) remove(tables ...*table) (err error) {
	if len(tables) == 0 {
		return nil
	}
	x.removing.Lock()
	defer x.removing.Unlock()
	for _, t := range tables {
		err = errors.Join(err, t.file.Close(), x.fs.Remove(x.fs.PathJoin(x.dir, t.String())))
	}
	return err
}

func (x *Index) sorted(values map[record.QuestionID]Value) cursor {
	entries, block := make([]entry, 0, len(values)), new(record.QuestionID)
	for id, v := range values {
		*block = id
		x.cipher.Encrypt(block[:], block[:])
		entries = append(entries, entry{keyIn(block[:]), v})
	}
	return inOrder(entries)
}

func inOrder(entries []entry) cursor {
	slices.SortFunc(entries, func(a, b entry) int { return a.key.compare(b.key) })
	return func() (e entry, _ error) {
		if len(entries) > 0 {
			e, entries = entries[0], entries[1:]
		}
		return e, nil
	}
}

func (x *Index) level(t *table) (level int) {
	for size := uint64(x.least) * growth; size <= t.count; size *= growth {
		level++
	}
	return level
}

// beginMerges joins neighbours until each table is of a higher level than the next. Each merge goes on by
// itself, so one that takes an hour keeps no ids in memory. Its caller holds the lock.
func (x *Index) beginMerges() {
	for i := 1; i < len(x.tables); i++ {
		older, newer := x.tables[i-1], x.tables[i]
		if !older.merging && !newer.merging && x.level(older) <= x.level(newer) {
			older.merging, newer.merging = true, true
			era := x.era
			x.work(func() error { return x.merge(older, newer, era) })
		}
	}
}

func (x *Index) merge(older, newer *table, era int) error {
	both, err := x.create(span{older.after, newer.through}, older.count+newer.count, merged(older.entries(), newer.entries()))
	if err != nil {
		return err
	}
	return x.install(both, era, []*table{older, newer}, func() {
		i := slices.Index(x.tables, older)
		x.tables = slices.Replace(x.tables, i, i+2, both)
	})
}

// work begins a job, and returns a way to wait for it.
func (x *Index) work(job func() error) (wait func() error) {
	job = sync.OnceValue(job)
	x.workers.Go(func() {
		if err := job(); !errors.Is(err, errClosed) {
			_ = x.owner.Fail(err) // The owner then stops.
		}
	})
	return job
}

func (x *Index) alive() error {
	if x.closed.Load() {
		return errClosed
	}
	return nil
}

// create gives a table its name only once it is durable.
func (x *Index) create(s span, count uint64, entries cursor) (*table, error) {
	path := x.fs.PathJoin(x.dir, s.String())
	if err := x.writeTable(path+".new", count, entries); err != nil {
		return nil, err
	}
	if err := pebblefs.Rename(x.fs, path+".new", path); err != nil {
		return nil, err
	}
	return openTable(x.fs, x.dir, s)
}

func (x *Index) writeTable(path string, count uint64, entries cursor) error {
	file, err := x.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = pebblefs.Steady(file)
	t := &table{secret: x.secret, count: count}
	return errors.Join(t.write(file, entries, x.alive), file.Sync(), file.Close())
}
