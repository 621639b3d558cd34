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

// basisOf returns what a payment under a revision depends on, if no ledger applies its limit.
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

// CoverLeft returns the most that one more loss under a revision could be paid, if it has a limit.
// That is nothing once the cover has ended, or a policy that pays once has had its award.
func (b *Books) CoverLeft(c *Contract, revision int) (left int64, limited bool) {
	template, limited := b.Template(c.Template), c.History[revision].Limit != payout.NoLimit
	switch _, covers := c.RevisionFrom(template, b.Now.Unix); {
	case !covers, c.Had != nil:
		return 0, limited
	case limited && c.Ledger != nil && !b.paysByThePiece(c):
		return b.ledgerOf(c).Left(revision), true
	}
	return c.basisOf(revision).Room(), limited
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
