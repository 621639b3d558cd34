package hall_test

import (
	"slices"
	"testing"

	"github.com/tallyhall/tallyhall/internal/kernel"
)

// Liars hold seven of the first eight seats. The honest one's hint has more called, and those take two blocks longer than the liars.
func TestLiarsPassNoDenialByAnsweringFirst(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 40, noBench)
	c.hints = true
	var reading []kernel.Duty
	hasRead := false
	c.mind = func(d kernel.Duty) conduct {
		switch seat := slices.Index(d.Roster.Order(d.Draw, 8), d.To); {
		case seat > 0:
			return reads(31)
		case seat == 0 || hasRead || d.Kind != kernel.Sit:
			return reads(55)
		}
		reading = append(reading, d)
		return conduct{answer: "silent"}
	}
	c.claim(1, 1)
	for len(reading) == 0 {
		c.block()
	}
	c.run(2 * blockTime)
	hasRead = true
	for _, d := range reading {
		c.do(d)
	}
	c.expectPaid(1)
}
