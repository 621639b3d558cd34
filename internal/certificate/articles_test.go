package certificate_test

import (
	"slices"
	"testing"

	"github.com/tallyhall/tallyhall/internal/certificate"
)

// One that has been weighed may expire, so a liar would gain by naming a correction that nobody has read.
func TestAnArticleThatOnlyLiarsMayHaveNamedIsNotWeighed(t *testing.T) {
	q := certificate.Question{Rounds: []certificate.Round{{Articles: []certificate.Article{{Address: "report", Relied: true}, {Address: "correction"}}}}}
	if weighed := q.Weighed(); !slices.Equal(weighed, []string{"report"}) {
		t.Errorf("%q are weighed", weighed)
	}
}
