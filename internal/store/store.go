// Package store keeps on disk what a node has forgotten: ended questions, the
// leaves and seals that prove them, and the newest checkpoint with its shelf.
//
// All of it can be had again from the log or from peers, so nothing is synced as
// it is written and there is no write-ahead log. One rule makes that safe: a
// checkpoint becomes durable only after all that was written before it. A crash
// loses some of the newest blocks, whole, and replaying the log from the
// checkpoint writes the same bytes again.
package store

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store/pebblefs"
	"github.com/tallyhall/tallyhall/internal/store/shelf"
)

// Every key starts with its table. The large values are under keys that only
// grow, so that compactions seldom have to move them.
const (
	byApp      = 'a' // application, results before an event of its own that byOwner lacks → nothing
	byContract = 'c' // contract, rank → sequence number
	notices    = 'e' // results before a block, its height → its notices; pruned
	lacking    = 'g' // height → nothing, while its vote records or notices are yet to be fetched
	byID       = 'i' // question → Location
	spotless   = 'k' // height → nothing
	levels     = 'l' // height → Level
	byOwner    = 'o' // owner, sequence number → nothing
	results    = 'r' // sequence number → Result
	seals      = 's' // height → signature
	votes      = 'v' // height, leaf → vote record; pruned
	parts      = 'w' // era, digest → what vote records share; pruned
)

// A Store is safe for concurrent use.
type Store struct {
	// Halt is for a reader that meets a failure, and can neither report it nor go
	// on. It must not return. Ending the process is as safe here as any crash.
	Halt func(error)
	// Shelf is as of the checkpoint when the store opens. The replica alone changes it.
	Shelf *shelf.Shelf

	fs   vfs.FS
	dir  string
	db   *pebble.DB
	fate context.Context
	fail context.CancelCauseFunc

	results atomic.Uint64 // about how many it holds
	saving  sync.Mutex    // held while the checkpoint and the shelf on disk differ

	writing  sync.Mutex
	written  writtenParts
	scratch  []byte       // for the value that is being written
	expiring sync.RWMutex // so that no record loses its parts while it is read
}

// A Block is what one height adds.
type Block struct {
	Level   Level // without leaves if the height is not to be sealed
	Results []Result
	Seals   map[uint64][]byte // by height
	Notices Notices
	// Spotless says that no signature or share in the block proved false.
	Spotless bool
	// Lacking says that it comes without vote records or notices that are wanted.
	Lacking bool
}

// maxRetainedBatch is the largest batch whose memory serves for the next block too.
const maxRetainedBatch = 8 << 20

// size is about what the block takes in a batch, which would otherwise be copied each time that it doubled.
func (b *Block) size() int {
	const perResult, perNotice = 320, 400
	size := len(b.Level.Leaves)*len(record.Digest{}) + len(b.Notices.List)*perNotice
	for i := range b.Results {
		size += len(b.Results[i].Statement) + len(b.Results[i].Record) + perResult
	}
	return size
}

// Open opens the store in dir, or makes one. The real disk is [vfs.Default].
func Open(fs vfs.FS, dir string) (*Store, error) {
	s := &Store{Halt: func(err error) { panic(err) }, fs: fs, dir: dir}
	s.fate, s.fail = context.WithCancelCause(context.Background())
	options := pebblefs.Options(fs, fs.PathJoin(dir, "results"), s.Fail)
	options.CacheSize = cacheBytes
	// Every node writes the same bytes, and with one size all would flush at once.
	options.MemTableSize = 16<<20 + rand.Uint64N(8<<20)
	options.Levels[0].FilterPolicy = newIDFilter()
	// Vote records get files of their own, or merging the rest would rewrite them.
	// The rest do not: files that need no merging stay as small as they began.
	options.Experimental.SpanPolicyFunc = func(key []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
		if len(key) == 0 || key[0] < votes {
			end = []byte{votes}
		} else if key[0] == votes {
			end = []byte{parts}
		}
		return pebble.SpanPolicy{}, end, nil
	}
	var err error
	if s.db, err = pebble.Open(fs.PathJoin(dir, "results"), options); err != nil {
		return nil, s.Fail(err)
	}
	if err := s.openShelf(); err != nil {
		return nil, err
	}
	count, err := s.last(results, math.MaxUint64)
	s.results.Store(count)
	return s, err
}

// Done is closed once the disk has failed, or the store has proved damaged. The node must then stop.
func (s *Store) Done() <-chan struct{} { return s.fate.Done() }

// Err says how the disk failed, or is nil.
func (s *Store) Err() error { return context.Cause(s.fate) }

// Fail ends the store with err, if there is one, and returns [Store.Err]. Unless
// the system refused a call, that is a [*durable.Damage].
func (s *Store) Fail(err error) error {
	if err == nil {
		return nil
	}
	s.fail(durable.Failure(s.dir, err))
	return s.Err()
}

// Close writes out what is in memory and releases the files. A store that has
// failed is left as it is, since Pebble would wait for the disk to recover.
func (s *Store) Close() error {
	if err := s.Flush(); err != nil {
		return err
	}
	return errors.Join(s.Shelf.Close(), s.db.Close())
}

// Flush makes durable the blocks that have been written.
func (s *Store) Flush() error {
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

// Write adds a block, all at once. It can be read as soon as Write returns.
func (s *Store) Write(b Block) error {
	if err := s.Err(); err != nil {
		return err
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	batch := s.db.NewBatchWithSize(b.size(), pebble.WithMaxRetainedSizeBytes(maxRetainedBatch))
	defer batch.Close()
	var err error
	set := func(key, value []byte) { err = errors.Join(err, batch.Set(key, value, nil)) }

	if len(b.Level.Leaves) > 0 {
		set(numberKey(levels, b.Level.Height), b.Level.encode())
		if b.Spotless {
			set(numberKey(spotless, b.Level.Height), nil)
		}
		if b.Lacking {
			set(numberKey(lacking, b.Level.Height), nil)
		}
	}
	for i := range b.Results {
		r := &b.Results[i]
		set(numberKey(results, r.Location.Seq), s.encode(r))
		s.results.Store(max(s.results.Load(), r.Location.Seq))
		set(idKey(r.ID), s.encode(&r.Location))
		set(contractKey(r.Contract, r.Rank), record.Number(r.Location.Seq))
		set(ownerKey(r.Owner, r.Location.Seq), nil)
		if r.Asker != r.Owner {
			set(appKey(r.Asker, r.Location.Seq-1), nil)
		}
		if r.Record != nil {
			s.writeRecord(r, set)
		}
	}
	if n := b.Notices; len(n.List) > 0 {
		set(numberKey(notices, n.Ended, n.Height), s.encode(n))
		for app := range n.applications() {
			set(appKey(app, n.Ended), nil)
		}
	}
	for height, signature := range b.Seals {
		set(numberKey(seals, height), signature)
	}
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	return s.Fail(err)
}

// encode returns bytes that are good until its next call.
func (s *Store) encode(value any) []byte {
	s.scratch = record.AppendEncoded(s.scratch[:0], value)
	return s.scratch
}

// get lends the value of key to read.
//
// Pebble's own Get would pass over the filters of the lowest level, which holds
// most ids, and would fill the cache with filters for keys that are sure to exist.
func (s *Store) get(key []byte, read func(value []byte) error) (found bool, err error) {
	bounds := pebble.IterOptions{LowerBound: key, UpperBound: append(slices.Clip(key), 0), UseL6Filters: s.deepFilters()}
	err = s.iterate(&bounds, func(it *pebble.Iterator) error {
		if key[0] == byID {
			found = it.SeekPrefixGE(key)
		} else {
			found = it.First()
		}
		if !found {
			return nil
		}
		return read(it.Value())
	})
	return found && err == nil, err
}

// span lends an iterator over one table, from the key that starts with a number.
func (s *Store) span(table byte, from uint64, use func(*pebble.Iterator) error) error {
	return s.iterate(&pebble.IterOptions{LowerBound: numberKey(table, from), UpperBound: []byte{table + 1}}, use)
}

func (s *Store) iterate(options *pebble.IterOptions, use func(*pebble.Iterator) error) error {
	if err := s.Err(); err != nil {
		return err // a write may be missing, so "not found" would be a guess
	}
	it, err := s.db.NewIter(options)
	if err != nil {
		return s.Fail(err)
	}
	return s.Fail(errors.Join(use(it), it.Close()))
}

// first returns the number that starts a table's first key from the given one on, or 0.
func (s *Store) first(table byte, from uint64) (n uint64, err error) {
	err = s.span(table, from, func(it *pebble.Iterator) error {
		if it.First() {
			n = numberIn(it.Key())
		}
		return nil
	})
	return n, err
}

// last returns the number that starts a table's last key below the given one, or 0.
func (s *Store) last(table byte, below uint64) (n uint64, err error) {
	err = s.span(table, 0, func(it *pebble.Iterator) error {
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
