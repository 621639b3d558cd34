package ids

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store/pebblefs"
)

// growth is from one level of tables to the next. A year of the peak makes five levels.
const growth = 16

var errClosed = errors.New("the index is closed")

// beginSaving makes a table of the ids in memory. Its caller holds the lock.
func (x *Index) beginSaving() {
	s := span{through: x.last}
	if len(x.tables) > 0 {
		s.after = x.tables[len(x.tables)-1].through
	}
	saving := x.recent
	x.saving, x.recent = saving, make(map[record.QuestionID]Value, x.least)
	x.work(func() error {
		if err := x.owner.Flush(); err != nil {
			return err
		}
		t, err := x.create(s, uint64(len(saving)), x.sorted(saving))
		if err != nil {
			return err
		}
		x.mu.Lock()
		defer x.mu.Unlock()
		x.saving, x.tables = nil, append(x.tables, t)
		x.beginMerges()
		return nil
	})
}

func (x *Index) sorted(values map[record.QuestionID]Value) cursor {
	entries, block := make([]entry, 0, len(values)), new(record.QuestionID)
	for id, v := range values {
		*block = id
		x.cipher.Encrypt(block[:], block[:])
		entries = append(entries, entry{keyIn(block[:]), v})
	}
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
			x.work(func() error { return x.merge(older, newer) })
		}
	}
}

func (x *Index) merge(older, newer *table) error {
	both, err := x.create(span{older.after, newer.through}, older.count+newer.count, merged(older.entries(), newer.entries()))
	if err != nil {
		return err
	}
	x.mu.Lock()
	i := slices.Index(x.tables, older)
	x.tables = slices.Replace(x.tables, i, i+2, both)
	x.beginMerges()
	x.mu.Unlock()
	x.removing.Lock()
	defer x.removing.Unlock()
	for _, t := range []*table{older, newer} {
		err = errors.Join(err, t.file.Close(), x.fs.Remove(x.fs.PathJoin(x.dir, t.String())))
	}
	return err
}

func (x *Index) work(job func() error) {
	x.workers.Go(func() {
		if err := job(); !errors.Is(err, errClosed) {
			_ = x.owner.Fail(err) // The owner then stops.
		}
	})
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
	file, err := x.fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	file = pebblefs.Steady(file)
	t := &table{span: s, secret: x.secret, count: count}
	if err := errors.Join(t.write(file, entries, x.alive), file.Sync(), file.Close()); err != nil {
		return nil, err
	}
	if err := pebblefs.Rename(x.fs, path+".new", path); err != nil {
		return nil, err
	}
	return openTable(x.fs, x.dir, s)
}
