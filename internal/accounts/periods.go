package accounts

import (
	"bytes"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/rules/payout"
)

// A period of cover begins with a policy or a renewal, and takes in the amendments after it. It has one state,
// which its first revision holds, and each of its revisions has a limit and the sum that was paid under it.

// periodOf returns the first revision of the period that another belongs to.
func (c *Contract) periodOf(revision int) int {
	for c.History[revision].State == nil {
		revision = c.parent(revision)
	}
	return revision
}

var onlyTheFirst = []int{0}

// versionsWith returns the revisions of one's period, oldest first. Any other that was replaced before its time is left out, unless it has paid.
func (c *Contract) versionsWith(revision int) (revisions []int) {
	if len(c.History) == 1 {
		return onlyTheFirst
	}
	period := make([]int, len(c.History))
	for i := range c.History {
		period[i] = i
		if c.History[i].State == nil {
			period[i] = period[c.parent(i)]
		}
	}
	for i, span := range c.Spans(len(c.History)) {
		counts := i == revision || span.From < span.Until || c.History[i].Paid > 0
		if counts && period[i] == period[revision] {
			revisions = append(revisions, i)
		}
	}
	return revisions
}

// basisOf returns what a payment under a revision depends on, but for its incident's past.
func (c *Contract) basisOf(revision int) (basis payout.Basis) {
	basis.State = c.History[c.periodOf(revision)].State
	for _, i := range c.versionsWith(revision) {
		if i == revision {
			basis.Own = len(basis.Versions)
		}
		if c.History[revision].Limit != payout.NoLimit {
			basis.Versions = append(basis.Versions, payout.Version{Limit: c.History[i].Limit, Paid: c.History[i].Paid})
		}
	}
	return basis
}

// newestBy returns the last revision of one's period to have come into force by some time, or that one if it is later.
func (c *Contract) newestBy(revision int, unix int64) int {
	for _, i := range slices.Backward(c.versionsWith(revision)) {
		if i > revision && c.History[i].From <= unix {
			return i
		}
	}
	return revision
}

// CoverLeft returns the most that a new incident under a revision could be paid, if it has a limit.
func (c *Contract) CoverLeft(revision int) (left int64, limited bool) {
	basis := c.basisOf(revision)
	return basis.Room(), basis.Versions != nil
}

// ShownCoverLeft is [Contract.CoverLeft], but nothing once the cover has ended, or a policy that pays once has had its award.
func (b *Books) ShownCoverLeft(c *Contract, revision int) (left int64, limited bool) {
	left, limited = c.CoverLeft(revision)
	template := b.Template(c.Template)
	_, covers := c.RevisionFrom(template, b.Now.Unix)
	if !covers || template.parsed.Sole() && b.eventOf(c.ID, contract.Incident{Sole: true}, revision).Award > 0 {
		left = 0
	}
	return left, limited
}

// State returns that of the period which a revision belongs to, as its last outcome left it.
func (c *Contract) State(revision int) []byte { return c.History[c.periodOf(revision)].State }

// ShownState is [Contract.State], with the fields that follow the limit brought up to that revision's.
func (b *Books) ShownState(c *Contract, revision int) []byte {
	own := c.copy()
	return own.termsOf(b.Template(c.Template).parsed, revision).Restate(c.State(revision))
}

// termsOf returns those of a revision. The contract must be the caller's own copy.
func (c *Contract) termsOf(template *contract.Template, revision int) *contract.Terms {
	for c.History[revision].Params == nil {
		revision--
	}
	r := &c.History[revision]
	if r.terms == nil || r.terms.Template() != template {
		r.terms, _ = template.Rebind(r.Params) // they were bound when it was made
	}
	return r.terms
}

// changesState reports whether an answer that is due nothing would still change its policy's state.
func (c *Contract) changesState(asCase *contract.Case, ruling contract.Ruling, answer contract.Answer) bool {
	state := c.State(ruling.Terms)
	_, next, err := asCase.SettleOn(payout.Basis{State: state}, ruling, answer, asCase.Terms(ruling.Terms))
	return err == nil && !bytes.Equal(next, state)
}

// wouldPay returns what a placed claim's award comes to under one revision.
func (c *Contract) wouldPay(p *placement, revision int) (payout.Payment, error) {
	basis, ruling := c.basisOf(revision), p.ruling
	basis.Had, basis.Carried, ruling.Terms = p.event.under(c, revision).had, p.event.Carried, revision
	basis.Had.Owed = c.owedAfresh(p, basis.Had, ruling)
	basis.Had.Owed += c.relief(p, basis, ruling)
	p.work += p.asCase.Template().Work.Settle
	return p.asCase.Pay(basis, ruling, p.answer)
}

// supposing returns the policy and a claim's event as they would be, had all of that incident been charged to one revision.
func (c *Contract) supposing(p *placement, revision int) (*Contract, event) {
	if !p.event.isChargedBeyond(revision) {
		return c, p.event
	}
	payment, _ := c.wouldPay(p, revision) // Terms that fail owe nothing.
	supposed, e := c.copy(), p.event
	supposed.recharge(&e, revision, payment.Worth)
	return &supposed, e
}

// settle applies an outcome to a contract, which must be the caller's own copy, and reports whether that has changed.
func (c *Contract) settle(ask *Ask, p *placement, now int64) (s Settlement, changed bool, err error) {
	next := c
	if p.hasOwnTerms {
		next, p.event = c.supposing(p, p.ruling.Terms)
	}
	s, changed, err = next.pay(ask, p, now)
	if err != nil || next == c {
		return s, changed, err
	}
	copy(c.History, next.History)
	return s, true, nil
}

func (c *Contract) pay(ask *Ask, p *placement, now int64) (s Settlement, changed bool, _ error) {
	asCase, template, ruling, answer := ask.Case, ask.Case.Template(), p.ruling, p.answer
	basis, newest := c.basisOf(ruling.Terms), c.newestBy(ruling.Terms, now)
	basis.Had, basis.Carried, basis.Doubted, basis.Elsewhere = p.event.had, p.event.Carried, p.doubted, p.elsewhere
	basis.Had.Owed = c.owedAfresh(p, basis.Had, ruling)
	relief := c.relief(p, basis, ruling)
	basis.Had.Owed += relief
	if p.afresh != nil {
		basis.State, basis.Replaces = p.afresh, true
	}
	terms := asCase.Terms(ruling.Terms)
	if newest != ruling.Terms {
		edition := c.Under(ask.Edition)
		s.Work = laterTermsWork(template, edition.History)
		if slices.ContainsFunc(edition.History[ruling.Terms+1:newest+1], func(r Revision) bool { return r.Params != nil }) {
			terms = edition.termsOf(template, newest) // Its own would be other terms only at a node that has bound them again.
		}
	}
	payment, state, err := asCase.SettleOn(basis, ruling, answer, terms)
	if err != nil && ask.Edition.Moves < len(c.Moves) && !template.PayReadsState() {
		// A later edition may have filled the state to the brim, which must not void what this one owes.
		state = basis.State
		payment, err = asCase.Pay(basis, ruling, answer)
	}
	if err != nil {
		return s, false, err
	}
	changed = payment.Paid > 0 || !bytes.Equal(state, basis.State)
	period := &c.History[c.periodOf(ruling.Terms)]
	if hasDeductible(template) || period.Standby != nil {
		state, changed = c.placeDeductible(p, payment, relief, state, terms), true
	}
	period.State = state
	c.History[ruling.Terms].Paid = plus(c.History[ruling.Terms].Paid, payment.Paid)
	if !template.PayReadsState() {
		basis.State = nil
	}
	s.Payment, s.Basis = payment, basis
	return s, changed, nil
}

// laterTermsWork is the most that it adds to settling, to try a policy's newest terms before an incident's own.
func laterTermsWork(template *contract.Template, history []Revision) (most time.Duration) {
	if len(history) == 1 {
		return 0
	}
	for i := range history {
		most = max(most, template.Work.Settle+time.Duration(contract.Weight(history[i].Params))*byteWork)
	}
	return most
}

// plus adds two sums that are not negative, and stops at the greatest.
func plus(a, b int64) int64 { return a + min(b, payout.NoLimit-a) }
