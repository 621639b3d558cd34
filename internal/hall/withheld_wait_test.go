package hall_test

import (
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// waitOutAMissingPage has two sites lie on either side of the threshold, so that each seat waits half a minute for the third site's missing page.
// One validator of seven cannot reach that site for the first 70 s. Some others commit, and never reveal.
func waitOutAMissingPage(t *testing.T, withholders int) {
	c := newCourt(t, 7)
	c.board(closedHours(47), closedHours(49))
	c.coverByPages("a b c", "patience: 30m\n")
	back := c.now.Add(70 * time.Second)
	c.fault = func(v int, address string) (source.Page, bool) {
		return pageDown, v == 0 && address[0] == 'c' && c.now.Before(back)
	}
	c.seats = func(effects hall.Effects) {
		var heeded []kernel.Duty
		for _, d := range effects.Duties {
			if int(d.To) < 7-withholders || d.Kind != kernel.Reveal {
				heeded = append(heeded, d)
			}
		}
		effects.Duties = heeded
		c.sitAll(effects)
	}
	q := c.expectFinal(c.claim(), 0)
	if took := q.Ended.Clock - q.Asked.Clock; took > 5*time.Minute {
		t.Errorf("it waited out its patience: it took %v", took)
	}
}

func TestAMissingPageIsWaitedForBriefly(t *testing.T) {
	t.Parallel()
	waitOutAMissingPage(t, 0)
}

func TestSeatsThatWithholdProlongNoWaitForAMissingPage(t *testing.T) {
	t.Parallel()
	waitOutAMissingPage(t, 2)
}
