package hall_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// The stage holds every block against a hall that was restored just before it.
func TestARestoredHallSettlesAlikeAfterAnAmendmentThatKeepsTheParams(t *testing.T) {
	r := newRemoval(t)
	r.must("payer", record.Publish, "", strings.NewReplacer("name: strike", "name: brim", "initial: 0}", "initial: 0, max: 0}").Replace(strike+"pays: every_time\n"))
	r.create("brim", "q", `{"feed":"old","payout":1000,"cover":3500}`)
	r.skipTo(40 * ledgerDay)
	r.must("payer", record.Amend, "q", `{"until":"2035-01-01T00:00:00Z"}`)
	r.skipTo(43 * ledgerDay)
	r.pages["by-hand"] = strikeAt(32 * 24)
	if q := r.await(r.ask("q", "by-hand"), 5*time.Minute); !strings.Contains(q.Reason, "out of range") {
		t.Errorf("it ended as %v, %q, and not as it would without the amendment", q.Status, q.Reason)
	}
}
