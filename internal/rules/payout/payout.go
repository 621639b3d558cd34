// Package payout works out what a final answer is paid. It is one pure function, which the books
// run as each answer becomes final, and which anyone can run again from that answer's record.
//
// Three things hold, whatever the order of the claims and whatever a template says:
//
//   - No result pays more than its award, and no incident is paid more than its highest award.
//   - The incidents up to any version of the terms are paid no more than the highest limit so far.
//   - No period counts an award twice, and all that an incident was paid counts toward what it is owed.
package payout

import (
	"fmt"
	"math"
)

// NoLimit is the limit of terms that have none.
const NoLimit = math.MaxInt64

// Notes say why an award is not all due.
const (
	AlreadyPaid = "already_paid"    // its incident has had as much before
	Difference  = "paid_difference" // its incident has had a smaller award before
	OldEdition  = "earlier_edition" // its incident began under an edition that has kept it
	NewEdition  = "outside_cover"   // its incident surely began after the keep that ended its edition
)

// A Version is one version of the terms within a period of cover.
type Version struct {
	_     struct{} `cbor:",toarray"`
	Limit int64    // on all that the period pays
	Paid  int64    // for the incidents that began under it
}

// A Tally is what an incident has had. If the policy pays once, all its incidents are one.
type Tally struct {
	_       struct{} `cbor:",toarray"`
	Awarded int64    // its highest award in one period of cover
	Owed    int64    // what the template's pay left of that, before the limit
	Paid    int64    // in any period
}

// Plus adds two.
func (t Tally) Plus(o Tally) Tally {
	return Tally{Awarded: t.Awarded + o.Awarded, Owed: t.Owed + o.Owed, Paid: t.Paid + o.Paid}
}

// Beyond returns what it has more than another.
func (t Tally) Beyond(o Tally) Tally {
	return Tally{Awarded: max(t.Awarded-o.Awarded, 0), Owed: max(t.Owed-o.Owed, 0), Paid: max(t.Paid-o.Paid, 0)}
}

// UpTo returns as much of it as another has too.
func (t Tally) UpTo(o Tally) Tally {
	return Tally{Awarded: min(t.Awarded, o.Awarded), Owed: min(t.Owed, o.Owed), Paid: min(t.Paid, o.Paid)}
}

// A Basis is all of a policy's past that one payment depends on.
type Basis struct {
	_         struct{}  `cbor:",toarray"`
	Had       Tally     // by the incident before
	Versions  []Version // of the incident's period, oldest first; none if there is no limit
	Own       int       // which of them the incident began under
	State     []byte    // the period's, if the template's pay reads it
	Doubted   int64     // how much less other terms would pay, under which the incident may have begun
	Carried   bool      // earlier rules have settled the incident, so only a greater award is worked out afresh
	Replaces  bool      // it takes the place of a sole award that earlier rules gave on bounds
	Elsewhere string    // OldEdition or NewEdition, if a keep has left the incident to another edition
}

// Terms are what a template says about paying.
type Terms struct {
	Once     bool // the policy pays once in all, and so no difference
	Stateful bool // Pay reads the state
	Deducts  bool // and only for an aggregate deductible, past which it gives the same share of any sum
	// Pay returns how much of what is due is paid before the limit, as after a deductible.
	Pay func(state []byte, due int64) (int64, error)
}

// A Payment is what an award comes to. Invariant: 0 <= Paid <= Worth <= the award.
type Payment struct {
	Due   int64 // the part of the award that its incident has not had in this period
	Owed  int64 // what it adds to the sum that its incident is owed
	Worth int64 // what the template's pay leaves of the whole award
	Paid  int64
	Note  string
}

// Tally returns what the payment adds to its incident's.
func (p Payment) Tally() Tally { return Tally{Awarded: p.Due, Owed: p.Owed, Paid: p.Paid} }

// IsIdle reports whether an award adds nothing to what has been settled.
func (p Payment) IsIdle() bool { return p.Note != "" && p.Tally() == Tally{} }

// Settle returns the payment for an award: what it is worth, less the money that its incident has had, as far as the limit goes.
func Settle(award int64, basis Basis, terms Terms) (p Payment, err error) {
	had := basis.Had
	switch {
	case basis.Replaces:
		had = Tally{Paid: had.Paid}
	case award > 0 && basis.Elsewhere == OldEdition, basis.Elsewhere == NewEdition:
		return Payment{Note: basis.Elsewhere}, nil
	case award > 0 && terms.Once && had.Paid > 0:
		return Payment{Note: AlreadyPaid}, nil
	}
	p.Due = Due(award, had.Awarded, terms.Once)
	p.Worth, p.Owed, err = terms.worth(award, p.Due, had, basis)
	if err != nil {
		return Payment{}, err
	}
	p.Paid = max(min(p.Worth-max(had.Paid, 0), basis.Room())-max(basis.Doubted, 0), 0)
	switch {
	case award == 0 || had.Awarded <= 0 && had.Paid <= 0:
	case p.Paid == 0 && (p.Due == 0 || p.Owed > 0 && p.Worth <= had.Paid):
		p.Note = AlreadyPaid
	default:
		p.Note = Difference
	}
	return p, nil
}

// worth returns what an award is owed in all, and how much of that is new. Only a pay that reads the state has to take an incident's
// awards piece by piece. Any other takes the whole afresh, so it does not matter which terms have settled the incident before.
func (t Terms) worth(award, due int64, had Tally, basis Basis) (whole, added int64, err error) {
	if !t.Stateful && !t.Once && (due > 0 || !basis.Carried) {
		whole, err = t.pay(nil, award)
		return whole, max(whole-max(had.Owed, 0), 0), err
	}
	before, err := t.owedOf(award-due, had, basis.State)
	if err == nil && (due > 0 || award == 0) {
		added, err = t.pay(basis.State, due)
	}
	return before + added, added, err
}

// owedOf returns what was owed of as much of an incident's award as its period has counted already.
func (t Terms) owedOf(counted int64, had Tally, state []byte) (int64, error) {
	if t.Deducts && 0 < counted && counted < had.Awarded {
		ofExcess, err := t.pay(state, had.Awarded-counted)
		return max(min(had.Owed-ofExcess, counted), 0), err
	}
	if counted == 0 || counted >= had.Awarded || t.Stateful { // The state that pay read is gone, so all that it kept back stays so.
		return max(min(had.Owed-max(had.Awarded-counted, 0), counted), 0), nil
	}
	owed, err := t.pay(nil, counted)
	return min(owed, had.Owed), err
}

func (t Terms) pay(state []byte, due int64) (int64, error) {
	owed, err := t.Pay(state, due)
	if err == nil && (owed < 0 || owed > due) {
		return 0, fmt.Errorf("settle.pay: is %d; pay from 0 up to the award, %d", owed, due)
	}
	return owed, err
}

// Due returns the part of an award that is left after an earlier one.
func Due(award, awarded int64, once bool) int64 {
	if once && awarded > 0 {
		return 0
	}
	return max(award-max(awarded, 0), 0)
}

// Room returns the most that the limits leave for an incident.
//
// Claims come in any order, so a late one must fit under its own version's limit and under each later one's, with
// all that was paid up to that version. A later limit counts as no lower than any since the incident's own.
// So a raise does not reach backward, and a cut takes nothing from an incident that had begun.
func (b Basis) Room() int64 {
	room, highest, paid := int64(NoLimit), int64(0), int64(0)
	for i, v := range b.Versions {
		paid += v.Paid
		if i >= b.Own {
			highest = max(highest, v.Limit)
			room = min(room, highest-paid)
		}
	}
	return max(room, 0)
}
