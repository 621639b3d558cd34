package hall

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
)

// An appeal that splits lets its outcome stand, so it is the one ballot in which a
// missing vote could make a wrong answer final. And no clock can tell a seat that
// withholds from one that was paused, or reads slowly. So deadlines only choose when to
// stop waiting. The votes choose whether the outcome then stands: see [Hall.unheard].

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

// unheard reports whether a split ballot is an appeal that its missing votes could
// have won. It lapses instead, and the question is decided afresh.
func (h *Hall) unheard(b *Ballot) bool {
	return h.cfg.Rules.Climb && b.Kind == AppealBallot && !b.Ladder.Survives(h.count(b)[:b.Rung])
}

// appealSplits reports whether an appeal that has asked everyone should stop waiting.
// It waits for those who could win it, however many, and not for those who could only lose it.
func (b *Ballot) appealSplits(tally ballot.Tally, deadlocked bool) bool {
	count := tally.Count()
	if b.Ladder.Survives(tally) {
		return deadlocked || count.Expected() == 0
	}
	return deadlocked && count[ballot.Dissented]+count.Expected()+count[ballot.Away] < b.Ladder.Top().Fall
}

// refund returns the allowance of an appellant who had not lost when the round ended.
func (h *Hall) refund(r *Round) {
	for _, b := range r.Ballots {
		if b.Kind == AppealBallot && b.Verdict != ballot.Passed && b.Verdict != ballot.Split {
			opener := slices.IndexFunc(r.Appeals, func(a Appeal) bool { return a.Ballot == b.ID })
			h.books.Refund(r.Appeals[opener].App)
		}
	}
}

// upsets counts the outcomes that were appealed, and then fell or lapsed.
// The readings that passed such an outcome must not pass it again.
func (q *Question) upsets() (n int) {
	for _, r := range q.Rounds {
		upset := func(b *Ballot) bool { return b.Kind == AppealBallot && (b.Verdict == ballot.Fell || r.End == Outage) }
		if slices.ContainsFunc(r.Ballots, upset) {
			n++
		}
	}
	return n
}
