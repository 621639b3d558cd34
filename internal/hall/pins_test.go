package hall_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// afterASwap has a payer swap its pinned files and appeal. As the wait for them ends, no seat can vote for a while.
func afterASwap(t *testing.T, fault time.Duration) *certificate.Question {
	c := newCrowd(t, 7, noBench, func(cfg *hall.Config) { cfg.AppealWindow, cfg.Patience = 10*time.Second, longWait })
	pin := `args.incident + "#sha256=` + strings.Repeat("a", 64) + `"`
	c.insure("pinned", strings.ReplaceAll(fmt.Sprintf(template, "pinned", "", "", everyTime), "args.incident", pin), `{"threshold": 48}`)
	c.divide(reads(53), reads(53))
	id := c.answer(c.ask("pinned", "work")).ID
	c.appeal(id, certificate.Payer)
	well := c.hall.Now().Clock + longWait + fault
	c.mind = func(kernel.Duty) conduct {
		if c.hall.Now().Clock < well {
			return excusedFor(record.PageDown)
		}
		return reads(53)
	}
	return c.end(id)
}

func TestAFaultAfterTheWaitForAPinnedFileHasItsOwnPatience(t *testing.T) {
	t.Parallel()
	if q := afterASwap(t, longWait-10*time.Second); !paid(q) {
		t.Errorf("after a fault that was shorter than the patience, it is %s", tellOf(q))
	}
	q := afterASwap(t, time.Hour)
	if took := q.Ended.Clock - q.Appeals[0].Filed.Clock; q.Cause != certificate.Fault || took < 2*longWait || took > 2*longWait+time.Minute {
		t.Errorf("after %v of a fault that never ends, it is %s", took, tellOf(q))
	}
}
