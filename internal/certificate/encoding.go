package certificate

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/layout"
)

// An Encoder makes the records of ended questions, as [record.SplitRecord] reads them. Its zero value is ready for use.
// It remembers each hearing that it has encoded, so none may change while it is in use.
type Encoder struct {
	arena  record.Arena
	known  map[*Hearing]record.Part
	parts  []record.Part
	head   record.Head[Question]
	rounds []Round
}

// hearings yields the place of each hearing in a question's rounds, in order.
func (q *Question) hearings(yield func(**Hearing) bool) {
	for i := range q.Rounds {
		r := &q.Rounds[i]
		if !yield(&r.Hearing) {
			return
		}
		for j := range r.Wordings {
			if !yield(&r.Wordings[j].Hearing) {
				return
			}
		}
	}
}

// Encode returns the head and the parts of a question's record. They are good until [Encoder.Reset].
func (e *Encoder) Encode(q *Question) (head []byte, parts []record.Part) {
	if e.known == nil {
		// An empty list and a nil one are encoded differently, and no record may depend on the one before.
		e.known, e.rounds, e.head.Parts = map[*Hearing]record.Part{}, []Round{}, []record.Digest{}
	}
	e.head.Question, e.head.Parts = *q, e.head.Parts[:0]
	e.rounds = append(e.rounds[:0], q.Rounds...)
	for i := range e.rounds {
		e.rounds[i].Wordings = slices.Clone(e.rounds[i].Wordings)
	}
	if q.Rounds != nil {
		e.head.Question.Rounds = e.rounds
	}
	first := len(e.parts)
	for place := range e.head.Question.hearings {
		part, known := e.known[*place]
		if !known {
			part = e.partOf(*place)
			e.known[*place] = part
		}
		e.parts, e.head.Parts, *place = append(e.parts, part), append(e.head.Parts, part.Digest), nil
	}
	return e.arena.Encode(&e.head), slices.Clip(e.parts[first:])
}

// An encoding is what a hearing that never changes keeps of its record. Most are needed in one block, so only a second has it kept.
type encoding struct {
	isUsed atomic.Bool
	part   atomic.Pointer[record.Part]
}

func (e *Encoder) partOf(h *Hearing) record.Part {
	if h == nil || h.encoded == nil || !h.encoded.isUsed.Swap(true) {
		return record.NewPart(e.arena.Encode(h))
	}
	if h.encoded.part.Load() == nil {
		h.encoded.part.Store(new(record.NewPart(record.Encode(h))))
	}
	return *h.encoded.part.Load()
}

// Frozen is [Hearing.Clone] for a copy that nobody will change.
func (h *Hearing) Frozen() *Hearing {
	frozen := &struct {
		Hearing
		encoding
	}{Hearing: *h.Clone()}
	frozen.encoded = &frozen.encoding
	return &frozen.Hearing
}

// Reset forgets all that it has encoded, and keeps the memory.
func (e *Encoder) Reset() {
	clear(e.known)
	e.arena, e.parts = e.arena[:0], e.parts[:0]
}

// Encode returns a question's whole record, and the digest that its result holds.
func Encode(q *Question) (whole []byte, digest record.Digest) {
	head, parts := new(Encoder).Encode(q)
	whole = slices.Clone(head)
	for _, part := range parts {
		whole = append(whole, part.Bytes...)
	}
	return whole, record.RecordDigest(head)
}

// Decode is the inverse of [Encode]. It reads the records of rules 5 too.
func Decode(whole []byte) (*Question, error) {
	encoded, parts, err := record.SplitRecord(whole)
	if err != nil {
		return nil, err
	}
	var head record.Head[Question]
	if err := layout.Decode(encoded, &head); err != nil {
		return nil, err
	}
	hearings := make([]*Hearing, len(parts))
	for i := range parts {
		hearings[i] = new(Hearing)
		if err := layout.Decode(parts[i].Bytes, hearings[i]); err != nil {
			return nil, err
		}
	}
	return head.Question.with(hearings)
}

// with puts back the hearings that a head has left out.
func (q *Question) with(hearings []*Hearing) (*Question, error) {
	places := slices.Collect(q.hearings)
	if len(places) != len(hearings) {
		return nil, errors.New("the record does not have a hearing for each round")
	}
	for i, place := range places {
		*place = hearings[i]
	}
	return q, nil
}

// A Series writes one record after another, or reads them. It has each hearing only once, after the
// first head that names it. Its zero value is ready for use.
type Series struct {
	encoder Encoder
	seen    map[record.Digest]*Hearing // nil for those that were written
}

// Append adds a question's record.
func (s *Series) Append(to []byte, q *Question) []byte {
	s.encoder.Reset()
	head, parts := s.encoder.Encode(q)
	to = append(to, head...)
	for _, part := range parts {
		if s.isNew(part.Digest) {
			to, s.seen[part.Digest] = append(to, part.Bytes...), nil
		}
	}
	return to
}

func (s *Series) isNew(hearing record.Digest) bool {
	if s.seen == nil {
		s.seen = map[record.Digest]*Hearing{}
	}
	_, seen := s.seen[hearing]
	return !seen
}

// Cut reads the next record, and returns what follows it. The bytes must be known to be genuine.
func (s *Series) Cut(encoded []byte) (q *Question, rest []byte, err error) {
	var head record.Head[Question]
	var hearings []*Hearing
	rest, err = record.DecodeFirst(encoded, &head)
	for _, digest := range head.Parts {
		if err == nil && s.isNew(digest) {
			s.seen[digest] = new(Hearing)
			rest, err = record.DecodeFirst(rest, s.seen[digest])
		}
		hearings = append(hearings, s.seen[digest])
	}
	if err == nil {
		q, err = head.Question.with(hearings)
	}
	return q, rest, err
}
