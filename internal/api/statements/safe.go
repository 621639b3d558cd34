package statements

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/layout"
)

const (
	headerSize = 8 // an entry's length, and its checksum
	maxEntry   = record.MaxText + 1<<10
	neverStall = 1 << 20 // unwritten tables of the index, which the file's own syncs keep far fewer
)

// indexedKey holds how much of the file the index covers. It is the least key that Pebble's tables may hold.
var indexedKey = []byte{0}

var errClosed = errors.New("the node is stopping")

// A safe keeps entries in one file that only grows, and destroys one by writing
// zeros over it. A database would leave copies in its logs and old files.
//
// The index has no text, and is never synced: it catches up from the file.
type safe struct {
	dir string
	fs  vfs.FS // of the index; nil for the real one

	life  sync.RWMutex // held to use the file and the index, and alone to open or close them
	file  *os.File
	index *pebble.DB
	stuck chan struct{} // receives when the index has failed to write, as on a full disk
	shut  bool

	damaged atomic.Bool // the index has proved so, or a write has failed, and it is to be made again

	// generation changes whenever entries may have been lost. It starts at random, since a stopped node's disk may lose any.
	generation atomic.Uint64

	appending sync.Mutex
	end       int64
	unsynced  []slot

	syncing sync.Mutex // writers that queue here share one sync
	synced  int64      // how much of the file is on the disk
	broken  error      // after a failed write, nobody knows what the file holds beyond that
}

// A slot is a key of the index: a question, a request, and where its entry lies.
type slot []byte

func slotOf(e *Entry, offset int64, size int) slot {
	key := binary.BigEndian.AppendUint64(slices.Concat(e.Question[:], e.Request[:]), uint64(offset))
	return binary.BigEndian.AppendUint32(key, uint32(size))
}

// slotsAfter leaves out [indexedKey], and the slots up to start. It keeps those that only begin with start.
func slotsAfter(start []byte) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: slices.Concat(start, []byte{0, 0})}
}

func (s slot) span() (offset int64, size int) {
	tail := s[len(s)-12:]
	return int64(binary.BigEndian.Uint64(tail)), int(binary.BigEndian.Uint32(tail[8:]))
}

func (s *safe) path() string { return filepath.Join(s.dir, "texts") }

func (s *safe) exists() bool {
	_, err := os.Stat(s.path())
	return !errors.Is(err, os.ErrNotExist)
}

// use opens the safe if need be, and keeps it open until do returns.
func (s *safe) use(do func() error) error {
	s.life.RLock()
	if s.index != nil && !s.damaged.Load() {
		defer s.life.RUnlock()
		return do()
	}
	s.life.RUnlock()
	if err := s.open(); err != nil {
		return err
	}
	return s.use(do)
}

func (s *safe) open() (err error) {
	s.life.Lock()
	defer s.life.Unlock()
	switch {
	case s.shut:
		return errClosed
	case s.index != nil && !s.damaged.Load():
		return nil
	case s.index != nil:
		if s.broken != nil {
			if err := s.cut(s.synced, s.end); err != nil {
				return errors.Join(s.broken, err)
			}
			s.broken, s.unsynced = nil, nil
		}
		_ = errors.Join(s.index.Close(), s.file.Close()) // All that was confirmed is synced.
		s.index = nil
		s.generation.Add(1)
	}
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return err
	}
	if s.file, err = os.OpenFile(s.path(), os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return err
	}
	err = errors.Join(durable.SyncDir(s.dir), durable.SyncDir(filepath.Dir(s.dir)))
	if err == nil && (s.damaged.Load() || s.openIndex() != nil) { // The file can make another.
		s.damaged.Store(false)
		err = errors.Join(os.RemoveAll(filepath.Join(s.dir, "index")), s.openIndex())
	}
	if err != nil {
		s.file.Close()
		return fmt.Errorf("open the statements in %s: %w", s.dir, err)
	}
	return nil
}

func (s *safe) openIndex() error {
	options := &pebble.Options{DisableWAL: true, CacheSize: 2 << 20, MemTableSize: 2 << 20, Logger: quiet{&s.damaged}, FS: s.fs}
	options.FormatMajorVersion = pebble.FormatNewest // An older table's footer has no checksum, and damage to it can panic.
	// Pebble tries a failed flush again for ever, so nothing may wait for one: neither a writer, nor close.
	options.MemTableStopWritesThreshold, options.L0StopWritesThreshold = neverStall, neverStall
	stuck := make(chan struct{}, 1)
	s.stuck = stuck
	options.EventListener = &pebble.EventListener{
		DataCorruption: func(pebble.DataCorruptionInfo) { s.damaged.Store(true) },
		BackgroundError: func(error) {
			select {
			case stuck <- struct{}{}:
			default:
			}
		},
	}
	index, err := pebble.Open(filepath.Join(s.dir, "index"), options)
	if err != nil {
		return err
	}
	if s.index = index; s.catchUp() != nil {
		s.index = nil
		return errors.Join(errors.New("the index does not fit the file"), index.Close())
	}
	return nil
}

// catchUp indexes the entries that a crash left out.
func (s *safe) catchUp() (err error) {
	if _, closer, err := s.index.Get(nil); err == nil {
		return errors.Join(errors.New("an earlier build has left the empty key"), closer.Close())
	}
	s.end, _ = s.indexedSize() // If that cannot be read, all is indexed again.
	info, err := s.file.Stat()
	if err != nil || info.Size() < s.end {
		return errors.Join(err, io.ErrUnexpectedEOF)
	}
	sound := s.end
	s.end, err = scan(s.file, s.end, info.Size(), func(key slot, _ *Entry) error {
		offset, size := key.span()
		err := s.wipe(sound, offset) // No erasure would find what the index lacks.
		sound = offset + int64(size)
		return errors.Join(err, s.addToIndex(key))
	})
	if err != nil {
		return err
	}
	s.synced = s.end
	return s.cut(s.end, info.Size())
}

// cut durably destroys the end of the file.
func (s *safe) cut(from, to int64) error {
	if err := errors.Join(s.wipe(from, to), s.file.Sync()); err != nil {
		return err
	}
	return errors.Join(s.file.Truncate(from), s.file.Sync())
}

// wipe writes zeros over whatever else the file has between two offsets.
func (s *safe) wipe(from, to int64) error {
	for ; from < to; from += maxEntry {
		found := make([]byte, min(maxEntry, to-from))
		size, err := s.file.ReadAt(found, from)
		if errors.Is(err, io.EOF) {
			err = nil
		}
		if err == nil && slices.Max(found) > 0 {
			_, err = s.file.WriteAt(make([]byte, size), from)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *safe) indexedSize() (int64, error) {
	value, closer, err := s.index.Get(indexedKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer closer.Close()
	return int64(binary.BigEndian.Uint64(value)), nil
}

// scan visits the sound entries between two offsets of a file, and returns where
// the last one ends. It trusts no length that its checksum does not bear out, so
// one damaged entry hides no other.
func scan(file io.ReaderAt, from, to int64, visit func(slot, *Entry) error) (end int64, err error) {
	rest := scanners.Get().(*bufio.Reader)
	defer scanners.Put(rest)
	rest.Reset(io.NewSectionReader(file, from, to-from))
	end = from
	for at := from; at < to; {
		ahead, err := rest.Peek(int(min(maxEntry, to-at)))
		if err != nil {
			return end, err
		} else if len(ahead) < headerSize {
			break
		}
		var e *Entry
		size := headerSize + int(binary.BigEndian.Uint32(ahead))
		if size > headerSize && size <= len(ahead) {
			e = decode(ahead[:size])
		}
		if e == nil {
			size = 1
		} else if err := visit(slotOf(e, at, size), e); err != nil {
			return end, err
		} else {
			end = at + int64(size)
		}
		_, _ = rest.Discard(size) // They have been peeked at.
		at += int64(size)
	}
	return end, nil
}

// scanners keep their buffers, since a repair scans a few entries at a time.
var scanners = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, 8*maxEntry) }}

// decode returns nil for an entry that has been destroyed, or damaged.
func decode(stored []byte) *Entry {
	var e Entry
	if crc32.ChecksumIEEE(stored[headerSize:]) != binary.BigEndian.Uint32(stored[4:]) || layout.Decode(stored[headerSize:], &e) != nil {
		return nil
	}
	return &e
}

func (s *safe) addToIndex(slots ...slot) error {
	batch := s.index.NewBatch()
	defer batch.Close()
	var err error
	for _, key := range slots {
		offset, size := key.span()
		err = errors.Join(err, batch.Set(key, nil, nil), batch.Set(indexedKey, record.Number(int(offset)+size), nil))
	}
	return errors.Join(err, batch.Commit(pebble.NoSync))
}

func (s *safe) has(l label) (bool, error) {
	return s.covers(&Entry{Question: l.Question, Request: l.Request})
}

// covers reports whether it has a copy that will be kept for as long as e would. One under
// an older signature, or under another key's, may be dropped before the request comes.
func (s *safe) covers(e *Entry) (has bool, err error) {
	err = s.each(context.Background(), slices.Concat(e.Question[:], e.Request[:]), func(_ slot, found *Entry) error {
		has = has || found != nil && (e.Until == 0 || found.Signer == e.Signer && found.Until >= e.Until)
		return nil
	})
	return has, err
}

// put returns once the entries are on the disk.
func (s *safe) put(entries ...*Entry) error {
	var fresh []*Entry
	for _, e := range entries {
		has, err := s.covers(e)
		if err != nil {
			return err
		} else if !has && !slices.ContainsFunc(fresh, func(f *Entry) bool { return f.label() == e.label() }) {
			fresh = append(fresh, e)
		}
	}
	if len(fresh) == 0 {
		return nil
	}
	return s.use(func() error {
		for _, e := range fresh {
			if err := s.append(e); err != nil {
				return s.sync(err)
			}
		}
		return s.sync(nil)
	})
}

func (s *safe) append(e *Entry) error {
	encoded := record.Encode(e)
	stored := binary.BigEndian.AppendUint32(nil, uint32(len(encoded)))
	stored = append(binary.BigEndian.AppendUint32(stored, crc32.ChecksumIEEE(encoded)), encoded...)
	s.appending.Lock()
	defer s.appending.Unlock()
	_, err := s.file.WriteAt(stored, s.end)
	if err == nil {
		s.unsynced = append(s.unsynced, slotOf(e, s.end, len(stored)))
	}
	s.end += int64(len(stored)) // If it failed, a part may be there.
	return err
}

// sync makes durable what has been appended, unless that has failed.
func (s *safe) sync(failure error) error {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	s.broken = cmp.Or(s.broken, failure)
	s.appending.Lock()
	slots, end := s.unsynced, s.end
	s.unsynced = nil
	s.appending.Unlock()
	if s.broken == nil && len(slots) > 0 {
		s.broken = s.file.Sync()
	}
	if s.broken == nil && len(slots) > 0 {
		s.broken = s.addToIndex(slots...)
	}
	if s.broken == nil {
		s.synced = end
	} else {
		s.damaged.Store(true)
	}
	return s.broken
}

// each visits the entries whose slots begin with prefix. One that cannot be read is nil.
func (s *safe) each(ctx context.Context, prefix []byte, visit func(slot, *Entry) error) error {
	if !s.exists() {
		return nil
	}
	return s.use(func() error {
		it, err := s.index.NewIter(slotsAfter(prefix))
		if err != nil {
			return err
		}
		for it.First(); it.Valid() && slices.Equal(it.Key()[:len(prefix)], prefix) && err == nil; it.Next() {
			var e *Entry
			if e, err = s.read(it.Key()); err == nil {
				err = errors.Join(visit(it.Key(), e), ctx.Err())
			}
		}
		return errors.Join(err, it.Close())
	})
}

func (s *safe) read(key slot) (*Entry, error) {
	offset, size := key.span()
	stored := make([]byte, size)
	_, err := s.file.ReadAt(stored, offset)
	if errors.Is(err, io.EOF) {
		s.damaged.Store(true)
	}
	return decode(stored), err
}

// indexed returns the offset before which [safe.page] finds every entry.
func (s *safe) indexed() (size int64, err error) {
	err = s.use(func() error {
		size, err = s.indexedSize()
		return err
	})
	return size, err
}

// A held entry is one with its slot.
type held struct {
	slot
	*Entry
}

// page returns the first few sound entries between two offsets, and the offset from which to go on.
// It reads the file in order, so what lies before the first offset costs nothing.
func (s *safe) page(from, to int64, limit int) (page []held, next int64, err error) {
	full := errors.New("the page is full")
	err = s.use(func() error {
		next, err = scan(s.file, from, to, func(key slot, e *Entry) error {
			if len(page) == limit {
				return full
			}
			page = append(page, held{key, e})
			return nil
		})
		if errors.Is(err, io.EOF) {
			s.damaged.Store(true)
		}
		return err
	})
	if errors.Is(err, full) {
		return page, next, nil
	}
	return page, to, err
}

// destroy overwrites the doomed among the entries whose slots begin with prefix,
// and any that are damaged, or that a crash left half overwritten.
func (s *safe) destroy(ctx context.Context, prefix []byte, doomed func(*Entry) bool) error {
	return s.each(ctx, prefix, func(key slot, e *Entry) error {
		if e == nil {
			s.generation.Add(1)
		} else if !doomed(e) {
			return nil
		}
		offset, size := key.span()
		if _, err := s.file.WriteAt(make([]byte, size), offset); err != nil {
			return err
		} else if err := s.file.Sync(); err != nil {
			return err
		}
		return s.index.Delete(key, pebble.NoSync)
	})
}

// close may fail without harm: all that was confirmed is synced.
func (s *safe) close() {
	s.life.Lock()
	defer s.life.Unlock()
	if s.index != nil {
		if flushed, err := s.index.AsyncFlush(); err == nil {
			select {
			case <-flushed:
			case <-s.stuck:
			}
		}
		_ = errors.Join(s.index.Close(), s.file.Close())
	}
	s.index, s.shut = nil, true
}

// quiet silences Pebble, whose errors are returned.
type quiet struct{ damaged *atomic.Bool }

func (quiet) Infof(string, ...any)  {}
func (quiet) Errorf(string, ...any) {}

// Fatalf gives the index up if the disk has refused a write to its manifest. Pebble then fails that flush as it would any other.
func (q quiet) Fatalf(format string, args ...any) {
	for _, arg := range args {
		if err, ok := arg.(error); ok && errors.As(err, new(syscall.Errno)) {
			q.damaged.Store(true)
			return
		}
	}
	panic(fmt.Sprintf(format, args...))
}
