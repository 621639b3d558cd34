package hall_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A quarter of a sure count's seats stop before they reveal.
func TestADearCallWaitsForStalledSeatsButNotForLong(t *testing.T) {
	t.Parallel()
	for stall, isReplaced := range map[time.Duration]bool{4 * time.Second: false, 20 * time.Second: true} {
		c := newCrowd(t, 400)
		c.alone = false
		var stalled []record.Validator
		sat, isOver := 0, false
		c.mind = func(d kernel.Duty) conduct {
			if d.Hearing > 1 {
				return reads(12)
			}
			seat := slices.Index(d.Roster.Order(d.Draw, 24), d.To)
			if d.Kind == kernel.Reveal && seat > 5 && seat%3 == 0 && !isOver {
				c.down[d.To], stalled = true, append(stalled, d.To)
			}
			if d.Kind == kernel.Sit && stalled == nil {
				sat++
			}
			return reads(53)
		}
		id := c.ask("over-48", "gale")
		c.claim(int((4*time.Second+stall)/blockTime), 1) // Their seals show who has stopped.
		wasDecided := c.ended[id] != nil
		isOver = true
		for _, v := range stalled {
			c.behave(v, reads(53))
		}
		q := c.end(id)
		if seats := len(q.Outcome().Hearing.Seats); len(stalled) < 5 || seats > sat != isReplaced || wasDecided != isReplaced {
			t.Errorf("%d of %d seats stalled for %v. The hearing had %d in the end, and did without them: %t", len(stalled), sat, stall, seats, wasDecided)
		}
	}
}
