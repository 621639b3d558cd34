package hall_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// The old terms would pay the corrected strike as much as the false one, but it is no part of an incident of theirs.
func TestATwinIsReviewedThoughEarlierTermsWouldPayTheCorrectionAsMuch(t *testing.T) {
	r := newRemoval(t)
	r.publish(2, "params: {", "params: {least: int, ", "48.0", "double(params.least)")
	r.must("payer", record.Create, "strike@2", `[{"id":"own","params":{"feed":"old","payout":1000,"cover":3500,"least":48}}]`)
	r.skipTo(960 * time.Hour)
	r.must("payer", record.Amend, "own", `{"params":{"least":55}}`)
	r.skipTo(1100 * time.Hour)
	first, twin := r.accepted("own", strikeAt(1000)), r.accepted("own", strikeAt(1000))
	r.allAnswer(strings.Replace(strikeAt(1000), ":60", ":50", 1))
	r.must("payer", record.Appeal, first.String(), "")
	for reviews, id := range []record.QuestionID{first, twin} {
		if q := r.await(id, 5*time.Minute); q.Paid != 0 || q.Reviews() != reviews {
			t.Errorf("after %d reviews it is %s", q.Reviews(), ledgerTell(q))
		}
	}
}
