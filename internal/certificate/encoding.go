package certificate

import (
	"errors"
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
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
			part = record.NewPart(e.arena.Encode(*place))
			e.known[*place] = part
		}
		e.parts, e.head.Parts, *place = append(e.parts, part), append(e.head.Parts, part.Digest), nil
	}
	return e.arena.Encode(&e.head), slices.Clip(e.parts[first:])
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

// Decode is the inverse of [Encode].
func Decode(whole []byte) (*Question, error) {
	encoded, parts, err := record.SplitRecord(whole)
	if err != nil {
		return nil, err
	}
	var head record.Head[Question]
	if err := record.Decode(encoded, &head); err != nil {
		return nil, err
	}
	places := slices.Collect(head.Question.hearings)
	if len(places) != len(parts) {
		return nil, errors.New("the record does not have a hearing for each round")
	}
	for i, place := range places {
		*place = new(Hearing)
		if err := record.Decode(parts[i].Bytes, *place); err != nil {
			return nil, err
		}
	}
	return &head.Question, nil
}
