package shelf

import (
	"bytes"
	"slices"
)

// A rowSet holds a layer's rows as they came, and finds them by the hashes of their keys. The hall gets and puts several
// for each question while validators wait for it, and a tree would cost a wait for memory at each of its levels.
type rowSet struct {
	rows  []row
	slots []slot // a power of two, and at most half full; a key is in the first from its hash on that no other took before
	keys  []byte // room for the next ones, which the collector then need not trace one by one
}

// A slot has the low bits of a key's hash, and its place among the rows from 1; or it is zero.
type slot struct{ hash, place uint32 }

const leastSlots, keyRoom = 1 << 10, 16 << 10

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

// place is [rowSet.find], but adds a last row for a key that has none.
func (t *rowSet) place(key []byte) (_ *row, isNew bool) {
	hash := hashOf(key)
	if r := t.find(key, hash); r != nil {
		return r, false
	}
	if 2*len(t.rows) >= len(t.slots) {
		t.grow()
	}
	if len(key) > cap(t.keys) {
		t.keys = make([]byte, 0, max(keyRoom, len(key)))
	}
	own := append(t.keys, key...)
	t.keys, t.rows = own[len(own):], append(t.rows, row{key: slices.Clip(own)})
	t.fill(slot{uint32(hash), uint32(len(t.rows))})
	return &t.rows[len(t.rows)-1], true
}

func (t *rowSet) fill(s slot) {
	i, mask := s.hash, uint32(len(t.slots)-1)
	for t.slots[i&mask].place != 0 {
		i++
	}
	t.slots[i&mask] = s
}

func (t *rowSet) grow() {
	old := t.slots
	t.slots = make([]slot, max(2*len(old), leastSlots))
	t.rows = slices.Grow(t.rows, len(t.slots)/2-len(t.rows))
	for _, s := range old {
		if s.place != 0 {
			t.fill(s)
		}
	}
}
