package hall_test

import (
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

func TestTimeInWhichNobodyLooksUsesUpNoWait(t *testing.T) {
	heldThrough := func(pause func(*court)) func(*court) {
		return func(c *court) {
			id := c.reportedClaim()
			c.strike("news/2", pageDown, 10*courtHold)
			c.appeal(certificate.Payer, id, c.correct("a b c")...)
			c.runUntil(func() bool { return c.hall.Record(id).Held() != nil })
			pause(c)
			c.strike("news/2", pageDown, 40*time.Second)
			c.expectFinal(id, 0)
		}
	}
	inCourt(t, map[string]func(*court){
		"a hold, in a quarantine": heldThrough(func(c *court) {
			c.order(record.Quarantine, "p")
			c.run(courtHold)
			c.order(record.Release, "p")
		}),
		"a hold, in an outage of the models": heldThrough(func(c *court) {
			c.fault = nil
			c.stopModel(courtHold)
			c.run(courtHold)
		}),
		"a 404, after a quarantine": func(c *court) {
			c.board(closedHours(55), closedHours(55))
			c.coverByPages("a b c d", "")
			id := c.accepted(c.claim(), 1000)
			c.order(record.Quarantine, "p")
			c.board(closedHours(55), closedHours(55), closedHours(31), closedHours(31))
			c.appeal(certificate.Payer, id)
			c.run(time.Minute)
			c.strike("d/port", pageGone, 15*time.Second)
			c.order(record.Release, "p")
			c.expectFinal(id, 0)
		},
	})
}
