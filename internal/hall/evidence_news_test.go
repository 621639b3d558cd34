package hall_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// heldOn has the sites a, b and c report some hours, or nothing for 0. The answer is then appealed with some links that never load, and held.
func (c *court) heldOn(hours [3]int, award int64, links ...string) record.QuestionID {
	for i, site := range []string{"a", "b", "c"} {
		if c.list(site); hours[i] > 0 {
			c.report(site, "1", closedHours(hours[i]))
		}
	}
	c.coverByFeeds("a b c")
	id, loser := c.accepted(c.claim(), award), certificate.Payer
	if award == 0 {
		loser = certificate.Claimant
	}
	c.appeal(loser, id, links...)
	c.runUntil(func() bool { return c.hall.Record(id).Held() != nil })
	return id
}

func TestALinkThatStaysDownHidesNoNewsFromAHoldsLastTry(t *testing.T) {
	const link, dead = "a/news/2", "a/news/9"
	outage := func(c *court, lasts time.Duration) { c.strike("c/", pageDown, lasts) }
	inCourt(t, map[string]func(*court){
		"another link lowers the figure, and a site is down": func(c *court) {
			id := c.heldOn([3]int{55, 55, 0}, 1000, link, dead)
			c.correct("a")
			outage(c, forGood)
			c.expectFault(id, "c.example")
		},
		"or raises it": func(c *court) {
			id := c.heldOn([3]int{31, 31, 55}, 0, link, dead)
			c.publish("a", "2", january(14), closedHours(55))
			outage(c, forGood)
			c.expectFault(id, "c.example")
		},
		"the report is corrected in place": func(c *court) {
			id := c.heldOn([3]int{55, 55, 0}, 1000, dead)
			c.report("a", "1", closedHours(31))
			outage(c, forGood)
			c.expectFault(id, "c.example")
		},
		"the site is back within the last patience": func(c *court) {
			id := c.heldOn([3]int{55, 55, 0}, 1000, link, dead)
			c.correct("a c")
			c.list("c", "c/news/2")
			outage(c, courtHold+courtPatience/2)
			c.expectFinal(id, 0)
		},
		"and outvotes the correction": func(c *court) {
			id := c.heldOn([3]int{55, 55, 55}, 1000, link, dead, "b/news/9")
			c.correct("a")
			outage(c, courtHold+courtPatience/2)
			c.expectFinal(id, 1000)
		},
		"the feeds list corrections, whose readers differ": func(c *court) {
			id := c.heldOn([3]int{55, 55, 55}, 1000, dead, "b/news/9")
			c.correct("a b c")
			c.listCorrections("a b c")
			c.post("misread/2", january(14), closedHours(40))
			c.fault = func(v int, address string) (source.Page, bool) {
				return c.web["misread/2"], v < 2 && strings.HasSuffix(address, "news/2")
			}
			c.expectNoAnswer(id, certificate.Disagreement)
		},
		"the reports are withdrawn in place, and then go": func(c *court) {
			id := c.heldOn([3]int{55, 55, 0}, 1000, dead, "b/news/9")
			c.report("a b", "1", "We withdraw our report.")
			c.run(2 * time.Minute)
			c.strike("news/1", pageGone, forGood)
			c.roll("a b")
			c.expectFinal(id, 0)
		},
		"the kept count read corrections, which go before the link loads": func(c *court) {
			c.report("a b c d", "1", closedHours(55))
			c.coverByFeeds("a b c d")
			id := c.accepted(c.claim(), 1000)
			c.run(5 * time.Second)
			corrected := c.report("c d", "1", stayedOpen)
			c.appeal(certificate.Claimant, id, dead)
			c.run(time.Minute)
			for _, address := range corrected {
				delete(c.web, address)
			}
			c.list("c")
			c.list("d")
			c.post(dead, january(14), "Kessa has a new crane.")
			c.expectFinal(id, 0)
		},
		"nothing is new, and the site that tipped it is down": func(c *court) {
			id := c.heldOn([3]int{49, 47, 49}, 1000, dead)
			outage(c, forGood)
			c.expectFinal(id, 1000)
		},
		"nothing is new since a later count": func(c *court) {
			id := c.heldOn([3]int{31, 31, 55}, 0, link, dead)
			c.publish("a", "2", january(14), closedHours(55))
			c.run(courtHold / 2)
			outage(c, forGood)
			c.expectFinal(id, 1000)
		},
	})
}

func TestNoPayoutStandsWhileThoseWhoReadItsLinkWaitForAnotherSite(t *testing.T) {
	t.Parallel()
	for validators, readers := range map[int]int{4: 2, 10: 4, 40: 20} {
		t.Run(fmt.Sprint(validators), func(t *testing.T) {
			c := newCourt(t, validators)
			id := c.heldOn([3]int{55, 55, 0}, 1000, "a/news/2")
			c.correct("a")
			c.fault = func(v int, address string) (source.Page, bool) {
				return pageDown, address[0] == 'c' || address == "a/news/2" && v >= readers
			}
			if q := c.result(id); q.Cause != certificate.Fault {
				t.Errorf("it is %s", tellOf(q))
			}
		})
	}
}

func TestAHoldThatASitesOutageEndsNamesThatSite(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	id := c.heldOn([3]int{55, 55, 0}, 1000, "a/news/2")
	c.correct("a")
	c.strike("c/", pageDown, forGood)
	c.expectFault(id, longAddress("c/feed"))
}

// The payer gives a link that says nothing and comes late, and one that it has invented. A liar and one honest seat then misread a site, for a while.
func TestLiarsAndASlipInOneTryVoidNoHeldAnswer(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	id := c.heldOn([3]int{55, 55, 0}, 1000, "a/news/2", "b/news/9")
	c.publish("a", "2", january(14), "Kessa has a new crane.")
	c.post("misread/1", january(12), closedHours(31))
	until := c.now.Add(time.Minute)
	c.fault = func(v int, address string) (source.Page, bool) {
		return c.web["misread/1"], v < 2 && address == "b/news/1" && c.now.Before(until)
	}
	c.expectFinal(id, 1000)
}
