package hall

import "github.com/tallyhall/tallyhall/internal/ballot"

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
		h.place(q)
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
