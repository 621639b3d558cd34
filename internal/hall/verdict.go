package hall

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
)

// onVerdict is where every ballot's end has its consequence.
func (h *Hall) onVerdict(b *Ballot) {
	q, r := b.question, b.round
	against := Rejected
	if !r.Accepted.IsZero() {
		against = Overturned
	}
	if b.sourcesMoved() {
		against = SourcesMoved
	}
	switch {
	case b.Verdict == ballot.Lapsed:
		h.nextRound(q, Outage, b.trouble())
	case b.Verdict == ballot.Fell:
		h.nextRound(q, against, "")
	case b.Kind == AppealBallot:
		// Upheld, or split: either way the outcome stands.
		h.openWindow(q)
		h.changed(q)
		h.settle(q.contract)
	case b.Verdict == ballot.Passed && r.Accepted.IsZero():
		h.acceptInTurn(q)
	case b.Verdict == ballot.Passed:
		h.settle(q.contract)
	case !h.cfg.Rules.Climb:
		h.nextRound(q, against, "no majority")
	case h.survivesSplit(q) && (against == SourcesMoved || h.reconcilable(b)):
		// A leader could split honest validators on purpose, with a number at
		// the edge of the tolerance. That must not end an honest claim.
		h.nextRound(q, against, "split")
	default:
		h.giveUp(q, "validators are split on the answer")
	}
}

// accept makes the present round's proposal the question's outcome.
func (h *Hall) accept(q *Question) {
	r := q.round()
	r.Accepted, q.OutcomeRound = h.At, len(q.Rounds)
	h.noteLead(r.Leader, true)
	if q.Status == Pending {
		q.Status, q.Accepted = Accepted, h.At
		q.contract.place(q)
	}
	if template := q.asCase.Template(); h.cfg.Rules.Audit && (r.Proposal.Award > 0 || template.AuditAll) {
		// Liars have shown their hand, and only now is it settled who checks.
		draw := h.futureDraw()
		h.callBallot(q, AuditBallot, draw, h.ladder(q, draw, min(template.Risk, ballot.OrdinaryRisk)).Passable())
	}
	h.openWindow(q)
	h.changed(q)
	h.settle(q.contract)
}

// appeal calls a ballot a rung above all that have heard the outcome, or adds
// the appellant to the hearing that is under way.
func (h *Hall) appeal(q *Question, a Appeal) {
	r := q.round()
	hearing := r.open(AppealBallot)
	if hearing == nil {
		heard := h.cfg.Committee
		for _, b := range r.Ballots {
			heard = max(heard, h.rung(b))
		}
		draw := r.Window.Draw
		if h.outdated(draw) {
			draw = h.futureDraw()
		}
		ladder := h.ladder(q, draw, ballot.OrdinaryRisk).Beyond(heard)
		if !h.cfg.Rules.Climb {
			ladder = ballot.Majority(min(2*heard+1, h.validators()-1))
		}
		hearing = h.callBallot(q, AppealBallot, draw, ladder)
		r.Window = nil
	}
	a.Ballot = hearing.ID
	r.Appeals = append(r.Appeals, a)
	h.changed(q)
}

// refund returns the allowance of an appellant whose appeal was under way, or
// had just won, when the outcome fell.
func (h *Hall) refund(r *Round) {
	for _, b := range r.Ballots {
		if b.Kind == AppealBallot && (b.Verdict == ballot.Open || b.Verdict == ballot.Fell) {
			opener := slices.IndexFunc(r.Appeals, func(a Appeal) bool { return a.Ballot == b.ID })
			app := h.Accounts[r.Appeals[opener].App]
			app.Owed -= app.appealCost()
		}
	}
}

func (q *Question) appealsWon() (n int) {
	won := func(b *Ballot) bool { return b.Kind == AppealBallot && b.Verdict == ballot.Fell }
	for _, r := range q.Rounds {
		if slices.ContainsFunc(r.Ballots, won) {
			n++
		}
	}
	return n
}
