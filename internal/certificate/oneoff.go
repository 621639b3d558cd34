package certificate

import (
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Unanswered says why a one-off question ends undetermined though its answer stands, or is "". On a policy,
// "too early" is a final answer that leaves the cover as it is. A one-off has nothing to leave.
func (q *Question) Unanswered(answer contract.Answer) string {
	switch {
	case !record.IsOneOff(q.Contract) || answer.Inconclusive() == "":
		return ""
	case answer.Inconclusive() == contract.SourcesConflict.Inconclusive():
		return "the sources were read, and contradict each other or themselves"
	}
	return "too few of the sources answer the question: the models found no answer on the others, or there are no such pages"
}

// isUnanswered reports whether a question has rightly ended as [Inconclusive].
func (c Context) isUnanswered(q *Question) bool {
	return q.Cause == Inconclusive && q.CheckFinal(q.Ended) == nil && q.Unanswered(q.Outcome().Ruled(c.Case.Template()).Answer) != ""
}
