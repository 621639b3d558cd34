package order

import (
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestAFrameWaitsForCompanyNoLongerThanItsPatience(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var p packet
		whole, lane, tally := newFrame(kindWhole, position{}, nil), newFrame(kindLane, position{}, nil), newFrame(kindTally, position{}, nil)
		began := time.Now()
		p.add(lane, laneLinger)
		p.add(whole, time.Second)
		if early := p.takeIfDue(); len(early) > 0 {
			t.Fatalf("%d frames left at once", len(early))
		}
		if <-p.alarm(); time.Since(began) != laneLinger || len(p.takeIfDue()) != 2 || p.alarm() != nil {
			t.Fatalf("after %v, the two did not leave together", time.Since(began))
		}

		p.add(whole, time.Second)
		p.add(tally, 0)
		if frames := p.takeIfDue(); len(frames) != 2 || frame(frames[0]).kind() != kindWhole {
			t.Errorf("a frame in a hurry left as %x", frames)
		}
	})
}
