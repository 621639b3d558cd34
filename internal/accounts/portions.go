package accounts

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/rules/payout"
)

// An incident has one set of terms, but claims come in any order, so it may have been settled under others first. What those
// awarded binds only their own period, whose state has counted it. Under any other, only the money that was paid counts.

// A portion is what an event has had under one revision.
type portion struct {
	_        struct{} `cbor:",toarray"`
	Revision int      // or anyRevision
	Had      payout.Tally
	Charged  int64  // to the revision's limit
	Met      []byte // the state that the event first met in this period, if that holds an aggregate deductible: see [Contract.owedAfresh]
}

// anyRevision marks a portion whose terms are not known. It counts in every period, and its charge stays where it is.
const anyRevision = -1

// inFull is the tally of an award that counts as paid.
func inFull(award int64) payout.Tally { return payout.Tally{Awarded: award, Owed: award, Paid: award} }

// under returns the event as a claim under one revision finds it.
func (e event) under(c *Contract, revision int) event {
	e.had = payout.Tally{}
	for _, s := range slices.Concat(e.Portions, e.lent, e.beside) {
		if s.Revision != anyRevision && c.periodOf(s.Revision) != c.periodOf(revision) {
			s.Had = payout.Tally{Paid: s.Had.Paid}
		}
		e.had = e.had.Plus(s.Had)
	}
	e.Award = e.had.Awarded
	mostRelief := min(c.creditFor(revision), e.had.Awarded-e.had.Owed)
	if withheld := e.had.Owed + mostRelief - e.had.Paid; withheld > 0 && c.basisOf(revision).Room() > 0 {
		e.Award -= withheld
	}
	e.Award = max(e.Award, e.had.Paid)
	return e
}

// awarded returns all that the event has been awarded, under any terms.
func (e *event) awarded() (sum int64) {
	for _, s := range e.Portions {
		sum = plus(sum, s.Had.Awarded)
	}
	return sum
}

// portion returns that of a revision, to be changed.
func (e *event) portion(revision int) *portion {
	e.Portions = slices.Clone(e.Portions)
	i := slices.IndexFunc(e.Portions, func(s portion) bool { return s.Revision == revision })
	if i < 0 {
		i, e.Portions = len(e.Portions), append(e.Portions, portion{Revision: revision})
	}
	return &e.Portions[i]
}

// absorb adds portions that have left another event.
func (e *event) absorb(portions ...portion) {
	for _, s := range portions {
		own := e.portion(s.Revision)
		own.Had, own.Charged = own.Had.Plus(s.Had), own.Charged+s.Charged
	}
}

func (e *event) isChargedBeyond(revision int) bool {
	return slices.ContainsFunc(e.Portions, func(s portion) bool { return s.Revision != revision && s.Charged > 0 })
}

// recharge moves what an event was paid to the revision that it turns out to have begun under, as far as those terms owe it and
// their limit has room. Otherwise it would use up the cover of incidents that do belong to the others.
func (c *Contract) recharge(e *event, revision int, owed int64) {
	own := e.portion(revision)
	for i := range e.Portions {
		other := &e.Portions[i]
		if other == own || other.Charged == 0 {
			continue
		}
		from, to := &c.History[other.Revision], &c.History[revision]
		wanted := min(other.Charged, max(owed-own.Charged, 0))
		from.Paid -= wanted
		moved := min(wanted, c.basisOf(revision).Room())
		from.Paid, to.Paid = from.Paid+wanted-moved, plus(to.Paid, moved)
		other.Charged, own.Charged = other.Charged-moved, own.Charged+moved
	}
}
