package kernel

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// Millions of questions may be on the shelf, so each list of them can begin anywhere, and be left at any time.

// A Stub is what an index knows of a question on the shelf.
type Stub struct {
	ID       record.QuestionID
	Asked    uint64 // the height
	Position uint64
}

// Shelved yields the questions on the shelf from a height down, and those of one height in order of id.
// It begins with the given id, or the next. Watches' checks are among them.
func (k *View) Shelved(height uint64, from record.QuestionID) iter.Seq[*certificate.Question] {
	return func(yield func(*certificate.Question) bool) {
		for _, value := range shelving.Under(k.host.Shelf, []byte(questionTable), Stub{ID: from, Asked: height}.address()) {
			if q := shelving.Decode[questionState](value); !yield(&q.Record) {
				return
			}
		}
	}
}

// ShelvedIDs yields the ids on the shelf that begin with some bytes, in order.
func (k *View) ShelvedIDs(start []byte) iter.Seq[record.QuestionID] {
	return func(yield func(record.QuestionID) bool) {
		for rest := range shelving.Under(k.host.Shelf, append([]byte(idTable), start...), nil) {
			if !yield(record.QuestionID(slices.Concat(start, rest))) {
				return
			}
		}
	}
}

// ShelvedOn yields one contract's questions on the shelf, from one on: those that have no
// position, and then the others by position. The zero stub comes before all.
func (k *View) ShelvedOn(contract string, from Stub) iter.Seq[Stub] {
	return func(yield func(Stub) bool) {
		prefix := placesOf(contract)
		var start []byte
		if from != (Stub{}) {
			start = from.placeKey(contract)[len(prefix):]
		}
		for key, address := range shelving.Under(k.host.Shelf, prefix, start) {
			stub := Stub{record.QuestionID(address[8:]), ^binary.BigEndian.Uint64(address), binary.BigEndian.Uint64(key)}
			if !yield(stub) {
				return
			}
		}
	}
}
