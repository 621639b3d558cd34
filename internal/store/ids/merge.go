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
	s, saving := span{x.inTables(), x.last}, x.recent
	x.saving, x.recent = saving, make(map[record.QuestionID]Value, x.least)
	x.saved = x.work(func() error {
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
	for id, value := range values {
		*block = id
		x.cipher.Encrypt(block[:], block[:])
		entries = append(entries, entry{keyIn(block[:]), value})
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

// ExpectMany says whether ids are about to come far faster than they are looked up. Tables are then merged many at a time, and so less often.
func (x *Index) ExpectMany(many bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.many = many
	x.beginMerges()
}

// beginMerges joins neighbours until each table is of a higher level than the next. Each merge goes on by
// itself, so one that takes an hour keeps no ids in memory. Its caller holds the lock.
func (x *Index) beginMerges() {
	least := 2
	if x.many {
		least = growth
	}
	for rest := x.tables; len(rest) > 0; {
		n := 1
		for n < len(rest) && !rest[n-1].merging && !rest[n].merging && x.level(rest[n-1]) <= x.level(rest[n]) {
			n++
		}
		if run := slices.Clone(rest[:n]); n >= least {
			for _, t := range run {
				t.merging = true
			}
			x.work(func() error { return x.merge(run) })
		}
		rest = rest[n:]
	}
}

func entriesOf(run []*table) (_ cursor, count uint64) {
	if len(run) == 1 {
		return run[0].entries(), run[0].count
	}
	older, olderCount := entriesOf(run[:len(run)/2])
	newer, newerCount := entriesOf(run[len(run)/2:])
	return merged(older, newer), olderCount + newerCount
}

func (x *Index) merge(run []*table) error {
	entries, count := entriesOf(run)
	all, err := x.create(span{run[0].after, run[len(run)-1].through}, count, entries)
	if err != nil {
		return err
	}
	x.mu.Lock()
	i := slices.Index(x.tables, run[0])
	x.tables = slices.Replace(x.tables, i, i+len(run), all)
	x.beginMerges()
	x.mu.Unlock()
	for _, t := range run {
		err = errors.Join(err, t.file.Close(), x.fs.Remove(x.fs.PathJoin(x.dir, t.String())))
	}
	return err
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
