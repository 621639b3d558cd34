// Package payout works out what a final answer is paid, given its policy's past. It is one pure function, which
// the books run as each answer becomes final, and which anyone can run again from that answer's record.
//
// A policy that pays by the incident has a ledger, which has already said what is owed: see package ledger. Any
// other pays each award as far as its settle.pay and its limit go, and perhaps only once. No result pays more than its award.
package payout

import (
	"cmp"
	"fmt"

	"github.com/tallyhall/tallyhall/internal/rules/ledger"
)

// NoLimit is the limit of terms that have none.
const NoLimit = ledger.NoLimit

// Notes say why an award is not all due.
const (
	AlreadyPaid = "already_paid"       // losses that it cannot be paid beside have had as much
	Difference  = "paid_difference"    // they have had less
	InDoubt     = "beginning_in_doubt" // it might get more, if it were known exactly when it began, or when a loss near it did
	NewEdition  = "outside_cover"      // it surely began after the keep that ended its edition
)

// A Version is one version of the terms within a period of cover.
type Version struct {
	_     struct{} `cbor:",toarray"`
	Limit int64    // on all that the period pays
	Paid  int64    // for the incidents that began under it
}

// A Tally is what a policy that pays once has had.
type Tally struct {
	_       struct{} `cbor:",toarray"`
	Awarded int64
	Owed    int64 // what the template's pay left of that, before the limit
	Paid    int64
}

// With returns the tally after a payment.
func (t Tally) With(p Payment) Tally {
	return Tally{Awarded: t.Awarded + p.Due, Owed: t.Owed + p.Owed, Paid: t.Paid + p.Paid}
}

// Sums are what a ledger said of one claim.
type Sums struct {
	_     struct{} `cbor:",toarray"`
	Owed  int64    // by the policy in all, with this claim
	Paid  int64    // by the policy before it
	Worth int64    // of the claim alone, before the aggregate deductible and the limit
	Due   int64    // what it adds to the awards of the losses that count
}

// A Basis is all of a policy's past that one payment depends on.
type Basis struct {
	_        struct{}  `cbor:",toarray"`
	Ledger   *Sums     // if the policy pays by the incident, and the answer counts as a loss
	Had      *Tally    // if the policy pays once, and has had an award
	Versions []Version // of the incident's period, oldest first; none if there is no limit, or the ledger has applied it
	Own      int       // which of them the incident began under
	State    []byte    // the period's, if the template's pay reads it
	Replaces bool      // it takes the place of a sole award that earlier rules gave on bounds
	Note     string    // InDoubt, NewEdition or none. With one of those, only a ledger pays anything
}

// Terms are what a template says about paying.
type Terms struct {
	Rations bool // Pay reads the state, so that it can only be given an incident's awards piece by piece
	// Pay returns how much of what is due is paid before the limit.
	Pay func(state []byte, due int64) (int64, error)
}

// A Payment is what an award comes to. Invariant: 0 <= Paid <= the award.
type Payment struct {
	Due  int64 // the part of the award that is new to the policy
	Owed int64 // what the template's pay leaves of that, if the policy has no ledger
	Paid int64
	Note string
}

// IsIdle reports whether an award adds nothing to what has been settled.
func (p Payment) IsIdle() bool { return p.Note != "" && p == Payment{Note: p.Note} }

// Settle returns the payment for an award.
func Settle(award int64, basis Basis, terms Terms) (p Payment, err error) {
	had := *cmp.Or(basis.Had, &Tally{})
	switch {
	case basis.Ledger != nil:
		return terms.byLedger(award, basis)
	case basis.Note != "":
		return Payment{Note: basis.Note}, nil
	case award > 0 && had.Awarded > 0 && !basis.Replaces:
		return terms.again(award, had, basis)
	}
	p.Due = award
	if p.Owed, err = terms.Worth(basis.State, award); err != nil {
		return Payment{}, err
	}
	p.Paid = max(min(p.Owed-had.Paid, basis.Room()), 0)
	if award > 0 && had.Paid > 0 {
		p.Note = noteOn(p.Paid)
	}
	return p, nil
}

// byLedger pays what the policy owes in all, less all that it has paid.
func (t Terms) byLedger(award int64, basis Basis) (p Payment, err error) {
	sums := basis.Ledger
	p.Due, p.Paid = min(sums.Due, award), max(min(sums.Owed-sums.Paid, sums.Worth, award), 0)
	if t.Rations && p.Paid > 0 {
		p.Due = p.Paid
		if p.Paid, err = t.Worth(basis.State, p.Due); err != nil {
			return Payment{}, err
		}
	}
	p.Paid, p.Note = min(p.Paid, basis.Room()), basis.Note
	if p.Note == "" && p.Due < award {
		p.Note = noteOn(max(p.Due, p.Paid))
	}
	return p, nil
}

// again is for a policy that pays once, and has had its award. Only if a limit withheld all of that can it still be paid.
func (t Terms) again(award int64, had Tally, basis Basis) (p Payment, err error) {
	owed := min(had.Owed-max(had.Awarded-award, 0), award)
	if had.Paid == 0 && award < had.Awarded && !t.Rations {
		owed, err = t.Worth(nil, award)
	}
	if had.Paid == 0 {
		p.Paid = max(min(owed, had.Owed, basis.Room()), 0)
	}
	p.Note = noteOn(p.Paid)
	return p, err
}

func noteOn(added int64) string {
	if added == 0 {
		return AlreadyPaid
	}
	return Difference
}

// Worth returns what the template's pay leaves of a sum.
func (t Terms) Worth(state []byte, due int64) (int64, error) {
	owed, err := t.Pay(state, due)
	if err == nil && (owed < 0 || owed > due) {
		return 0, fmt.Errorf("settle.pay: is %d; pay from 0 up to the award, %d", owed, due)
	}
	return owed, err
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
