package accounts

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A policy's adjuster is an application whose answer settles a question that validators could not. See followups.go for
// its rulings. It is named when the policy is made, or by a move that names nothing else, to which every claimant must consent.

// byAdjuster stands for the [event.Moves] of one whose anchor is only an adjuster's word. Like an edition that a payer offers, that gives way to all others.
const byAdjuster = math.MaxInt32

// mayName keeps a payer from judging its own claimants.
func (c *Contract) mayName(adjuster string) *Refusal {
	switch {
	case !validName.MatchString(adjuster):
		return refusal(Invalid, "adjuster", "%.128q is not an application's name", adjuster)
	case adjuster == c.Owner && len(c.claimants()) > 0:
		return refusal(Invalid, "adjuster", "the payer cannot be the adjuster of a policy that names a claimant; enrol another application")
	}
	return nil
}

func (c *Contract) notItsAdjuster() *Refusal {
	if c.Adjuster == "" {
		return refusal(Forbidden, "application", "the policy has no adjuster; name one first, with its claimants' consent")
	}
	return refusal(Forbidden, "application", "only the policy's adjuster, %s, may rule on its questions", c.Adjuster)
}

func (old *unanswered) mayBeRuled(c *Contract, tie record.Tie) (refused *Refusal) {
	switch {
	case old.Ruling != "":
		_, refused = refuseForGood(Conflict, "args", "that question has had its ruling, which is %s", old.Ruling)
	case tie.Version != len(c.History):
		refused = passing(refusal(Conflict, "args", "the policy is at version %d; read it again", len(c.History)))
	}
	return refused
}

// keepsEdition reports whether a ruling stays under its question's edition. One that the payer has since offered may pay less, or hear the appeal on the payer's own site.
func (b *Books) keepsEdition(c *Contract, moves int) bool {
	return len(c.claimants()) > 0 && b.takesQuestions(c, moves)
}

// bestEdition returns the one that a claimant would pick for a ruling: the oldest of those that award it most. A claim
// gets the newest, though its loss may have begun under another, and the network cannot ask an adjuster again. It is costly.
func (b *Books) bestEdition(v *visit, c *Contract, ruling record.Submission, own int) int {
	if own == 0 || len(c.claimants()) == 0 {
		return own
	}
	best, most := own, b.awardUnder(v, c, ruling, own)
	for moves := range b.editionsBefore(c, own) {
		if v.work > maxCreateWork {
			break
		}
		if award := b.awardUnder(v, c, ruling, moves); award >= max(most, 1) {
			best, most = moves, award
		}
	}
	return best
}

// awardUnder returns what a ruling would be awarded under one edition, or 0 if that would refuse it.
func (b *Books) awardUnder(v *visit, policy *Contract, ruling record.Submission, moves int) int64 {
	c := policy.Under(policy.Edition(moves))
	if b.NeedsMove(c) != "" {
		return 0
	}
	template := b.Template(c.Template)
	ask := &Ask{Submission: ruling, Version: len(c.History)}
	if template.parsed.Dated() {
		ask.Begun = b.begun(v, c, template.parsed)
	}
	asCase, _, err := c.caseOf(template, ask)
	v.work += policyWork + template.parsed.Work.Question + time.Duration(contract.Weight(ask.Args)+c.footing.weight)*byteWork
	if err != nil {
		return 0
	}
	given, err := asCase.RuleGiven(record.TieIn(ask.Args).Answer)
	if err != nil {
		return 0
	}
	return b.Rule(c.ID, asCase, given).Award
}

// checkRuling refuses an answer that would settle nothing, since a question takes only one. It is costly.
func (v *visit) checkRuling(asCase *contract.Case, ask *Ask) *Refusal {
	if !ask.Adjusted {
		return nil
	}
	v.work += 2 * asCase.Template().Work.Question
	if _, err := asCase.RuleGiven(record.TieIn(ask.Args).Answer); err != nil {
		return refusal(Invalid, "args", "%v", err)
	}
	return nil
}

func (b *Books) checkNaming(c *Contract, m *moving) *Refusal {
	switch {
	case m.Template != "" || m.Params != nil || m.Earlier != "":
		return refusal(Invalid, "adjuster", "name it in a move of its own, with no template, params or earlier")
	case b.Accounts[m.Adjuster] == nil:
		return refusal(NotFound, "adjuster", "no application is named %.128q; have an administrator enrol it", m.Adjuster)
	}
	return c.mayName(m.Adjuster)
}

// name gives an edit's policy an adjuster, or proposes that.
func (e *edit) name(m *moving, consented bool) *Refusal {
	switch {
	case consented:
		e.Adjuster, e.Proposal = m.Adjuster, nil
	case e.Adjuster == m.Adjuster || len(e.claimants()) == 0:
		e.Adjuster = m.Adjuster
	case m.Propose:
		e.proposes = true
		e.propose(m)
	default:
		return refusal(Conflict, "propose", "the claimant's side must consent to an adjuster; send the move with propose, and have them send the same move")
	}
	return nil
}

// ofAdjuster returns a proposal if it names one, and otherwise nil.
func (p *Proposal) ofAdjuster() *Proposal {
	if p == nil || !bytes.HasPrefix(p.Move, []byte(`{"adjuster"`)) {
		return nil
	}
	return p
}

// consentsOn reports whether a change of many is an application's consent to one policy's adjuster.
func (ch *change) consentsOn(app string, c *Contract) bool {
	return ch.move.Adjuster != "" && slices.Contains(c.claimants(), app)
}

// hasConsented reports whether that has been given already.
func (ch *change) hasConsented(app string, c *Contract) bool {
	if !ch.consentsOn(app, c) {
		return false
	}
	proposal := cmp.Or(c.Proposal, new(Proposal))
	awaitsOthers := bytes.Equal(proposal.Move, new(moving{MoveBody: ch.move}).proposal()) && !slices.Contains(proposal.Waiting, app)
	return c.Adjuster == ch.move.Adjuster || awaitsOthers
}
