// Package sums lets lists and totals pass over results without reading them.
//
// It is a tree over the order of ending. A leaf covers a run of 4,096 results. It has their sums by [Class], and says which class
// each is in. Every other node adds up 16 nodes of the level below. So a total reads a few dozen nodes however long the history is,
// and a list enters only those nodes that have a class which it wants. A node is written once, when it is full.
//
// All of it follows from the results, and nothing that is sealed depends on it. An index that is behind is still true as far as it goes.
//
//	class.go  what is known of a result
//	node.go   how a node is stored
//	index.go  building the tree
//	view.go   reading it
//	check.go  holding it to the results
package sums

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strings"
	"sync"

	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	leafResults = 4096
	fanOut      = 16
	// An owner has at most so many classes, and then one for all the rest. Each takes about 300 bytes of every node's memory.
	mostClasses = 4096
)

// Every key begins with the table, and then with one of the others.
const (
	Table = 't'

	classRow = 'c' // its number → the class
	headRow  = 'h' // nothing → the count of leaves, and the last seq in them
	keyRow   = 'k' // a hash of a holder's idempotency key, a seq → nothing
	nodeRow  = 'n' // its level, its number on that → the node
)

// A Row is a key with its value.
type Row struct{ Key, Value []byte }

// A DB is where an index is kept. After a crash it has the writes up to some one, each whole.
type DB interface {
	Write([]Row) error
	// Scan lends the rows whose keys begin with a prefix, in order, for as long as visit returns true.
	Scan(prefix []byte, visit func(Row) bool) error
}

// An Index is safe for concurrent use.
type Index struct {
	db DB

	mu      sync.Mutex
	classes []Class // only appended to, so views share it
	numbers map[Class]uint64
	owned   map[string]int // how many classes each owner has
	leaves  uint64         // that are full
	through uint64         // the last seq that it has
	open    gatherer       // the next leaf
	unsaved []Row
}

// Open continues after the last leaf that was full.
func Open(db DB) (*Index, error) {
	x := &Index{db: db, numbers: map[Class]uint64{}, owned: map[string]int{}}
	var head numbers
	err := db.Scan([]byte{Table, headRow}, func(r Row) bool {
		head.rest = r.Value
		x.leaves, x.through = head.next(), head.next()
		return false
	})
	if err != nil {
		return nil, err
	}
	err = db.Scan([]byte{Table, classRow}, func(r Row) bool {
		var c Class
		head.failed = head.failed || record.Decode(r.Value, &c) != nil || !bytes.Equal(r.Key, classKey(uint64(len(x.classes))))
		x.learn(c)
		return true
	})
	if err == nil && head.failed {
		err = ErrDamaged
	}
	return x, err
}

func classKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{Table, classRow}, number)
}

func nodeKey(level byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{Table, nodeRow, level}, number)
}

func keyPrefix(key string) []byte {
	return binary.BigEndian.AppendUint32([]byte{Table, keyRow}, crc32.ChecksumIEEE([]byte(key)))
}

// Add takes so many results, in the order of ending, of which the first is the next after a seq. It passes over those that it
// has. It takes none if it lacks that seq, since it is then behind. After an error the index must not be used.
func (x *Index) Add(after uint64, count int, facts func(i int) *Facts) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	if after > x.through {
		return nil
	}
	for i := range count {
		if f := facts(i); f.Seq > x.through {
			if err := x.add(f); err != nil {
				return err
			}
		}
	}
	return x.save()
}

func (x *Index) add(f *Facts) error {
	leaf := &x.open
	if len(leaf.members) == leafResults || len(leaf.members) > 0 && f.Seq != x.through+1 { // A recovery leaves a gap.
		if err := x.closeLeaf(); err != nil {
			return err
		}
	}
	if len(leaf.members) == 0 {
		leaf.first = f.Seq
	}
	sum := f.sum()
	leaf.members = append(leaf.members, uint16(leaf.add(x.numberOf(&f.class), &sum)))
	leaf.last, x.through = f.Seq, f.Seq
	if f.class.Asker == Holders {
		x.unsaved = append(x.unsaved, Row{Key: binary.AppendUvarint(keyPrefix(f.holdersKey), f.Seq)})
	}
	return nil
}

func (x *Index) numberOf(class *Class) uint64 {
	if number, known := x.numbers[*class]; known {
		return number
	}
	c := *class
	if !c.Mixed && x.owned[c.Owner] >= mostClasses {
		return x.numberOf(&Class{Owner: c.Owner, Mixed: true})
	}
	for _, text := range []*string{&c.Owner, &c.Asker, &c.Template, &c.Currency, &c.Cause} {
		*text = strings.Clone(*text) // It may be part of something large.
	}
	number := x.learn(c)
	x.unsaved = append(x.unsaved, Row{classKey(number), record.Encode(c)})
	return number
}

func (x *Index) learn(c Class) (number uint64) {
	number = uint64(len(x.classes))
	x.classes, x.numbers[c] = append(x.classes, c), number
	x.owned[c.Owner]++
	return number
}

// closeLeaf writes the open leaf, and each node above that it completes. The head comes last, so it counts no leaf whose parents are missing.
func (x *Index) closeLeaf() error {
	x.unsaved = append(x.unsaved, Row{nodeKey(0, x.leaves), x.open.encode()})
	for level, count := byte(0), x.leaves+1; count%fanOut == 0; level, count = level+1, count/fanOut {
		if err := x.save(); err != nil {
			return err
		}
		parent, err := x.view().addUp(level+1, count/fanOut-1)
		if err != nil {
			return err
		}
		x.unsaved = append(x.unsaved, Row{nodeKey(level+1, count/fanOut-1), parent.encode()})
	}
	x.leaves++
	x.open.reset()
	x.unsaved = append(x.unsaved, Row{[]byte{Table, headRow}, appendNumbers(nil, x.leaves, x.through)})
	return nil
}

func (x *Index) save() error {
	if len(x.unsaved) == 0 {
		return nil
	}
	err := x.db.Write(x.unsaved)
	x.unsaved = slices.Delete(x.unsaved, 0, len(x.unsaved))
	return err
}

// View returns the index as it is now. That stays the same while more is added.
func (x *Index) View() *View {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.view()
}

func (x *Index) view() *View {
	return &View{Through: x.through, db: x.db, classes: x.classes, leaves: x.leaves, open: x.open.clone()}
}
