package opentree

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// A ring is a Merkle tree whose leaves can be replaced. Questions take its slots in turn, and so push out the oldest.
// Those that were asked together also change together, and share most of the branches that must be hashed again.
//
// Invariant: a question has at most one slot, and a slot without one holds the zero digest, as does a branch of two such.
type ring struct {
	levels [][]record.Digest   // the leaves first; a level is zero past its end
	ids    []record.QuestionID // by slot
	slots  map[record.QuestionID]int32
	next   int32
	stale  []int32 // the slots that have changed since the root was worked out
}

func newRing(depth int) *ring {
	return &ring{levels: make([][]record.Digest, depth+1), slots: map[record.QuestionID]int32{}}
}

func (r *ring) depth() int  { return len(r.levels) - 1 }
func (r *ring) size() int32 { return 1 << r.depth() }

func (r *ring) has(id record.QuestionID) bool {
	_, has := r.slots[id]
	return has
}

func (r *ring) put(id record.QuestionID, leaf record.Digest) {
	slot, has := r.slots[id]
	if !has {
		slot, r.next = r.next, (r.next+1)%r.size()
		r.assign(slot, id)
	}
	r.setLeaf(slot, leaf)
}

func (r *ring) assign(slot int32, id record.QuestionID) {
	if r.node(0, slot) != (record.Digest{}) {
		delete(r.slots, r.ids[slot])
	}
	r.ids, r.slots[id] = stored(r.ids, slot, id), slot
}

func (r *ring) remove(id record.QuestionID) {
	if slot, has := r.slots[id]; has {
		delete(r.slots, id)
		r.setLeaf(slot, record.Digest{})
	}
}

func (r *ring) setLeaf(slot int32, leaf record.Digest) {
	r.levels[0], r.stale = stored(r.levels[0], slot, leaf), append(r.stale, slot)
}

// stored returns the list with a value at an index, which may be past its end.
func stored[T any](list []T, index int32, value T) []T {
	if lacks := int(index) + 1 - len(list); lacks > 0 {
		list = append(list, make([]T, lacks)...)
	}
	list[index] = value
	return list
}

func (r *ring) node(level int, index int32) record.Digest {
	if int(index) >= len(r.levels[level]) {
		return record.Digest{}
	}
	return r.levels[level][index]
}

// root hashes again the branches above all that has changed.
func (r *ring) root() record.Digest {
	stale := r.stale
	slices.Sort(stale)
	for level := range r.depth() {
		for i := range stale {
			stale[i] /= 2
		}
		stale = slices.Compact(stale)
		for _, index := range stale {
			var branch record.Digest
			if left, right := r.node(level, 2*index), r.node(level, 2*index+1); left != branch || right != branch {
				branch = seal.Branch(left, right)
			}
			r.levels[level+1] = stored(r.levels[level+1], index, branch)
		}
	}
	r.stale = r.stale[:0]
	return r.node(r.depth(), 0)
}

// prove returns the way from a statement to the latest root, if that is what the ring has for a question.
func (r *ring) prove(id record.QuestionID, statement []byte) (_ seal.Proof, ok bool) {
	slot, has := r.slots[id]
	if !has || r.node(0, slot) != seal.Leaf(statement) {
		return seal.Proof{}, false
	}
	proof := seal.Proof{Index: int(slot), Statement: statement}
	for level := range r.depth() {
		sibling := r.node(level, slot>>level^1)
		proof.Path = append(proof.Path, sibling[:]...)
	}
	return proof, true
}

// A saved ring is its next slot, and then a row for each question: its slot, id and leaf.
const (
	slotBytes = 4
	idBytes   = len(record.QuestionID{})
	rowBytes  = slotBytes + idBytes + len(record.Digest{})
)

func (r *ring) save() []byte {
	saved := binary.BigEndian.AppendUint32(make([]byte, 0, slotBytes+len(r.slots)*rowBytes), uint32(r.next))
	for slot, leaf := range r.levels[0] {
		if leaf != (record.Digest{}) {
			saved = append(append(binary.BigEndian.AppendUint32(saved, uint32(slot)), r.ids[slot][:]...), leaf[:]...)
		}
	}
	return saved
}

func (r *ring) restore(saved []byte) error {
	if len(saved)%rowBytes != slotBytes {
		return errors.New("the register of open questions is cut short")
	}
	slotAt := func(row []byte) int32 { return int32(binary.BigEndian.Uint32(row) % uint32(r.size())) }
	r.next = slotAt(saved)
	for row := range slices.Chunk(saved[slotBytes:], rowBytes) {
		r.assign(slotAt(row), record.QuestionID(row[slotBytes:]))
		r.setLeaf(slotAt(row), record.Digest(row[slotBytes+idBytes:]))
	}
	return nil
}
