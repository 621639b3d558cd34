package hall_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

func launchedOn(day int) string {
	return fmt.Sprintf(`{"happened": true, "when": %q}`, january(day).Format(time.RFC3339))
}

// openMarket makes one on the 1st to the 10th of January, whose deadline has passed.
func (c *court) openMarket() { c.openMarketOn("a b c") }

func (c *court) openMarketOn(sites string) {
	c.cover("p", exampleText("event_market"), `{"event": "A ship is launched at Kessa.", "words": ["Kessa"], "opens": "2027-01-01", "closes": "2027-01-10",
		"zone": "UTC", "pot": 1000, "articles": ["/news/*"], "feeds": `+addressList(sites, "feed")+`}`)
}

// acceptedYes has three papers report a launch on the 8th.
func (c *court) acceptedYes() record.QuestionID {
	c.report("a b c", "1", launchedOn(8))
	c.openMarket()
	return c.accepted(c.claim(), 1000)
}

func TestAMarketGoesByItsPeriod(t *testing.T) {
	inCourt(t, map[string]func(*court){
		"it happens again after the close": func(c *court) {
			c.report("a b c", "1", launchedOn(8))
			c.publish("a b c", "2", january(14), launchedOn(13))
			c.listCorrections("a b c")
			c.openMarket()
			c.expectFinal(c.claim(), 1000)
		},
		"it happened only before the opening": func(c *court) {
			c.report("a b c", "1", launchedOn(-20))
			c.openMarket()
			if q := c.expectFinal(c.claim(), 0); string(q.Outcome().Answer) != `{"happened":false}` {
				c.t.Error(tellOf(q))
			}
		},
		"the loser appeals with a later launch": func(c *court) {
			id := c.acceptedYes()
			links := c.publish("a b c", "2", january(14), launchedOn(13))
			c.listCorrections("a b c")
			c.appeal(certificate.Payer, id, links...)
			c.expectFinal(id, 1000)
		},
		"and the first reports have gone by then": func(c *court) {
			id := c.acceptedYes()
			links := c.report("a b c", "2", launchedOn(12))
			for _, site := range []string{"a", "b", "c"} {
				c.post(site+"/news/1", january(12), "This story has expired.")
			}
			c.appeal(certificate.Payer, id, links...)
			c.expectFinal(id, 1000)
		},
		"and the later ones were there from the start": func(c *court) {
			c.publish("a b c", "1", january(9), launchedOn(8))
			c.publish("a b c", "2", january(14), launchedOn(13))
			c.listCorrections("a b c")
			c.openMarket()
			id := c.accepted(c.claim(), 1000)
			c.publish("a b c", "1", january(9), "This story has expired.")
			c.appeal(certificate.Payer, id)
			c.expectFinal(id, 1000)
		},
		"the loser appeals with a vague later launch": func(c *court) {
			c.publish("a b c", "1", january(3), launchedOn(2))
			for _, site := range []string{"a", "b", "c"} {
				c.list(site, site+"/news/1")
			}
			c.openMarket()
			id := c.accepted(c.claim(), 1000)
			c.publish("a b c", "1", january(3), "This story has expired.")
			c.appeal(certificate.Payer, id, c.report("a b c", "2", `{"happened": true, "when": "week of 2027-01-11", "vague": true}`)...)
			c.expectFinal(id, 1000)
		},
		"or with one that was called off": func(c *court) {
			id := c.acceptedYes()
			links := c.report("a b c", "2", `{"happened": false}`)
			c.publish("a b c", "1", january(12), "This story has expired.")
			c.appeal(certificate.Payer, id, links...)
			if q := c.result(id); string(q.Outcome().Answer) == `{"happened":false}` {
				c.t.Error(tellOf(q))
			}
		},
		"the reports are redated in place, to after the close": func(c *court) {
			id := c.acceptedYes()
			c.report("a b c", "1", launchedOn(12))
			c.appeal(certificate.Payer, id)
			c.expectFinal(id, 0)
			if q := c.expectFinal(c.claim(), 0); string(q.Outcome().Answer) != `{"happened":false}` {
				c.t.Error("asked again, it is", tellOf(q))
			}
		},
	})
}

func TestSitesThatDateALaunchOnBothSidesOfAnEdgeDisagree(t *testing.T) {
	const sites = "a b c d e"
	for edge, when := range map[string]struct{ inside, outside string }{
		"opening": {"2027-01-01T00:30:00Z", "2026-12-31T23:30:00Z"},
		"close":   {"2027-01-10T23:40:00Z", "2027-01-11T00:40:00Z"},
	} {
		inside, outside := `{"happened": true, "when": "`+when.inside+`"}`, `{"happened": true, "when": "`+when.outside+`"}`
		open := func(c *court, sitesInside string) {
			for site := range strings.FieldsSeq(sites) {
				c.list(site)
			}
			c.report(sitesInside, "1", inside)
			c.openMarketOn(sites)
		}
		expectOpen := func(c *court, id record.QuestionID) {
			c.t.Helper()
			q := c.result(id)
			if o := q.Outcome(); q.Paid != 0 || o != nil && !strings.Contains(string(o.Answer), "inconclusive") && o.Ruling.Decides() {
				c.t.Error("it closed:", tellOf(q))
			}
		}
		t.Run(edge, func(t *testing.T) {
			inCourt(t, map[string]func(*court){
				"most date it outside, until two correct that": func(c *court) {
					open(c, "a b")
					c.report("c d e", "1", outside)
					expectOpen(c, c.claim())
					c.report("c d", "1", inside)
					c.expectFinal(c.claim(), 1000)
				},
				"the loser appeals with most of the sites": func(c *court) {
					open(c, "a b")
					id := c.accepted(c.claim(), 1000)
					c.appeal(certificate.Payer, id, c.publish("c d e", "1", january(12), outside)...)
					expectOpen(c, id)
					expectOpen(c, c.claim())
				},
				"the loser appeals with one site": func(c *court) {
					open(c, "a b")
					id := c.accepted(c.claim(), 1000)
					c.appeal(certificate.Payer, id, c.publish("c", "1", january(12), outside)...)
					c.expectFinal(id, 1000)
				},
				"the loser appeals with a minority that was heard before": func(c *court) {
					open(c, "c d e")
					links := c.report("a b", "1", outside)
					id := c.accepted(c.claim(), 1000)
					c.appeal(certificate.Payer, id, links...)
					c.expectFinal(id, 1000)
				},
				"the loser appeals with a dispute over another launch": func(c *court) {
					open(c, "")
					c.report("a b", "1", launchedOn(5))
					id := c.accepted(c.claim(), 1000)
					c.post("a/news/1", january(12), "This story has expired.")
					c.post("b/news/1", january(12), "This story has expired.")
					c.appeal(certificate.Payer, id, append(c.report("a b", "2", inside), c.report("c d e", "2", outside)...)...)
					c.expectFinal(id, 1000)
				},
				"a minority appeals against the deadline's answer": func(c *court) {
					open(c, "")
					c.report("c d e", "1", outside)
					id := c.accepted(c.claim(), 0)
					c.appeal(certificate.Claimant, id, c.report("a b", "1", inside)...)
					if q := c.result(id); q.Paid != 0 {
						c.t.Error(tellOf(q))
					}
					expectOpen(c, c.claim())
				},
			})
		})
	}
}
