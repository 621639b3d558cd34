package legacy

import (
	"bytes"
	"fmt"
	"math"

	"github.com/tallyhall/tallyhall/internal/record"
)

// This is how rules 4 worked out a payment from the basis in its record. It is kept so that their results can still be checked.

// kept stands for a field that is decoded only if it is wanted.
type kept struct{ encoded []byte }

func (k *kept) UnmarshalCBOR(encoded []byte) error {
	k.encoded = bytes.Clone(encoded)
	return nil
}

type basis6 struct {
	_   struct{} `cbor:",toarray"`
	Had had6
	// Versions are those of the incident's period, and it began under Own.
	Versions []struct {
		_           struct{} `cbor:",toarray"`
		Limit, Paid int64
	}
	Own               int
	State             []byte
	Doubted           int64
	Carried, Replaces bool
	Elsewhere         string
}

type had6 struct {
	_                   struct{} `cbor:",toarray"`
	Awarded, Owed, Paid int64
}

// PayTerms are what a template says about paying one answer.
type PayTerms struct {
	Once     bool // the policy pays once in all
	Stateful bool // its settle.pay reads the state,
	Deducts  bool // and only for an aggregate deductible
	// Pay is that settle.pay. It is nil if the answer settles nothing.
	Pay func(state []byte, due int64) (int64, error)
}

// CheckPayment6 works out again what a final record of format 6 paid of its award.
func CheckPayment6(encoded []byte, award int64, terms PayTerms) error {
	var head head5
	var basis basis6
	if _, err := record.DecodeFirst(encoded, &head); err != nil {
		return err
	}
	q := &head.Question.is
	if err := record.Decode(q.Basis.encoded, &basis); err != nil {
		return err
	}
	paid, note, err := terms.settle(award, basis)
	if err == nil && (paid != q.Paid || note != q.Note) {
		return fmt.Errorf("it paid %d of an award of %d, with the note %q; its terms give %d, and %q", q.Paid, award, q.Note, paid, note)
	}
	return err
}

func (t PayTerms) settle(award int64, basis basis6) (paid int64, note string, _ error) {
	had := basis.Had
	switch {
	case t.Pay == nil:
		return 0, "", nil
	case basis.Replaces:
		had = had6{Paid: had.Paid}
	case award > 0 && basis.Elsewhere == "earlier_edition", basis.Elsewhere == "outside_cover":
		return 0, basis.Elsewhere, nil
	case award > 0 && t.Once && had.Paid > 0:
		return 0, "already_paid", nil
	}
	due := max(award-max(had.Awarded, 0), 0)
	if t.Once && had.Awarded > 0 {
		due = 0
	}
	worth, added, err := t.worth(award, due, had, basis)
	paid = max(min(worth-max(had.Paid, 0), basis.room())-max(basis.Doubted, 0), 0)
	switch {
	case award == 0 || had.Awarded <= 0 && had.Paid <= 0:
		return paid, "", err
	case paid == 0 && (due == 0 || added > 0 && worth <= had.Paid):
		return 0, "already_paid", err
	}
	return paid, "paid_difference", err
}

// worth returns what an award is owed in all, and how much of that is new.
func (t PayTerms) worth(award, due int64, had had6, basis basis6) (whole, added int64, err error) {
	if !t.Stateful && !t.Once && (due > 0 || !basis.Carried) {
		whole, err = t.Pay(nil, award)
		return whole, max(whole-max(had.Owed, 0), 0), err
	}
	before, err := t.owedOf(award-due, had, basis.State)
	if err == nil && due > 0 {
		added, err = t.Pay(basis.State, due)
	}
	return before + added, added, err
}

// owedOf returns what was owed of as much of an incident's award as its period had counted already.
func (t PayTerms) owedOf(counted int64, had had6, state []byte) (int64, error) {
	if t.Deducts && 0 < counted && counted < had.Awarded {
		ofExcess, err := t.Pay(state, had.Awarded-counted)
		return max(min(had.Owed-ofExcess, counted), 0), err
	}
	if counted == 0 || counted >= had.Awarded || t.Stateful {
		return max(min(had.Owed-max(had.Awarded-counted, 0), counted), 0), nil
	}
	owed, err := t.Pay(nil, counted)
	return min(owed, had.Owed), err
}

func (b basis6) room() int64 {
	var highest, paid int64
	room := int64(math.MaxInt64)
	for i, v := range b.Versions {
		if paid += v.Paid; i >= b.Own {
			highest = max(highest, v.Limit)
			room = min(room, highest-paid)
		}
	}
	return max(room, 0)
}
