package shelf

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/google/btree"
)

// An entry stands for a row of a layer. Its head is the start of its key, so that a comparison
// seldom has to follow a pointer, which would miss the processor's cache.
type entry struct {
	head  [2]uint64
	place int // among the layer's rows, or [sought]
}

const sought = -1

func headOf(key []byte) [2]uint64 {
	var head [16]byte
	copy(head[:], key)
	return [2]uint64{binary.BigEndian.Uint64(head[:8]), binary.BigEndian.Uint64(head[8:])}
}

func (t *rowSet) entry(place int) entry { return entry{headOf(t.rows[place].key), place} }

func compareEntries(a, b entry, keyOf func(entry) []byte) int {
	switch {
	case a.head[0] != b.head[0]:
		return cmp.Compare(a.head[0], b.head[0])
	case a.head[1] != b.head[1]:
		return cmp.Compare(a.head[1], b.head[1])
	}
	return bytes.Compare(keyOf(a), keyOf(b))
}

// sort returns an entry for each row, in the order of their keys.
func (t *rowSet) sort() []entry {
	sorted := make([]entry, len(t.rows))
	for place := range sorted {
		sorted[place] = t.entry(place)
	}
	keyOf := func(e entry) []byte { return t.rows[e.place].key }
	slices.SortFunc(sorted, func(a, b entry) int { return compareEntries(a, b, keyOf) })
	return sorted
}

// An order lets a layer be read from a key on. The busiest tables of the shelf never are, so a row is put in order only once its table is read so.
type order struct {
	mu      sync.Mutex // held by a reader
	tree    *btree.BTreeG[entry]
	waiting map[uint16][]entry // by the name of their table
	sought  []byte
}

func (o *order) begin(t *rowSet) {
	const degree = 32
	keyOf := func(e entry) []byte {
		if e.place == sought {
			return o.sought
		}
		return t.rows[e.place].key
	}
	o.tree, o.waiting = btree.NewG(degree, func(a, b entry) bool { return compareEntries(a, b, keyOf) < 0 }), map[uint16][]entry{}
}

func (e entry) tableName() uint16 { return uint16(e.head[0] >> (64 - 8*tableBytes)) }

// expect is for the writer.
func (o *order) expect(e entry) { o.waiting[e.tableName()] = append(o.waiting[e.tableName()], e) }

// firstBefore returns its first row from a key on, if that comes before the best so far, which is at most the end of that key's table.
func (l *Layer) firstBefore(from []byte, best row) row {
	o, start := &l.order, entry{headOf(from), sought}
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, e := range o.waiting[start.tableName()] {
		o.tree.ReplaceOrInsert(e)
	}
	delete(o.waiting, start.tableName())
	o.sought = from
	o.tree.AscendGreaterOrEqual(start, func(e entry) bool {
		if bytes.Compare(l.rows[e.place].key, best.key) < 0 {
			best = l.rows[e.place]
		}
		return false
	})
	return best
}
