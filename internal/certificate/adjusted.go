package certificate

import (
	"errors"
	"slices"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// An adjuster's ruling is a question whose first round has no seats: its answer is the one that was signed.
//
// Invariant: that answer stands until a sure count passes a conclusive report which differs. Silence, a conflict,
// a split and an outage all leave it, since those are what it was called in for. It is never taken for a sure report.

// NoteAdjusted marks an answer that no validators' count has given.
const NoteAdjusted = "adjusted"

// IsAdjusted reports whether the answer that stands is an adjuster's.
func (q *Question) IsAdjusted() bool { return q.Standing == 1 && q.Rounds[0].Count.Verdict == Adjusted }

// AdjustedRound returns the first round of a ruling with these args. Its error is the contract's.
func AdjustedRound(c *contract.Case, args []byte, at Moment) (Round, error) {
	given, err := c.RuleGiven(record.TieIn(args).Answer)
	if err != nil {
		return Round{}, err
	}
	r := Round{
		Hearing: &Hearing{Called: at}, Count: Count{Verdict: Adjusted}, Decided: at, Reported: true,
		Answer: given.Answer.JSON(), Began: given.Began, Ruling: given.Ruling,
	}
	if given.Earlier != nil {
		r.Rulings = append(given.Earlier, given.Ruling)
	}
	return r, nil
}

// followsAppealsUntil returns the last height all of whose appeals came before a round was decided.
// A count comes after its block's requests, but a ruling is one of them.
func (r *Round) followsAppealsUntil() uint64 {
	if r.Count.Verdict == Adjusted {
		return r.Decided.Height - 1
	}
	return r.Decided.Height
}

// yieldToRuling has a round that has passed uphold an adjuster's answer, unless it has found a report that leaves no room for that.
func (r *Round) yieldToRuling(award int64, failure error) {
	allows := r.Ruling.Award < award && award <= r.Ruling.High
	r.Count.Upholds = !r.Reported || allows || failure != nil
}

// checkAdjusted checks that a round is the answer that was signed. Only the seal vouches that its signer was the policy's adjuster.
func (c Context) checkAdjusted(q *Question, r *Round) error {
	signed, err := AdjustedRound(c.Case, q.Submission.Args, q.Asked)
	if slices.Contains(signed.Rulings, r.Ruling) {
		signed.Ruling = r.Ruling
	}
	if err != nil || len(q.Rounds) > 0 || !q.Limits.Sure || !same(&signed, r) {
		return errors.New("it is not the ruling that the adjuster signed")
	}
	return nil
}
