package hall_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// inConflictFor has a claim, or an appeal against its payout, heard for ten seconds while its sites say some things.
func inConflictFor(t *testing.T, isAppeal bool, says ...string) (c *court, id record.QuestionID) {
	c = newCourt(t, 4)
	postAll := func(text func(site int) string) {
		for i := range says {
			c.post("abcd"[i:i+1]+"/port/kessa/latest", january(12), text(i))
		}
	}
	postAll(func(int) string { return closedHours(70) })
	c.coverByPages("a b c d"[:2*len(says)-1], "")
	if isAppeal {
		id = c.claim()
		c.runUntil(func() bool { return c.hall.Record(id).Status == certificate.Accepted })
	}
	postAll(func(site int) string { return says[site] })
	if isAppeal {
		c.appeal(certificate.Payer, id)
	} else {
		id = c.claim()
	}
	until := c.now.Add(10 * time.Second)
	c.runUntil(func() bool { return c.now.After(until) })
	return c, id
}

func TestSitesThatConflictForTenSecondsVoidNoClaim(t *testing.T) {
	t.Parallel()
	for _, isAppeal := range []bool{false, true} {
		c, id := inConflictFor(t, isAppeal, stayedOpen, closedHours(31), closedHours(70))
		c.post("b/port/kessa/latest", january(12), closedHours(70))
		if q := c.result(id); q.Paid == 0 {
			t.Errorf("appealed: %v; it is %s", isAppeal, tellOf(q))
		}
	}
}

// Two sites of four have corrected their reports. One of those pages is lost while the seats wait.
func TestAFaultNeverEndsAConflict(t *testing.T) {
	t.Parallel()
	const page = "b/port/kessa/latest"
	for name, instead := range map[string]source.Page{
		"down":       pageDown,
		"missing":    pageGone,
		"redirected": {URL: longAddress("b/consent"), Outcome: source.Read, Headline: "Cookies", Text: "We use cookies."},
		"emptied":    {URL: longAddress(page), Outcome: source.Read, Headline: "News", Text: "There is no news today."},
	} {
		for _, isAppeal := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", appealed: ", isAppeal), func(t *testing.T) {
				c, id := inConflictFor(t, isAppeal, closedHours(31), closedHours(31), closedHours(70), closedHours(70))
				c.fault = func(_ int, address string) (source.Page, bool) { return instead, address == page }
				if q := c.result(id); q.Paid != 0 || q.Status != certificate.Final {
					t.Errorf("it is %s", tellOf(q))
				}
			})
		}
	}
}

// Every site has raised its figure, and half of the seats see that ten seconds late. Each vote pays.
func TestSeatsThatSeeAnUpdateLateVoidNoClaim(t *testing.T) {
	t.Parallel()
	for _, isAppeal := range []bool{false, true} {
		c := newCourt(t, 10)
		c.board(closedHours(55), closedHours(55))
		c.coverByPages("a b", "")
		var id record.QuestionID
		if isAppeal {
			id = c.accepted(c.claim(), 1000)
		}
		stale, fresh := c.web["a/port/kessa/latest"], c.now.Add(10*time.Second)
		c.board(closedHours(60), closedHours(60))
		c.fault = func(v int, _ string) (source.Page, bool) { return stale, v%2 == 0 && c.now.Before(fresh) }
		if isAppeal {
			c.appeal(certificate.Payer, id)
		} else {
			id = c.claim()
		}
		if q := c.result(id); q.Paid == 0 {
			t.Errorf("appealed: %v; it is %s", isAppeal, tellOf(q))
		}
	}
}
