package certificate

import "github.com/tallyhall/tallyhall/internal/record"

// A review is an appeal that the network files itself, against an accepted answer whose twin has lost an appeal.
// It is heard as the payer's, and uses none of either side's appeals or windows.
const (
	// Reviewer is the application in whose name reviews are filed. Nobody can enrol it.
	Reviewer = "tallyhall:review"
	// UsualReviews is how many the appeals of its twins may cause. MostReviews has one more, for a question that is
	// about to be settled, and of which only its own pages can show whether a twin's fall concerns it.
	UsualReviews, MostReviews = 2, 3
)

// NoReviewLeft is the reason that goes with [Refuted].
const NoReviewLeft = "its report has fallen in the appeal of another claim on the same loss, and it has had all of its reviews"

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

// InStrictReview reports whether that is one in which silence upholds nothing, since the answer's own report has fallen in a twin's appeal.
func (q *Question) InStrictReview() bool {
	return q.InReview() && q.Appeals[q.Stage()-1].Request == q.reviewRequest(q.Stage()-1, true)
}

// isRefuted reports whether a strict review is being heard, and has yet to pass a count.
func (q *Question) isRefuted() bool {
	held := q.Held()
	return q.InStrictReview() && (held == nil || held.Kept.Count.Verdict != Passed)
}

// MayReview reports whether a question can have one now. Whether it is due rests on the policy's other questions.
func (q *Question) MayReview() bool {
	return q.Status == Accepted && !q.Disputed() && q.Reviews() < MostReviews && !q.IsAdjusted()
}

// NextReview returns the one that would be filed.
func (q *Question) NextReview(isStrict bool) Appeal {
	return Appeal{Request: q.reviewRequest(len(q.Appeals), isStrict), App: Reviewer, Side: Payer}
}

// reviewRequest stands for the request of a review that follows so many appeals. By it the record shows its kind.
func (q *Question) reviewRequest(earlier int, isStrict bool) record.Digest {
	kind := "plain review"
	if isStrict {
		kind = "review"
	}
	return record.Hash(kind, q.ID[:], record.Number(uint64(earlier)))
}
