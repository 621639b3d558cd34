package hall_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// listOtherNews has three papers list, after their reports, an article that says nothing but for some lines beside it.
func (c *court) listOtherNews(beside ...string) {
	for _, address := range c.publish("a b c", "2", january(14), "") {
		page := c.web[address]
		for _, text := range beside {
			page.RestLines = append(page.RestLines, source.Line{Text: "Kessa " + text})
		}
		c.web[address] = page
		c.list(address[:1], address, address[:1]+"/news/1")
	}
}

func TestLinesThatLeaveAnUnrelatedArticleVoidNoClaim(t *testing.T) {
	teased := func(c *court, hours int, beside string) {
		c.report("a b c", "1", closedHours(hours))
		c.listOtherNews(beside)
		c.coverByFeeds("a b c")
	}
	raised := func(c *court) {
		teased(c, 31, closedHours(31))
		c.expectFinal(c.claim(), 0)
		c.report("a b c", "1", closedHours(55))
	}
	inCourt(t, map[string]func(*court){
		"a teaser goes, and the report is raised": func(c *court) {
			raised(c)
			c.listOtherNews()
			c.expectPrompt(c.claim(), 1000)
		},
		"its article goes with it": func(c *court) {
			raised(c)
			c.strike("news/2", pageGone, forGood)
			c.expectFinal(c.claim(), 1000)
		},
		"a teaser goes before the claimant's side appeals": func(c *court) {
			teased(c, 55, closedHours(55))
			id := c.accepted(c.claim(), 1000)
			c.listOtherNews()
			c.appeal(certificate.Claimant, id)
			c.expectPrompt(id, 1000)
		},
		"a comment that objected goes": func(c *court) {
			teased(c, 55, stayedOpen)
			if q := c.result(c.claim()); q.Paid != 0 {
				c.t.Fatalf("the comment was not read: %s", tellOf(q))
			}
			c.listOtherNews()
			c.expectPrompt(c.claim(), 1000)
		},
	})
}

func TestAnArticleThatWasOnlyAwaitedIsNoCorrection(t *testing.T) {
	won := func(then func(*court)) func(*court) {
		return func(c *court) {
			c.report("a b c", "1", closedHours(31))
			c.coverByFeeds("a b c")
			id := c.accepted(c.claim(), 0)
			c.report("a b c", "1", closedHours(55))
			c.listOtherNews()
			c.strike("news/2", pageDown, 30*time.Second)
			c.appeal(certificate.Claimant, id)
			c.runUntil(func() bool { return c.hall.Record(id).Overturns() > 0 })
			then(c)
			c.appeal(certificate.Payer, id)
			c.expectFinal(id, 1000)
		}
	}
	remove := func(c *court) {
		c.report("a b c", "1", closedHours(55))
		c.strike("news/2", pageGone, forGood)
	}
	down := func(c *court) {
		c.report("a b c", "1", closedHours(55))
		c.listOtherNews()
		c.coverByFeeds("a b c")
		c.strike("news/2", pageDown, forGood)
	}
	inCourt(t, map[string]func(*court){
		"it loads, and the payer appeals":      won(func(*court) {}),
		"it is removed, and the payer appeals": won(remove),
		"it is removed during a first hearing": func(c *court) {
			down(c)
			id := c.claim()
			c.run(20 * time.Second)
			remove(c)
			c.expectFinal(id, 1000)
		},
		"it is removed after it has failed a claim": func(c *court) {
			down(c)
			c.expectFault(c.claim(), "news/2")
			remove(c)
			c.expectFinal(c.claim(), 1000)
		},
		"but one that comes back within the patience is read": func(c *court) {
			down(c)
			id := c.claim()
			c.run(20 * time.Second)
			remove(c)
			c.correct("a b c")
			c.strike("news/2", pageGone, courtPatience/2)
			c.expectFinal(id, 0)
		},
	})
}

func TestACorrectionThatUpheldANoIsNotForgotten(t *testing.T) {
	becomes := func(page source.Page) func(*court) {
		return func(c *court) {
			c.report("a b c", "1", closedHours(31))
			c.coverByFeeds("a b c")
			id := c.accepted(c.claim(), 0)
			c.publish("a b c", "mistaken", january(13), closedHours(55))
			for site := range strings.FieldsSeq("a b c") {
				c.list(site, site+"/news/mistaken")
			}
			c.appeal(certificate.Claimant, id, c.correct("a b c")...)
			c.expectFinal(id, 0)
			c.strike("news/2", page, forGood)
			c.expectFault(c.claim(), "news/2")
		}
	}
	inCourt(t, map[string]func(*court){"it goes": becomes(pageGone), "an apology stands in for it": becomes(apology("Kessa: removed", january(14)))})
}
