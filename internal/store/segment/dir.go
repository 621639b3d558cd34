package segment

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyhall/tallyhall/internal/store/pebblefs"
)

const (
	mostOpen     = 6  // files that can be appended to: both series, at the head, just behind it, and where a gap is being mended
	mostUnsynced = 64 // files that are finished, and wait to be closed

	cachedRecords = 32 << 20 // bytes at the end of a file of records, which the system keeps in memory
)

// A Dir is a directory of segments. Read, Sync, Files and Remove may run beside anything, and the other methods one at a time.
// After an error it must not be appended to.
type Dir struct {
	fs    vfs.FS
	dir   string
	cache *lru.Cache[Address, []byte]

	lastPart uint64
	open     []*tail // the last used comes last

	syncing sync.Mutex // held through a sync, so that none returns before an earlier one has ended
	syncErr error      // A sync that has failed may seem to work the next time, with the data lost.

	mu       sync.Mutex
	unsynced map[*tail]bool // and whether each is finished
}

// A tail is the end of a file that this process has made, or will at the next commit.
type tail struct {
	name    File
	file    vfs.File
	size    int64
	pending []byte
	named   bool // durably, in the directory; under syncing
}

// Open opens a directory of segments, or makes one.
func Open(fs vfs.FS, dir string) (*Dir, error) {
	d := &Dir{fs: fs, dir: dir, unsynced: map[*tail]bool{}}
	d.cache, _ = lru.New[Address, []byte](cachedFrames) // The size is positive.
	if err := pebblefs.MakeDir(fs, dir); err != nil {
		return nil, err
	}
	files, err := d.Files()
	for _, f := range files {
		d.lastPart = max(d.lastPart, f.Part)
	}
	return d, err
}

func (d *Dir) path(f File) string { return d.fs.PathJoin(d.dir, f.String()) }

// Files lists those in the directory, in no order.
func (d *Dir) Files() (files []File, _ error) {
	names, err := d.fs.List(d.dir)
	for _, name := range names {
		if f, ok := ParseName(name); ok {
			files = append(files, f)
		}
	}
	return files, err
}

func (d *Dir) tailFor(series Series, height uint64) *tail {
	span := height / SpanHeights
	i := slices.IndexFunc(d.open, func(t *tail) bool { return t.name.Series == series && t.name.Span == span })
	var t *tail
	if i >= 0 {
		t = d.open[i]
		d.open = slices.Delete(d.open, i, i+1)
	} else {
		d.lastPart++
		t = &tail{name: File{Series: series, Span: span, Part: d.lastPart}, pending: []byte(magic)}
	}
	d.open = append(d.open, t)
	return t
}

// Next returns the address that a frame of this height would get, if it were the next before a commit.
func (d *Dir) Next(series Series, height uint64) Address {
	t := d.tailFor(series, height)
	return Address{File: t.name, Offset: t.size + int64(len(t.pending))}
}

// Append adds a frame, which can be read after the next commit, and is durable after the sync that follows that.
func (d *Dir) Append(series Series, f Frame) Address {
	at, t := d.Next(series, f.Height), d.tailFor(series, f.Height)
	t.pending = f.appendTo(t.pending)
	return at
}

// Commit writes what has been appended.
func (d *Dir) Commit() error {
	for _, t := range d.open {
		if len(t.pending) == 0 {
			continue
		}
		if err := d.write(t); err != nil {
			return err
		}
		d.mark(t, false)
	}
	if d.finish(max(0, len(d.open)-mostOpen)) > mostUnsynced {
		return d.Sync()
	}
	return nil
}

func (d *Dir) write(t *tail) error {
	if t.file == nil {
		file, err := d.fs.Create(d.path(t.name), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		t.file = pebblefs.Steady(file)
	}
	_, err := t.file.Write(t.pending)
	t.size, t.pending = t.size+int64(len(t.pending)), t.pending[:0]
	if t.name.Series == Records {
		pebblefs.Uncache(t.file, t.size-cachedRecords)
	}
	return err
}

func (d *Dir) mark(t *tail, finished bool) (unsynced int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unsynced[t] = finished
	return len(d.unsynced)
}

// finish ends the so many files that were used longest ago.
func (d *Dir) finish(count int) (unsynced int) {
	for _, t := range d.open[:count] {
		unsynced = d.mark(t, true)
	}
	d.open = slices.Delete(d.open, 0, count)
	return unsynced
}

// Finish ends all files, so that none changes again. The next sync closes them.
func (d *Dir) Finish() { d.finish(len(d.open)) }

// Sync makes durable all that has been committed.
func (d *Dir) Sync() error {
	d.syncing.Lock()
	defer d.syncing.Unlock()
	d.mu.Lock()
	unsynced := d.unsynced
	d.unsynced = map[*tail]bool{}
	d.mu.Unlock()

	allNamed := true
	for t, finished := range unsynced {
		d.syncErr = cmp.Or(d.syncErr, t.file.Sync())
		if finished {
			d.syncErr = cmp.Or(d.syncErr, t.file.Close())
		}
		allNamed, t.named = allNamed && t.named, true
	}
	if !allNamed {
		d.syncErr = cmp.Or(d.syncErr, pebblefs.SyncDir(d.fs, d.dir))
	}
	return d.syncErr
}

// IsOpen reports whether a file may still be appended to.
func (d *Dir) IsOpen(f File) bool {
	return slices.ContainsFunc(d.open, func(t *tail) bool { return t.name == f })
}

// Remove deletes some files that are not open.
func (d *Dir) Remove(files []File) (err error) {
	for _, f := range files {
		err = errors.Join(err, d.fs.Remove(d.path(f)))
	}
	return err
}
