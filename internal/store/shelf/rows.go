package shelf

import (
	"bytes"
	"math/bits"
	"slices"
)

// A rowSet holds a layer's rows as they came, and finds them by the hashes of their keys. The hall gets and puts several
// for each question while validators wait for it, and a tree would cost a wait for memory at each of its levels.
type rowSet struct {
	rows  []row
	slots []slot // a power of two, and at most half full; a key is in the first from its hash on that no other took before
	room  []byte // for the next keys and small values, which the collector then need not trace one by one
}

// A slot has the low bits of a key's hash, and its place among the rows from 1; or it is zero.
type slot struct{ hash, place uint32 }

const leastSlots, roomBytes, smallValue = 1 << 10, 32 << 10, 256

// find returns a key's row, or nil. That is good until another is added.
func (t *rowSet) find(key []byte, hash uint64) *row {
	mask := uint32(len(t.slots) - 1)
	for i := uint32(hash); len(t.slots) > 0 && t.slots[i&mask].place != 0; i++ {
		if s := t.slots[i&mask]; s.hash == uint32(hash) && bytes.Equal(t.rows[s.place-1].key, key) {
			return &t.rows[s.place-1]
		}
	}
	return nil
}

// add makes a last row, for a key that has none.
func (t *rowSet) add(key, value []byte, hash uint64) {
	if 2*len(t.rows) >= len(t.slots) {
		t.resize(len(t.slots))
	}
	key = t.own(key)
	if len(value) > 0 && len(value) <= smallValue {
		value = t.own(value)
	}
	t.rows = append(t.rows, row{key, value})
	t.fill(slot{uint32(hash), uint32(len(t.rows))})
}

func (t *rowSet) own(given []byte) []byte {
	if len(given) > cap(t.room) {
		t.room = make([]byte, 0, max(roomBytes, len(given)))
	}
	own := append(t.room, given...)
	t.room = own[len(own):]
	return slices.Clip(own)
}

func (t *rowSet) fill(s slot) {
	i, mask := s.hash, uint32(len(t.slots)-1)
	for t.slots[i&mask].place != 0 {
		i++
	}
	t.slots[i&mask] = s
}

// resize makes room for at least so many rows.
func (t *rowSet) resize(rows int) {
	old := t.slots
	t.slots = make([]slot, 1<<bits.Len(uint(max(2*rows, leastSlots)-1)))
	t.rows = slices.Grow(t.rows, rows-len(t.rows))
	for _, s := range old {
		if s.place != 0 {
			t.fill(s)
		}
	}
}
