// Package shelf keeps the part of the hall's state that is too large for memory:
// an ordered key-value store that every node has alike.
//
// One rule makes it safe: the disk holds the shelf of one checkpoint, and nothing
// later. What has changed since then is in memory, in a layer for each checkpoint,
// and reaches the disk all at once when that checkpoint is saved. So a crash needs
// no undoing, and a backup, a scrub or a peer can read the disk as it is.
//
//	shelf.go     reading and writing, between checkpoints
//	layer.go     the changes up to one checkpoint, and saving them
//	rows.go      finding a layer's row by its key
//	order.go     reading a layer's rows in order
//	sum.go       the hash by which a checkpoint covers every row
//	filter.go    telling quickly that a key is not there
//	disk.go      the database
//	transfer.go  reading all of it, to check it or give it to a peer; taking a peer's
package shelf

import (
	"bytes"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Keeper is the store that a shelf is part of. They fail together.
type Keeper interface {
	Fail(error) error
	Err() error
	Done() <-chan struct{}
}

// A Shelf has one writer, whose Put and Delete must not run beside Get or From.
// All else may run at any time.
//
// A key begins with two bytes that name its table, of which the first is not zero.
// Nobody changes a value that has been handed over, in either direction, and none is empty.
type Shelf struct {
	*disk
	halt    func(error)
	users   sync.WaitGroup // of the disk: views, and layers being summed
	reading sync.RWMutex   // held for reading by Get and From, which only try it, and for good by Close

	layers   atomic.Pointer[[]*Layer] // newest first; only the first still changes
	relaying sync.Mutex               // held to replace them
	gaps     gaps
}

// Open opens the shelf in dir, or makes one. A read that fails calls halt, which must not return.
func Open(fs vfs.FS, dir string, keeper Keeper, halt func(error)) (*Shelf, error) {
	if err := finishAdopting(fs, dir); err != nil {
		return nil, keeper.Fail(err)
	}
	d, err := openDisk(fs, dir, keeper)
	if err != nil {
		return nil, err
	}
	s := &Shelf{disk: d, halt: halt}
	s.layers.Store(&[]*Layer{newLayer()})
	return s, nil
}

// ErrClosed is what a read halts with once the shelf is being closed.
var ErrClosed = errors.New("the store is closed")

// Close waits for every read, and for every view to be closed. What was not saved is lost.
func (s *Shelf) Close() error {
	s.reading.Lock()
	s.users.Wait()
	return s.db.Close()
}

// Get returns the value of a key, or nil.
func (s *Shelf) Get(key []byte) []byte {
	if value, changed := find(*s.layers.Load(), key); changed {
		return value
	}
	if !s.mayHave(key) {
		s.must(s.Err())
		return nil
	}
	s.beginRead()
	defer s.reading.RUnlock()
	value, err := s.read(key)
	s.must(err)
	return value
}

// Put sets the value of a key.
func (s *Shelf) Put(key, value []byte) {
	if len(key) < tableBytes || key[0] == 0 || len(value) == 0 {
		panic("shelf: a row must have a table and a value")
	}
	s.gaps.fill(key)
	s.top().set(key, value)
}

// Delete removes a key, if it is there.
func (s *Shelf) Delete(key []byte) { s.top().set(key, nil) }

func (s *Shelf) top() *Layer { return (*s.layers.Load())[0] }

// Unsaved returns about how much memory the changes since the last cut take. It is the same on every node.
func (s *Shelf) Unsaved() uint64 { return s.top().bytes }

// From yields the rows of a key's table, in order, from that key on.
func (s *Shelf) From(key []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func([]byte, []byte) bool) {
		// The layers are taken first, since any of them may reach the disk meanwhile.
		c := cursor{layers: *s.layers.Load(), at: s.gaps.skip(key), end: tableEnd(key)}
		if bytes.Compare(c.at, c.end) >= 0 {
			return
		}
		s.beginRead()
		defer s.reading.RUnlock()
		var err error
		c.disk, err = s.iterate(s.db, c.at, c.end)
		s.must(err)
		defer c.disk.Close()
		c.disk.First()
		r, err := c.next()
		s.must(err)
		if c.deleted+c.disk.Stats().ForwardStepCount[pebble.InternalIterCall] > worthAGap {
			s.gaps.add(key, r.key)
		}
		for r.value != nil && yield(r.key, r.value) {
			r, err = c.next()
			s.must(err)
		}
	}
}

func (s *Shelf) beginRead() {
	if !s.reading.TryRLock() {
		s.halt(ErrClosed)
	}
}

// must halts at an error. The hall may be halfway through a block, and a guess could give a question a second answer.
func (s *Shelf) must(err error) {
	if err != nil {
		s.halt(s.Fail(err))
	}
}

const tableBytes = 2

func tableEnd(key []byte) []byte { return []byte{key[0], key[1] + 1} }

// A cursor reads the layers and the disk as one.
type cursor struct {
	layers  []*Layer
	disk    *pebble.Iterator
	at, end []byte
	deleted int // rows passed over
}

// next returns the next row. After the last, it returns one that has the table's end for its key, and no value.
func (c *cursor) next() (first row, err error) {
	for {
		first = row{key: c.end}
		for _, l := range c.layers {
			first = l.firstBefore(c.at, first)
		}
		order := 1
		if c.disk.Valid() {
			order = bytes.Compare(c.disk.Key(), first.key)
		}
		if order < 0 {
			first, err = rowAt(c.disk)
		}
		if err == nil && order <= 0 {
			c.disk.Next()
		} else if err == nil {
			err = c.disk.Error()
		}
		if err != nil || bytes.Equal(first.key, c.end) {
			return first, err
		}
		c.at = append(slices.Clip(first.key), 0)
		if first.value != nil {
			return first, nil
		}
		c.deleted++
	}
}

// Some tables are queues, whose heads are looked for in every block. A deleted row
// leaves a marker for a while, and without gaps each look would pass over them all.
type gaps struct {
	mu   sync.Mutex
	list []gap // oldest first
}

// A gap is known to hold no row from its first key up to its second.
type gap struct{ from, to []byte }

const (
	worthAGap = 8 // deleted rows
	mostGaps  = 16
)

func (g gap) holds(key []byte) bool {
	return bytes.Compare(g.from, key) <= 0 && bytes.Compare(key, g.to) < 0
}

// skip returns the first key, from this one on, that may have a row.
func (g *gaps) skip(key []byte) []byte {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, known := range g.list {
		if known.holds(key) {
			key = known.to
		}
	}
	return key
}

func (g *gaps) add(from, to []byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	added := gap{bytes.Clone(from), bytes.Clone(to)}
	g.list = slices.DeleteFunc(g.list, func(known gap) bool { return known.holds(from) || added.holds(known.from) })
	g.list = append(g.list[max(0, len(g.list)+1-mostGaps):], added)
}

// fill ends at a new row each gap that would have held it.
func (g *gaps) fill(key []byte) {
	for i := range g.list {
		if g.list[i].holds(key) {
			g.list[i].to = bytes.Clone(key)
		}
	}
}
