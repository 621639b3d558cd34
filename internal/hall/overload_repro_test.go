package hall_test

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/known"
)

// A report is corrected from 60 hours to 70 while a hearing climbs. Both pay the same. All 40 validators are honest
// and read without a slip: most of those called first see the old pages, and the rest the new, each with its sites in step.
func TestACorrectionBetweenTwoCallsIsReadAgain(t *testing.T) {
	known.Bug(t, "V5")
	t.Parallel()
	for name, oldPages := range map[string]int{"control, it comes early": 5, "it comes halfway": 22} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, read := newCrowd(t, 40), 0
			c.mind = func(d kernel.Duty) conduct {
				if d.Kind == kernel.Sit {
					read++
				}
				if read <= oldPages && read%7 != 0 { // One in seven is late to read.
					return reads(60)
				}
				return reads(70)
			}
			id := c.ask("over-48", "kessa")
			c.finish()
			if q := c.ended[id]; !paid(q) {
				t.Errorf("every validator found that it pays, and it ended after %d of its %d rounds: %s", len(q.Rounds), certificate.FirstRounds, q.Reason)
			}
		})
	}
}
