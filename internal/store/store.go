// Package store keeps on disk what a node has forgotten: ended questions, the
// leaves and seals that prove them, and the newest checkpoint with its shelf.
//
// History lies in segments, which are only appended to. All else that concerns it follows from those: a database
// that says where each frame is and lists results by contract and owner, and the index of ids.
//
// All of it can be had again from the log or from peers, so nothing is synced as it is written and there is no
// write-ahead log. One order makes that safe: frames become durable before the keys that find them, and those
// before a table of ids or a checkpoint. A crash loses some of the newest blocks, whole, and replaying the log
// from the checkpoint writes the same again.
//
//	writing     write.go rows.go
//	reading     results.go levels.go notices.go records.go files.go sums.go
//	checking    examine.go checking.go
//	letting go  unsealed.go expiry.go cold.go limiter.go readers.go
//	an archive  catalog.go packing.go moving.go cursor.go adopting.go
//	leaping     hole.go
//	the state   checkpoint.go
package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/store/archive"
	"github.com/tallyhall/tallyhall/internal/store/ids"
	"github.com/tallyhall/tallyhall/internal/store/pebblefs"
	"github.com/tallyhall/tallyhall/internal/store/segment"
	"github.com/tallyhall/tallyhall/internal/store/shelf"
)

// Every key starts with its table, which is one of these or [sums.Table]. A frame's kind is the table of the key that finds it.
const (
	byApp      = 'a' // application, results before an event of its own that byOwner lacks → nothing
	byContract = 'c' // contract, rank → seq, and one more byte for a gap
	notices    = 'e' // results before a block, its height → the frame of its notices; pruned
	lacking    = 'g' // height → nothing, while its vote records or notices are yet to be fetched
	spotless   = 'k' // height → nothing
	levels     = 'l' // height → the frame of its Level
	byOwner    = 'o' // owner, its last seq in a block → all of its seqs there
	results    = 'r' // the last seq in a frame of results → that frame
	seals      = 's' // height → the frame of its signature
	votes      = 'v' // height, the last leaf in a frame of vote records → that frame; pruned

	floorKey = 'F' // → the floor
	holeKey  = 'H' // → the Hole
	packsOf  = 'L' // a list → the packs below the floor that have keys of it
	catalog  = 'P' // a pack's number → that pack
)

// What a store's directory holds of history.
const (
	databaseDir = "results"
	segmentsDir = "segments"
	idsDir      = "ids"
)

// A Store is safe for concurrent use.
type Store struct {
	*shared
	reader     vfs.FS // opens segments to be read
	forClients bool
}

// shared is what a store has in common with its view for clients.
type shared struct {
	// Halt is for a reader that meets a failure, and can neither report it nor go
	// on. It must not return. Ending the process is as safe here as any crash.
	Halt func(error)
	// Shelf is as of the checkpoint when the store opens. The replica alone changes it.
	Shelf *shelf.Shelf
	// Archive, if there is one, is set before the store is used.
	Archive *archive.Archive

	fs       vfs.FS
	dir      string
	db       *pebble.DB
	segments *segment.Dir
	ids      *ids.Index
	floor    atomic.Pointer[floor]
	hole     atomic.Pointer[Hole]
	dropped  *lru.Cache[uint64, *archive.Pack] // some of the catalog, by number
	readers  readers
	panicked atomic.Bool // see [Store.Rescue]
	fate     context.Context
	fail     context.CancelCauseFunc

	// using is held for reading while the databases are used, and for good by Close. Users only try it, so their calls may nest.
	using  sync.RWMutex
	saving sync.Mutex // held while the checkpoint and the shelf on disk differ

	// These are taken in this order.
	pruning  sync.Mutex // so that nothing goes during a backup, and the floor and the hole move in turn
	writing  sync.Mutex
	indexing sync.RWMutex // held while the database has results that the index of ids lacks
	writer   writer
	summing  summing
}

// Open opens the store in dir, or makes one. The real disk is [vfs.Default].
func Open(fs vfs.FS, dir string) (*Store, error) {
	s := unopened(fs, dir)
	if err := s.open(); err != nil {
		return nil, err
	}
	return s, nil
}

func unopened(fs vfs.FS, dir string) *Store {
	fs = pebblefs.Patient(fs)
	s := &Store{shared: &shared{Halt: func(err error) { panic(err) }, fs: fs, dir: dir}, reader: fs}
	s.fate, s.fail = context.WithCancelCause(context.Background())
	s.dropped, _ = lru.New[uint64, *archive.Pack](cachedPacks) // The size is positive.
	s.readers.current.Store(new(sync.RWMutex))
	return s
}

func (s *Store) open() error {
	if err := s.openHistory(); err != nil {
		return s.Fail(err)
	}
	if err := s.openSums(); err != nil {
		return s.Fail(err)
	}
	return s.openShelf()
}

func (s *Store) openHistory() (err error) {
	if s.segments, err = segment.Open(s.fs, s.fs.PathJoin(s.dir, segmentsDir)); err != nil {
		return err
	}
	s.writer.segments = s.segments
	path := s.fs.PathJoin(s.dir, databaseDir)
	options := pebblefs.Options(framesFirst{s.fs, s.segments}, path, s.Fail)
	options.CacheSize = 16 << 20
	// Every node writes the same bytes, and with one size all would flush at once.
	options.MemTableSize = 4<<20 + rand.Uint64N(2<<20)
	if s.db, err = pebblefs.Open(path, options); err != nil {
		return err
	}
	if err := s.openBounds(); err != nil {
		return err
	}
	return s.openIDs()
}

// openIDs gives the index the results on the disk that its tables lack. Those must have all that the disk has not.
func (s *Store) openIDs() error {
	elsewhere := s.Dropped()
	if hole := s.Hole(); hole.Exists() && hole.Last.Total.Ended > hole.After.Total.Ended {
		elsewhere = hole.Last.Total.Ended
	}
	last, err := s.last(results, math.MaxUint64)
	if err != nil && !IsElsewhere(err) {
		return err
	}
	if s.ids, err = ids.Open(s.fs, s.fs.PathJoin(s.dir, idsDir), s, max(last, elsewhere)); err != nil {
		return err
	} else if s.ids.Last() < elsewhere {
		return durable.Corruptf("its index of ids lacks results that are not on this disk")
	}
	return s.After(s.ids.Last(), func(r Result) bool {
		s.ids.Add(r.ID, r.indexed())
		return true
	})
}

// framesFirst syncs the segments before the database makes a table. A key becomes durable in no other way, and
// by then its frame has been written. The database flushes when it likes, so no caller could keep that order.
type framesFirst struct {
	vfs.FS
	segments *segment.Dir
}

func (fs framesFirst) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		if err := fs.segments.Sync(); err != nil {
			return nil, err
		}
	}
	return fs.FS.Create(name, category)
}

func (fs framesFirst) Unwrap() vfs.FS { return fs.FS }

// Done is closed once the disk has failed, or the store has proved damaged or been closed. The node must then stop.
func (s *Store) Done() <-chan struct{} { return s.fate.Done() }

// Err says how the disk failed, or is [ErrClosed], or nil.
func (s *Store) Err() error { return context.Cause(s.fate) }

// Fail ends the store with err, if there is one, and returns [Store.Err]. If
// err proves corruption, that is a [*durable.Damage]. [ErrNoFile] ends nothing, and nor does history that [IsElsewhere].
func (s *Store) Fail(err error) error {
	if err == nil || errors.Is(err, ErrNoFile) || IsElsewhere(err) {
		return err
	}
	s.fail(durable.Failure(s.dir, err))
	return s.Err()
}

// ErrClosed is what a store gives to those who still use it once it is being closed.
var ErrClosed = shelf.ErrClosed

// Close writes out what is in memory, waits for the calls in progress, and releases the files. A store that has
// failed is left as it is, since Pebble would wait for the disk to recover.
func (s *Store) Close() error {
	if err := s.Flush(); err != nil {
		return err
	}
	s.fail(ErrClosed)
	s.using.Lock()
	s.segments.Finish()
	return errors.Join(s.release(), s.segments.Sync())
}

// release closes those of the databases that were opened.
func (s *Store) release() (err error) {
	if s.ids != nil {
		err = s.ids.Close()
	}
	if s.Shelf != nil {
		err = errors.Join(err, s.Shelf.Close())
	}
	if s.db != nil {
		err = errors.Join(err, s.db.Close())
	}
	return err
}

// Flush makes durable the blocks that have been written.
func (s *Store) Flush() error {
	if !s.using.TryRLock() {
		return ErrClosed
	}
	defer s.using.RUnlock()
	if err := s.Err(); err != nil {
		return err
	}
	flushed, err := s.db.AsyncFlush()
	if err != nil {
		return s.Fail(err)
	}
	select {
	case <-flushed:
	case <-s.Done():
	}
	return s.Err()
}

// get lends the value of key to read.
func (s *Store) get(key []byte, read func(value []byte) error) (found bool, err error) {
	return s.seek(key, append(slices.Clip(key), 0), func(_, value []byte) error { return read(value) })
}

// seek lends to read the first key in a range, and its value.
func (s *Store) seek(from, below []byte, read func(key, value []byte) error) (found bool, err error) {
	err = s.iterate(&pebble.IterOptions{LowerBound: from, UpperBound: below}, func(it cursor) error {
		found = it.First()
		if !found {
			return nil
		}
		return read(it.Key(), it.Value())
	})
	return found && err == nil, err
}

// span lends an iterator over one table, from the key that starts with a number.
func (s *Store) span(table byte, from uint64, use func(cursor) error) error {
	return s.iterate(&pebble.IterOptions{LowerBound: numberKey(table, from), UpperBound: []byte{table + 1}}, use)
}

// iterate lends a cursor over part of one table, wherever its keys are.
func (s *Store) iterate(options *pebble.IterOptions, use func(cursor) error) error {
	lower, upper, hole := options.LowerBound, options.UpperBound, s.Hole()
	return s.onDisk(options, func(disk *pebble.Iterator) error {
		if strings.IndexByte(packedTables, lower[0]) < 0 {
			return use(disk)
		}
		var it cursor = disk
		if floor := s.floor.Load(); floor.Packs > 0 { // It is at least as high as the iterator has it.
			it = &joined{store: s, floor: floor, disk: disk, lower: lower, upper: upper}
		}
		if hole = hole.covering(s.Hole()); hole.Exists() { // It may have changed while the iterator was made.
			from, below := hole.keysLike(lower)
			it = &wary{cursor: it, lower: lower, upper: upper, from: from, below: below}
		}
		return cmp.Or(use(it), it.Error())
	})
}

func (s *Store) onDisk(options *pebble.IterOptions, use func(*pebble.Iterator) error) error {
	if !s.using.TryRLock() {
		return ErrClosed
	}
	defer s.using.RUnlock()
	defer s.readers.enter().RUnlock()
	if err := s.Err(); err != nil {
		return err // a write may be missing, so "not found" would be a guess
	}
	it, err := s.db.NewIter(options)
	if err != nil {
		return s.Fail(err)
	}
	err = use(it)
	return s.Fail(cmp.Or(it.Close(), err))
}

// first returns the number that starts a table's first key from the given one on, or 0.
func (s *Store) first(table byte, from uint64) (n uint64, err error) {
	err = s.span(table, from, func(it cursor) error {
		if it.First() {
			n = numberIn(it.Key())
		}
		return nil
	})
	return n, err
}

// last returns the number that starts a table's last key below the given one, or 0.
func (s *Store) last(table byte, below uint64) (n uint64, err error) {
	err = s.span(table, 0, func(it cursor) error {
		if it.SeekLT(numberKey(table, below)) {
			n = numberIn(it.Key())
		}
		return nil
	})
	return n, err
}

func numberKey(table byte, numbers ...uint64) []byte {
	key := []byte{table}
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return key
}

func numberIn(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }

func nameKey(table byte, name string, number uint64) []byte {
	return appendNameKey(nil, table, name, number)
}

func appendNameKey(to []byte, table byte, name string, number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append(to, table, byte(len(name))), name...), number)
}

func lastNumberIn(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }
