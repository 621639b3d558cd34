package kernel

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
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
		for _, value := range k.under([]byte(questionTable), Stub{ID: from, Asked: height}.address()) {
			var q questionState
			decode(value, &q)
			if !yield(&q.Record) {
				return
			}
		}
	}
}

// ShelvedIDs yields the ids on the shelf that begin with some bytes, in order.
func (k *View) ShelvedIDs(start []byte) iter.Seq[record.QuestionID] {
	return func(yield func(record.QuestionID) bool) {
		for key := range k.under(append([]byte(idTable), start...), nil) {
			if !yield(record.QuestionID(key[len(idTable):])) {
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
		for key, address := range k.under(prefix, start) {
			stub := Stub{record.QuestionID(address[8:]), ^binary.BigEndian.Uint64(address), binary.BigEndian.Uint64(key[len(prefix):])}
			if !yield(stub) {
				return
			}
		}
	}
}

// under yields the rows whose keys begin with prefix, from prefix+start on.
func (k *View) under(prefix, start []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func([]byte, []byte) bool) {
		for key, value := range k.host.Shelf.From(append(bytes.Clone(prefix), start...)) {
			if !bytes.HasPrefix(key, prefix) || !yield(key, value) {
				return
			}
		}
	}
}
