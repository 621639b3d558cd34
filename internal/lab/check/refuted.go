package check

import (
	"fmt"
	"slices"

	"github.com/tallyhall/tallyhall/internal/certificate"
)

// Falls are what one record shows of twins. Its own seats say nothing against a question that ends as refuted, so only its contract's other records can bear that out.
type Falls struct {
	At           []uint64 // the heights of the verdicts that did not uphold its answer
	RefutedSince uint64   // if it ended as refuted: when its last review was filed
}

func fallsOf(q *certificate.Question) (f Falls) {
	for _, a := range q.Appeals {
		if a.Result == certificate.Won || a.Result == certificate.Lapsed {
			f.At = append(f.At, a.Decided.Height)
		}
		if a.IsReview() && q.Cause == certificate.Refuted {
			f.RefutedSince = a.Filed.Height
		}
	}
	return f
}

// checkRefuted is promise 7 for the questions of one contract that ended as refuted: another answer must have fallen since each was last reviewed.
func checkRefuted(verdict *Verdict, subject string, docket []*Outcome) {
	for _, o := range docket {
		isSince := func(height uint64) bool { return o.Falls.RefutedSince <= height && height <= o.EndedAt }
		mayRefute := func(twin *Outcome) bool { // An open record is not whole.
			return twin != o && (twin.EndedAt == 0 || slices.ContainsFunc(twin.Falls.At, isSince))
		}
		if o.Falls.RefutedSince > 0 && !slices.ContainsFunc(docket, mayRefute) {
			verdict.add(NotStopped, subject, fmt.Sprintf("%v ended as refuted, and no answer has fallen since its review at height %d", o, o.Falls.RefutedSince))
		}
	}
}
