package hall_test

import (
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
)

// waitOutAnAbsentSeat has fifteen validators divide eight to six on a claim, so that it turns on the other one, which is down.
// In each reading the fourteen first excuse themselves for a site, and vote when they are called again.
func waitOutAnAbsentSeat(t *testing.T, lacked record.Cause) {
	const patience = 3 * time.Minute
	c := newCrowd(t, 15, func(cfg *hall.Config) { cfg.Patience = patience })
	c.down[0] = true
	type seat struct {
		hearing   record.HearingID
		validator record.Validator
	}
	excused := map[seat]bool{}
	c.mind = func(d kernel.Duty) conduct {
		switch s := (seat{d.Hearing, d.To}); {
		case !excused[s]:
			excused[s] = true
			return conduct{answer: "no-pages", excuse: record.Excuse{Gaps: []record.Gap{{Cause: lacked}}}}
		case d.To <= 8:
			return reads(49)
		}
		return reads(47)
	}
	q := c.end(c.ask("over-48", "x"))
	if q.Cause != certificate.Fault {
		t.Fatalf("it is %s", tellOf(q))
	}
	if took := q.Ended.Clock - q.Asked.Clock; took > patience+time.Minute {
		t.Errorf("it outlasted its patience: it took %v", took)
	}
}

func TestAPageThatWasBrieflyDownEarnsNoSecondPatience(t *testing.T) {
	t.Parallel()
	waitOutAnAbsentSeat(t, record.PageDown)
}

func TestAPageThatWasBrieflyMissingEarnsNoSecondPatience(t *testing.T) {
	known.Bug(t, "DRAIN1", "it outlasted its patience")
	waitOutAnAbsentSeat(t, record.PageMissing)
}
