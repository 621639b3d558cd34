package accounts

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/rules/payout"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// A deductible is here whatever a template's pay keeps back because of the state. It falls on the first claims to be settled,
// which need not be on the first incidents. That changes the total in two ways, and both are put right as they come to light.
//
//   - An earlier incident would have borne it for nothing, since its limit withholds as much. That incident then gives up what is
//     withheld, as its revision's credit, and those that bore it can claim that. So the sum that a period owes never changes.
//   - The incident that bore it turns out to belong to the period before. The renewal then takes its [standby].

func hasDeductible(t *contract.Template) bool { return t.PayReadsState() && t.PaysByIncident() }

func hasAggregate(t *contract.Template) bool { return hasDeductible(t) && !t.RationsByState() }

// owedAfresh returns what is owed of the awards that an incident has had. Another edition may have settled those with a
// lesser share or a greater deductible, so a claim's own pay is tried on the state that the incident first met.
func (c *Contract) owedAfresh(p *placement, had payout.Tally, ruling contract.Ruling) int64 {
	for _, s := range p.event.Portions {
		if s.Met != nil && len(c.Moves) > 0 && c.periodOf(s.Revision) == c.periodOf(ruling.Terms) && hasAggregate(p.asCase.Template()) {
			p.work += p.asCase.Template().Work.Settle
			owed, _ := p.owedOn(s.Met, ruling, had.Awarded) // Terms that fail add nothing.
			return max(owed, had.Owed)
		}
	}
	return had.Owed
}

// forgetMet is for an event that takes over a deductible, and so bears more than the state that it met would give it.
func (e *event) forgetMet() {
	for _, s := range e.Portions {
		e.portion(s.Revision).Met = nil
	}
}

// placeDeductible records who bears the deductible after a payment. It takes the state that the payment leaves, and returns the one to keep.
func (c *Contract) placeDeductible(p *placement, payment payout.Payment, relief int64, state []byte, newest *contract.Terms) []byte {
	revision, period := p.ruling.Terms, &c.History[c.periodOf(p.ruling.Terms)]
	p.relieved = relief - c.forgone(p, payment, state)
	if p.relieved < 0 {
		p.event.forgetMet()
	} else if payment.Due > 0 && p.event.had.Awarded == 0 && hasAggregate(p.asCase.Template()) {
		p.event.portion(revision).Met = period.State
	}
	if p.relieved != 0 {
		p.event.portion(revision).Had.Owed += p.relieved
		c.spendCredit(revision, p.relieved)
	}
	for _, from := range p.drawn {
		c.followAnchor(p, from, newest)
	}
	if p.retaken != nil {
		c.followAnchor(p, *p.retaken, newest)
	}
	brought := c.release(p)
	if brought > 0 {
		payment.Paid, p.work = plus(payment.Paid, brought), p.work+p.asCase.Template().Work.Settle
		if withAll, err := p.asCase.StateAfter(period.State, payment, p.ruling, p.answer, newest); err == nil {
			state = withAll
		}
	}
	period.Standby = c.standbyAfter(p, payment, newest)
	return state
}

// creditFor returns what the incidents up to a revision have given up, and none has claimed.
func (c *Contract) creditFor(revision int) (credit int64) {
	for _, i := range c.versionsWith(revision) {
		if i <= revision {
			credit = plus(credit, c.History[i].Credit)
		}
	}
	return credit
}

// relief returns as much of the credit as makes up for the deductible that an incident bore, and can be paid now.
func (c *Contract) relief(p *placement, basis payout.Basis, ruling contract.Ruling) int64 {
	credit, had := c.creditFor(ruling.Terms), basis.Had
	if credit == 0 || !hasDeductible(p.asCase.Template()) || had.Owed >= had.Awarded {
		return 0
	}
	// A lesser claim leaves the credit to the greatest, unless later terms gave that award, which then cannot be had again.
	isLesser := ruling.Award < had.Awarded
	byLaterTerms := func(s portion) bool { return s.Revision > ruling.Terms && s.Had.Awarded > 0 }
	if isLesser && (!hasAggregate(p.asCase.Template()) || !slices.ContainsFunc(p.event.Portions, byLaterTerms)) {
		return 0
	}
	p.work += 2 * p.asCase.Template().Work.Settle
	payment, err := p.asCase.Pay(basis, ruling, p.answer)
	owedNow, failure := p.owedOn(basis.State, ruling, had.Awarded)
	if err != nil || failure != nil {
		return 0
	}
	relief := max(min(credit, owedNow-had.Owed, plus(basis.Room(), had.Paid)-payment.Worth), 0)
	if isLesser && min(payment.Worth+relief, ruling.Award) <= had.Paid {
		return 0
	}
	return relief
}

// mostLater bounds the later incidents whose deductible an earlier one takes over.
const mostLater = 64

// talliesAfter returns what the events after some anchor have had in a revision's period, if its limit could withhold anything.
func (b *Books) talliesAfter(c *Contract, anchor int64, revision int) (later []payout.Tally) {
	if c.History[revision].Limit == payout.NoLimit || !c.mayHaveEventsFrom(anchor) {
		return nil
	}
	for _, value := range shelving.Under(b.host.Shelf, incidentSection.key(c.ID), appendTime(nil, anchor+1)) {
		later = append(later, shelving.Decode[event](value).under(c, revision).had)
		if len(later) == mostLater {
			break
		}
	}
	return later
}

// forgone returns as much of what a limit withholds as the deductible would have taken, had the incident been claimed before the later ones.
// That is no more than they have borne, and no other has taken over. It takes the state that the payment leaves.
func (c *Contract) forgone(p *placement, payment payout.Payment, state []byte) int64 {
	withheld, price := payment.Worth-p.event.had.Paid-payment.Paid-p.doubted, p.asCase.Template().Work
	if p.later == nil || withheld <= 0 || payment.Owed == 0 {
		return 0
	}
	p.work += price.Policy + time.Duration(1+len(p.later))*price.Settle
	initial, err := p.asCase.Terms(p.ruling.Terms).InitialState()
	owedFirst, failure := p.owedOn(initial, p.ruling, p.ruling.Award)
	if err != nil || failure != nil {
		return 0
	}
	var borne int64
	for _, had := range p.later {
		whole, _ := p.owedOn(state, p.ruling, had.Awarded) // If that fails, it is not known to have borne any.
		borne = plus(borne, max(whole-had.Owed, 0))
	}
	takenOver := c.creditFor(slices.Max(c.versionsWith(p.ruling.Terms)))
	return max(min(withheld, payment.Owed, payment.Worth-owedFirst, borne-takenOver), 0)
}

// owedOn returns what the template's pay leaves of an award, given a state.
func (p *placement) owedOn(state []byte, ruling contract.Ruling, award int64) (int64, error) {
	ruling.Award = award
	payment, err := p.asCase.Pay(payout.Basis{State: state}, ruling, p.answer)
	return payment.Owed, err
}

// spendCredit takes a sum from the credit of the revisions up to one, the latest first. A negative sum adds to that one's.
func (c *Contract) spendCredit(revision int, sum int64) {
	for _, i := range slices.Backward(c.versionsWith(revision)) {
		if i <= revision {
			spent := min(sum, c.History[i].Credit)
			c.History[i].Credit, sum = c.History[i].Credit-spent, sum-spent
		}
	}
}

// A standby is the state that a renewal would have without its first incident, if that may be a later part of one from
// before it. Every other outcome updates both states, since no update can be undone. A standby is replaced, and never changed.
type standby struct {
	_      struct{} `cbor:",toarray"`
	Anchor int64    // of the event that it leaves out
	State  []byte
}

// followAnchor keeps each standby with its event, if a claim gives that a new anchor. The offers
// that it leaves behind are now another incident, so the standby counts them. If it leaves all of a period's, the standby stays with those.
func (c *Contract) followAnchor(p *placement, from event, newest *contract.Terms) {
	if p.ruling.Award == 0 || !from.Offered && from.Portions != nil {
		return
	}
	for period, r := range c.History {
		if r.Standby == nil || r.Standby.Anchor != from.Anchor {
			continue
		}
		state, left := r.Standby.State, payout.Tally{}
		for _, o := range from.Offers {
			if o.Revision != anyRevision && c.periodOf(o.Revision) == period {
				left = left.Plus(o.Had)
			}
		}
		if left.Awarded > 0 {
			p.work += p.asCase.Template().Work.Settle
			counted, err := p.asCase.StateAfter(state, payout.Payment{Due: left.Awarded, Paid: left.Paid}, p.ruling, p.answer, newest)
			if err != nil || p.event.under(c, period).had.Awarded == 0 {
				continue
			}
			state = counted
		}
		c.History[period].Standby = &standby{Anchor: p.event.Anchor, State: state}
	}
}

// standbyGrowth returns by how many bytes a period's standby could still grow.
func (c *Contract) standbyGrowth(template *contract.Template, period int) int {
	if s := c.History[period].Standby; s != nil {
		return max(template.StateSize()-len(s.State), 0)
	} else if period > 0 && hasDeductible(template) {
		return template.StateSize()
	}
	return 0
}

// standbyAfter returns that of a claim's period, once the claim is settled on the state that the period still has.
func (c *Contract) standbyAfter(p *placement, payment payout.Payment, newest *contract.Terms) *standby {
	period := c.periodOf(p.ruling.Terms)
	first := &c.History[period]
	if period == 0 {
		return nil
	}
	isNew := payment.Due > 0 && p.event.had.Awarded == 0
	reachesBack := isNew && p.asCase.BeganBefore(p.span.First-p.incident.Reach(), time.UnixMilli(first.From))
	switch {
	case reachesBack && (first.Standby == nil || p.event.Anchor < first.Standby.Anchor):
		return &standby{Anchor: p.event.Anchor, State: first.State}
	case first.Standby == nil || first.Standby.Anchor == p.event.Anchor || payment.IsIdle():
		return first.Standby
	}
	p.work += p.asCase.Template().Work.Settle
	state, err := p.asCase.StateAfter(first.Standby.State, payment, p.ruling, p.answer, newest)
	if err != nil {
		return nil
	}
	return &standby{Anchor: first.Standby.Anchor, State: state}
}

// release takes a claim's incident out of the state of each later period that no longer pays for any of it.
// It returns the money that those states had counted, which that of its own period must now count.
func (c *Contract) release(p *placement) (paid int64) {
	for period := p.ruling.Terms + 1; p.hasOwnTerms && period < len(c.History); period++ {
		first := &c.History[period]
		isWithin := func(s portion) bool { return s.Revision != anyRevision && c.periodOf(s.Revision) == period }
		isCharged := func(s portion) bool { return isWithin(s) && s.Charged > 0 }
		if first.Standby == nil || first.Standby.Anchor != p.event.Anchor || slices.ContainsFunc(p.event.Portions, isCharged) {
			continue
		}
		first.State, first.Standby = first.Standby.State, nil
		for _, s := range p.event.Portions {
			if isWithin(s) {
				p.event.portion(s.Revision).Had = payout.Tally{}
				p.event.portion(p.ruling.Terms).Had.Paid += s.Had.Paid
				paid += s.Had.Paid
			}
		}
	}
	return paid
}
