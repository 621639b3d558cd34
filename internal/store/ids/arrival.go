package ids

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store/pebblefs"
)

// ErrNotSealed means that a peer's ids are not those that their sum is of.
var ErrNotSealed = errors.New("its ids are not those that were sealed")

const (
	runTables  = 4  // A run has as many ids as so many of the least tables.
	runsAtOnce = 64 // are merged
)

// AppendEntry adds a result to a piece for [Arrival.Take].
func AppendEntry(piece []byte, id record.QuestionID, v Value) []byte {
	return append(append(piece, id[:]...), v[:]...)
}

// An Arrival is a whole index on its way from a peer. The peer's order follows from a secret that it must keep, so
// the ids are summed and sorted again in runs, on every core, and those are merged into one table.
type Arrival struct {
	index   *Index
	want    Sum
	taken   uint64
	entries []entry // of the next run, not yet enciphered
	runs    []string
	made    int // files
	workers errgroup.Group
	whole   *table // once it is finished

	mu  sync.Mutex
	sum Sum
}

// Receive starts on the index that has a sealed sum. There may be one arrival at a time.
func (x *Index) Receive(want Sum) *Arrival {
	a := &Arrival{index: x, want: want}
	a.workers.SetLimit(min(runtime.GOMAXPROCS(0), 4))
	return a
}

// Left returns how many bytes have yet to come.
func (a *Arrival) Left() uint64 { return a.want.Bytes() - a.taken*uint64(entryBytes) }

// Take adds a piece, which may be anything.
func (a *Arrival) Take(piece []byte) error {
	if len(piece)%entryBytes != 0 || uint64(len(piece)) > a.Left() {
		return ErrNotSealed
	}
	for b := range slices.Chunk(piece, entryBytes) {
		a.entries, a.taken = append(a.entries, entry{keyIn(b), Value(b[keyBytes:])}), a.taken+1
		if len(a.entries) == runTables*a.index.least {
			a.endRun()
			a.entries = make([]entry, 0, min(uint64(runTables*a.index.least), a.want.Count-a.taken))
		}
	}
	return nil
}

// draft names a new file, which a start would remove.
func (a *Arrival) draft() string {
	a.made++
	return a.draftNumbered(a.made)
}

func (a *Arrival) draftNumbered(n int) string {
	return a.index.fs.PathJoin(a.index.dir, fmt.Sprintf("arriving-%d.new", n))
}

func (a *Arrival) endRun() {
	entries, path := a.entries, a.draft()
	a.entries, a.runs = nil, append(a.runs, path)
	a.workers.Go(func() error {
		sum, id := new(Sum), new(record.QuestionID)
		for i := range entries {
			entries[i].key.appendTo(id[:0])
			sum.Add(*id, entries[i].Value)
			a.index.cipher.Encrypt(id[:], id[:])
			entries[i].key = keyIn(id[:])
		}
		a.mu.Lock()
		a.sum.Join(sum)
		a.mu.Unlock()
		return a.index.writeTable(path, uint64(len(entries)), inOrder(entries))
	})
}

// Finish returns nil only if all has come, and is true. The ids are then in one table, which a start would still remove.
func (a *Arrival) Finish() (err error) {
	a.endRun()
	if err := a.workers.Wait(); err != nil {
		return a.index.owner.Fail(err)
	} else if a.sum != a.want {
		return ErrNotSealed
	}
	for len(a.runs) > 1 && err == nil {
		some := min(len(a.runs), runsAtOnce)
		path := a.draft()
		err = a.merge(a.runs[:some], path)
		a.runs = append(a.runs[some:], path)
	}
	if err == nil {
		a.whole, err = openTableAt(a.index.fs, a.runs[0], span{through: a.want.Through})
	}
	if err != nil {
		return a.index.owner.Fail(err)
	}
	return nil
}

func (a *Arrival) merge(runs []string, to string) (err error) {
	var count uint64
	var cursors []cursor
	for _, path := range runs {
		t, openErr := openTableAt(a.index.fs, path, span{})
		if openErr != nil {
			return openErr
		}
		defer func() { err = errors.Join(err, t.file.Close(), a.index.fs.Remove(path)) }()
		count, cursors = count+t.count, append(cursors, t.entries())
	}
	for len(cursors) > 1 {
		cursors = append(cursors[2:], merged(cursors[0], cursors[1]))
	}
	return a.index.writeTable(to, count, cursors[0])
}

// Find looks in a finished arrival.
func (a *Arrival) Find(id record.QuestionID) (Value, error) {
	a.index.cipher.Encrypt(id[:], id[:])
	return a.whole.find(keyIn(id[:]), new(pagePair))
}

// Keep gives a finished arrival its proper name. A start then takes it for the whole index, if the owner has come as far.
func (a *Arrival) Keep() error {
	x := a.index
	if x.Last() >= a.want.Through {
		return x.Save(a.want.Through)
	}
	return pebblefs.Rename(x.fs, a.runs[0], x.fs.PathJoin(x.dir, a.whole.String()))
}

// Adopt puts an arrival that has been kept in the place of all that the index has, unless that is no less.
func (a *Arrival) Adopt() error {
	x := a.index
	x.mu.Lock()
	if x.last >= a.want.Through {
		x.mu.Unlock()
		return nil
	}
	replaced := slices.DeleteFunc(x.tables, func(t *table) bool { return t.merging }) // Their merge removes those.
	x.tables, x.last, x.saving, a.whole = []*table{a.whole}, a.want.Through, nil, nil
	x.era++
	clear(x.recent)
	x.mu.Unlock()
	return x.remove(replaced...)
}

// Close removes whatever has not been kept.
func (a *Arrival) Close() (err error) {
	_ = a.workers.Wait() // Finish tells of that.
	for n := range a.made {
		_ = a.index.fs.Remove(a.draftNumbered(n + 1)) // Most are gone, and a start removes any that stay.
	}
	if a.whole != nil {
		err = a.whole.file.Close()
	}
	return err
}
