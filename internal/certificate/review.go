package certificate

import "github.com/tallyhall/tallyhall/internal/record"

// A review is an appeal that the network files itself, against an accepted answer whose twin has lost an appeal.
// It is heard as the payer's, and uses none of either side's appeals or windows.
const (
	// Reviewer is the application in whose name reviews are filed. Nobody can enrol it.
	Reviewer = "tallyhall:review"
	// MostReviews is how many a question may have.
	MostReviews = 2
)

// IsReview reports whether no party filed it.
func (a *Appeal) IsReview() bool { return a.App == Reviewer }

// Reviews counts a question's.
func (q *Question) Reviews() (n int) {
	for i := range q.Appeals {
		if q.Appeals[i].IsReview() {
			n++
		}
	}
	return n
}

// InReview reports whether one is being heard.
func (q *Question) InReview() bool { return q.Stage() > 0 && q.Appeals[q.Stage()-1].IsReview() }

// isRefuted reports whether a review is being heard, and has yet to pass a count.
func (q *Question) isRefuted() bool {
	held := q.Held()
	return q.InReview() && (held == nil || held.Kept.Count.Verdict != Passed)
}

// MayReview reports whether a question can have one now. Whether it is due rests on the policy's other questions.
func (q *Question) MayReview() bool {
	return q.Status == Accepted && !q.Disputed() && q.Reviews() < MostReviews
}

// NextReview returns the one that would be filed.
func (q *Question) NextReview() Appeal {
	return Appeal{Request: record.Hash("review", q.ID[:], record.Number(uint64(len(q.Appeals)))), App: Reviewer, Side: Payer}
}
