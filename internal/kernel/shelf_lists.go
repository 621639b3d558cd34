package kernel

import (
	"bytes"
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
	class    classTag
}

// AllShelved yields the questions on the shelf, the newest first. Watches' checks are among them.
func (k *View) AllShelved() iter.Seq[*certificate.Question] {
	read := func(_, value []byte) *certificate.Question { return &shelving.Decode[questionState](value).Record }
	return shelving.List(k.host.Shelf, []byte(questionTable), nil, read)
}

// ShelvedIDs yields the ids on the shelf that begin with some bytes, in order.
func (k *View) ShelvedIDs(start []byte) iter.Seq[record.QuestionID] {
	read := func(rest, _ []byte) record.QuestionID { return record.QuestionID(slices.Concat(start, rest)) }
	return shelving.List(k.host.Shelf, append([]byte(idTable), start...), nil, read)
}

// ShelvedUnder yields the ids of the questions on the shelf that holders have asked under an idempotency key. Anyone else's id follows from its name.
func (k *View) ShelvedUnder(key string) iter.Seq[record.QuestionID] {
	return shelving.List(k.host.Shelf, heldKeyPrefix(key), nil, func(id, _ []byte) record.QuestionID { return record.QuestionID(id) })
}

// ShelvedOn yields one contract's questions on the shelf, from one on: those that have no
// position, and then the others by position. The zero stub comes before all.
func (k *View) ShelvedOn(contract string, from Stub) iter.Seq[Stub] {
	prefix := placesOf(contract)
	var start []byte
	if from != (Stub{}) {
		start = from.placeKey(contract)[len(prefix):]
	}
	return shelving.List(k.host.Shelf, prefix, start, func(position, address []byte) Stub {
		return Stub{record.QuestionID(address[idAt:addressBytes]), ^binary.BigEndian.Uint64(address), binary.BigEndian.Uint64(position), classTag(address[8:])}
	})
}

// HearingsOver reports whether all the hearings from one number up to another have been called, and will ask no more of their seats.
func (k *View) HearingsOver(first, last record.HearingID) bool {
	for id := first; id <= last; id++ {
		if id > k.state.LastHearing || k.hearings.get(id) != nil {
			return false
		}
	}
	for parked := range shelving.Under(k.host.Shelf, []byte(hearingTable), record.Number(first)) {
		return bytes.Compare(parked, record.Number(last)) > 0
	}
	return true
}
