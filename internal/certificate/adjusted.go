package certificate

import (
	"errors"
	"slices"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// An adjuster's ruling is a question whose first round has no seats: its answer is the one that was signed.
// An appeal against it is counted as a first hearing is, with no answer to bear out, and always needs a sure count.
//
// Invariant: the ruling stands until such a count finds a report on its loss that says more than it does, or says otherwise. Silence, news of
// another loss, a conflict, a vague report, a split and an outage all leave it, since those are what it was called in for. It is never taken for a sure report.

// RefutedRuling is the reason that goes with [Refuted] on a ruling.
const RefutedRuling = "an appeal has refuted the loss that the adjuster ruled on"

// IsAdjusted reports whether the answer that stands is an adjuster's.
func (q *Question) IsAdjusted() bool { return q.Standing == 1 && q.Rounds[0].Count.Verdict == Adjusted }

// AdjustedRound returns the first round of a ruling that was given in some epoch.
func AdjustedRound(given contract.Ruled, at Moment, epoch uint64) Round {
	r := Round{
		Hearing: &Hearing{Called: at, Draw: Draw{Epoch: epoch}}, Count: Count{Verdict: Adjusted}, Decided: at, Reported: true,
		Answer: given.Answer.JSON(), Began: given.Began, Ruling: given.Ruling, Each: given.Each,
	}
	if given.Earlier != nil || given.Each != nil {
		r.Rulings = append(slices.Clip(given.Earlier), given.Ruling)
	}
	return r
}

// LeaveRuling has an appeal's round uphold an adjuster's answer, unless what it found replaces that.
// failure is the contract's on what it found. It returns that, unless a ruling stands, which no failure voids.
func (q *Question) LeaveRuling(c *contract.Case, r *Round, failure error) error {
	if !q.IsAdjusted() || r.Count.Verdict == Repeated {
		return failure
	}
	r.Count.Upholds = r.Count.Verdict != Passed || failure != nil || q.findsAnotherLoss(c, r) || r.leavesRoomFor(q.Outcome())
	return nil
}

// findsAnotherLoss reports whether a round's report is not about the loss that a ruling pays for, whatever it awards.
func (q *Question) findsAnotherLoss(c *contract.Case, r *Round) bool {
	const lastRulesWithout = 5 // Their results let such a report replace a ruling.
	if q.Rules != 0 && q.Rules <= lastRulesWithout {
		return false
	}
	return q.Outcome().ownAward() > 0 && c.IsAnotherLoss(r.Began, q.Outcome().Began)
}

// leavesRoomFor reports whether what a round found allows a ruling's award, and dates its loss no better.
func (r *Round) leavesRoomFor(ruling *Round) bool {
	found, award := r.RuledAs(contract.Answer{}).Ruling, ruling.ownAward()
	switch {
	case !r.Reported && found.High == 0:
		return true
	case award < found.Award || award > max(found.Award, found.High):
		return false
	case award == 0 || r.Began == contract.Span{}:
		return true
	case found.High > found.Award:
		return r.Began.Meets(ruling.Began)
	}
	// A signed day is 50 hours long, so a report that gives only its week or month may take in just a part of it.
	return r.Began.Meets(ruling.Began) && r.Began.Last-r.Began.First >= ruling.Began.Last-ruling.Began.First
}

// checkAdjusted checks that a round is the answer that was signed. Only the seal vouches that its signer was
// the policy's adjuster, that its claim was unresolved, and that its span is the one which that claim could have had.
func (c Context) checkAdjusted(q *Question, r *Round) error {
	_, signed := record.CutAdjustment(q.Submission.Args)
	if signed == nil || r.Hearing == nil || len(q.Rounds) > 0 || !q.Limits.Sure {
		return errors.New("it has no seats, and is no ruling")
	}
	given, err := c.Case.RuleGiven(signed.Answer, r.Began)
	round := AdjustedRound(given, q.Asked, r.Hearing.Draw.Epoch)
	if slices.Contains(round.Rulings, r.Ruling) || slices.Contains(round.Each, r.Ruling) {
		round.Ruling = r.Ruling
	}
	if err != nil || !same(&round, r) {
		return errors.New("it is not the ruling that the adjuster signed")
	}
	return nil
}
