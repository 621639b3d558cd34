package shelf

import (
	"bytes"
	"cmp"
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/store/pebblefs"
)

// pieceBytes is about how much is packed at a time. A piece ends with a whole row.
const pieceBytes = 256 << 10

// A View is the shelf of one checkpoint, and stays so while later ones are saved.
type View struct {
	shelf    *Shelf
	snapshot *pebble.Snapshot
	from     []byte
}

// View returns what has been saved. It must not run beside Save.
func (s *Shelf) View() *View {
	s.users.Add(1)
	return &View{shelf: s, snapshot: s.db.NewSnapshot(), from: firstKey}
}

// Close lets go of the rows that only the view still has.
func (v *View) Close() error {
	defer v.shelf.users.Done()
	return v.snapshot.Close()
}

// Next returns the next piece, or nil after the last. Between two it holds no file open.
func (v *View) Next() (piece []byte, err error) {
	it, err := v.shelf.iterate(v.snapshot, v.from, nil)
	if err != nil {
		return nil, v.shelf.Fail(err)
	}
	for more := it.First(); more && err == nil && len(piece) < pieceBytes; more = it.Next() {
		var r row
		r, err = rowAt(it)
		piece, v.from = append(r.appendHead(piece), r.value...), append(r.key, 0)
	}
	if err := cmp.Or(err, it.Close()); err != nil {
		return nil, v.shelf.Fail(err)
	}
	return piece, nil
}

// Check reads all of a view, and fails the keeper unless it is as the summary says.
// It calls rest between pieces, and stops at its error.
func (v *View) Check(want Summary, rest func() error) error {
	t := tally{want: want}
	for {
		piece, err := v.Next()
		if err != nil {
			return err
		} else if piece == nil {
			return v.shelf.Fail(durable.Corrupt(t.finish()))
		}
		if err := t.take(piece, func(row) {}); err != nil {
			return v.shelf.Fail(durable.Corrupt(err))
		}
		if err := rest(); err != nil {
			return err
		}
	}
}

// ErrNotSealed means that some rows are not those that their summary is of.
var ErrNotSealed = errors.New("its shelf is not the one that was sealed")

// A tally holds pieces to a summary.
type tally struct {
	want Summary
	mark mark
	last []byte
}

// take insists on rising keys. A row that came 65,536 times would add nothing to the sum.
func (t *tally) take(piece []byte, use func(row)) error {
	if t.mark.Bytes+uint64(len(piece)) > t.want.Bytes {
		return ErrNotSealed
	}
	for len(piece) > 0 {
		r, rest, ok := cutRow(piece)
		if !ok || r.key[0] == 0 || bytes.Compare(r.key, t.last) <= 0 {
			return ErrNotSealed
		}
		t.mark.add(r)
		use(r)
		piece, t.last = rest, append(t.last[:0], r.key...)
	}
	return nil
}

func (t *tally) finish() error {
	if t.mark.summary() != t.want {
		return ErrNotSealed
	}
	return nil
}

// A peer's shelf is built beside this one, and takes its place by changing names.
const (
	arriving = ".arriving" // not to be believed yet, or not wanted
	adopted  = ".adopted"  // the next Open puts it in place
)

// An Arrival is a shelf on its way from a peer.
type Arrival struct {
	disk *disk
	tally
}

// Receive starts on the shelf of a checkpoint, and drops any earlier arrival.
func (s *Shelf) Receive(height uint64, want Summary) (*Arrival, error) {
	if err := s.fs.RemoveAll(s.dir + arriving); err != nil {
		return nil, s.Fail(err)
	}
	d, err := openDisk(s.fs, s.dir+arriving, s.Keeper)
	return &Arrival{d, tally{want: want, mark: mark{Height: height}}}, err
}

// Left returns how many bytes have yet to come.
func (a *Arrival) Left() uint64 { return a.want.Bytes - a.mark.Bytes }

// Take adds a piece, which may be anything.
func (a *Arrival) Take(piece []byte) error {
	batch := a.disk.db.NewBatch()
	defer batch.Close()
	if err := a.take(piece, func(r row) { write(batch, r) }); err != nil {
		return err
	}
	return a.disk.Fail(batch.Commit(pebble.NoSync))
}

// Close ends an arrival. It returns nil only if all has come, is true, and is durable.
func (a *Arrival) Close() error {
	if err := a.disk.Err(); err != nil {
		return err
	}
	if err := a.finish(); err != nil {
		return cmp.Or(a.disk.Fail(errors.Join(a.disk.db.Close(), a.disk.fs.RemoveAll(a.disk.dir))), err)
	}
	batch := a.disk.db.NewBatch()
	defer batch.Close()
	if err := a.disk.commit(batch, &a.mark); err != nil {
		return err
	}
	return a.disk.Fail(a.disk.db.Close())
}

// Adopt has the last arrival, which must have closed well, replace this shelf when it is next opened.
func (s *Shelf) Adopt() error { return s.Fail(pebblefs.Rename(s.fs, s.dir+arriving, s.dir+adopted)) }

func finishAdopting(fs vfs.FS, dir string) error {
	if err := fs.RemoveAll(dir + arriving); err != nil {
		return err
	}
	if _, err := fs.Stat(dir + adopted); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := fs.RemoveAll(dir); err != nil {
		return err
	}
	return pebblefs.Rename(fs, dir+adopted, dir)
}
