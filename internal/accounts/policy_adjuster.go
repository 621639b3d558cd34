package accounts

import (
	"cmp"
	"slices"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A policy's adjuster is an application that may rule on its unresolved claims: see pay_rulings.go. It is named when the policy
// is made, or by a move that does nothing else. Such a move can also replace or remove it, or sign the date of one loss.
// The payer proposes each of those, and every claimant must consent. With no claimant, the payer decides alone.

// mayName keeps either side from judging its own case. A payer that names no claimant has nobody to wrong.
func (c *Contract) mayName(adjuster string, template *Template) *Refusal {
	hasClaimant := len(c.claimants()) > 0 || slices.ContainsFunc(c.Appellants, func(app string) bool { return app != c.Owner })
	switch {
	case !template.parsed.PaysOnce():
		return paysEveryTime
	case adjuster == c.Owner && hasClaimant, adjuster != c.Owner && c.MayAppeal(adjuster):
		return refusal(Invalid, "adjuster", "%s is on one side of the policy; name an application that is on neither", adjuster)
	}
	return nil
}

func (b *Books) checkEnrolled(adjuster string) *Refusal {
	if a := b.Accounts[adjuster]; a == nil || a.Dropped {
		return refusal(NotFound, "adjuster", "no application is named %.128q; have an administrator enrol it", adjuster)
	}
	return nil
}

func (b *Books) planAdjuster(v *requestState, c *Contract, m *moving) (*edit, *Refusal) {
	name := *m.Adjuster
	if name != "" {
		if refused := cmp.Or(v.mayAddReader(), b.checkEnrolled(name)); refused != nil {
			return nil, refused
		} else if refused := c.mayName(name, m.from); refused != nil {
			return nil, refused
		}
	}
	e := b.newEdit(c)
	if v.App == c.Owner && name == c.Adjuster {
		if c.proposedMove().Adjuster != nil { // The payer has thought better of it.
			c.Proposal = nil
		}
		return e, nil
	}
	isAgreed, refused := e.agree(v.App, m, "it changes the adjuster")
	if isAgreed {
		c.Adjuster = name
	}
	return e, refused
}

// planLossDate lets a claim have one more ruling, if its first had no signed date. That first one stays in the
// ledger, and its wide span would otherwise keep the policy's other losses from being paid beside it, for good.
func (b *Books) planLossDate(v *requestState, c *Contract, m *moving) (*edit, *Refusal) {
	id, claim, refused := b.findUnresolved(v, c, m.Loss.Claim)
	if refused != nil {
		return nil, refused
	}
	began, err := m.from.parsed.ParseBeginning(m.Loss.Began)
	if err != nil {
		return nil, refusalOf(Invalid, "loss.began", err.Error())
	}
	signed := *claim
	signed.Signed, signed.Ruling = began, record.QuestionID{}
	switch {
	case claim.Signed != contract.Span{} && claim.Ruling != record.QuestionID{}:
		return nil, claim.ruledAlready()
	case b.SpanOf(c, &signed) == contract.Span{}:
		return nil, refusal(Invalid, "loss.began", "the claim was made before that, at %s; make a new claim", timeText(claim.Unix))
	case claim.Found != contract.Span{} && !claim.Found.Meets(began): // It may have been paid in part already.
		return nil, refusal(Invalid, "loss.began", "the claim's own answer says that the loss began %s; give a date in that time", claim.Found.InWords())
	}
	e := b.newEdit(c)
	isAgreed, refused := e.agree(v.App, m, "it dates a loss")
	if isAgreed {
		e.isElsewhere, e.store = true, func() {
			b.keepUnresolved(c.ID, id, &signed)
			b.store(c)
		}
	}
	return e, refused
}

// agree takes the payer's proposal of a move that means the same under every edition, or a consent to it. It reports whether all have now agreed.
func (e *edit) agree(app string, m *moving, why string) (bool, *Refusal) {
	switch {
	case app != e.Owner:
		if refused := e.takeConsent(app, m); refused != nil || len(e.Proposal.Waiting) > 0 {
			return false, refused
		}
		e.Proposal = nil
	case len(e.claimants()) == 0:
	case !m.Propose:
		return false, needsConsent(why)
	default:
		e.awaitConsent(m)
		e.proposes = true
		return false, nil
	}
	return true, nil
}

// standsAlone reports whether a move is one of those that begin no edition.
func standsAlone(m *record.MoveBody) bool {
	return m.Holder != "" || m.Adjuster != nil || m.Loss != nil
}

// checkAlone refuses such a move if it says anything else.
func checkAlone(m *record.MoveBody) *Refusal {
	given := []bool{m.Holder != "", m.Adjuster != nil, m.Loss != nil, m.Template != "" || m.Params != nil || m.Earlier != ""}
	if first := slices.Index(given, true); slices.Contains(given[first+1:], true) {
		field := []string{"holder", "adjuster", "loss"}[first]
		return refusal(Invalid, field, "a move that gives the %s changes nothing else; send two moves", field)
	}
	return nil
}
