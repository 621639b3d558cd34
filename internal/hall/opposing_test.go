package hall_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

func TestACorrectionThatRedatesItsIncidentIsNotForgotten(t *testing.T) {
	stories := map[string]func(*court){}
	for way, days := range map[string][2]int{"later": {3, 12}, "earlier": {10, 2}} {
		correct := func(c *court) {
			c.coverByFeeds("a b c")
			c.expectFinal(c.claim(c.publish("a b c", "2", january(14), closedSince(january(days[1]), 31))...), 0)
		}
		lose := func(c *court, instead source.Page, lasts time.Duration) {
			c.report("a b c", "1", closedSince(january(days[0]), 55))
			correct(c)
			c.strike("news/2", instead, lasts)
		}
		stories[way+", and it is missing for 45 s"] = func(c *court) {
			lose(c, pageGone, 45*time.Second)
			c.expectFinal(c.claim(), 0)
		}
		for fate, page := range map[string]source.Page{"gone": pageGone, "down": pageDown, "an apology": apology("Sorry", january(14))} {
			stories[way+", and it is "+fate] = func(c *court) {
				lose(c, page, forGood)
				c.expectFault(c.claim(), "news/2")
			}
		}
		stories[way+", and only the second claim links the report"] = func(c *court) {
			c.report("a b c", "1", "")
			correct(c)
			c.strike("news/2", pageGone, 45*time.Second)
			c.expectFinal(c.claim(c.publish("a b c", "3", january(13), closedSince(january(days[0]), 55))...), 0)
		}
	}
	inCourt(t, stories)
}

// coverPaying makes the policy p, which pays by the hour, and does not go by incidents.
func (c *court) coverPaying(pays string, edits ...string) {
	edits = append(edits, "incident: {began: began, within: 7d}", "pays: "+pays, "? params.payout", "? int(answer.hours)")
	c.coverByFeedsAs(strings.NewReplacer(edits...).Replace(exampleText("port_reports")), "a b c", `["/news/*"]`)
}

func TestNoPayoutRisesBecauseItsArticleHasGone(t *testing.T) {
	lessened := func(pays string) func(*court) {
		return func(c *court) {
			c.report("a b c", "1", closedHours(90))
			c.coverPaying(pays)
			id := c.accepted(c.claim(c.publish("a b c", "2", january(14), closedHours(50))...), 50)
			c.strike("news/2", pageGone, forGood)
			c.appeal(certificate.Claimant, id)
			c.expectFault(id, "news/2")
			c.expectFault(c.claim(), "news/2")
		}
	}
	inCourt(t, map[string]func(*court){
		"the policy pays once":       lessened("once"),
		"the policy pays every time": lessened("every_time"),
		"the article upheld it": func(c *court) {
			c.report("a b c", "1", closedHours(50))
			c.coverByTheHour()
			id := c.accepted(c.claim(), 50)
			c.report("a b c", "1", closedHours(90))
			c.appeal(certificate.Payer, id, c.publish("a b c", "2", january(14), closedHours(50))...)
			c.expectFinal(id, 50)
			c.strike("news/2", pageGone, forGood)
			c.expectFault(c.claim(), "news/2")
		},
	})
}

func TestAnAppealThatLapsesTurnsNoReportAgainstItsClaim(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	c.list("c")
	c.report("a b", "1", closedHours(55))
	c.coverPaying("every_time")
	id := c.accepted(c.claim(), 55)
	c.strike("b/", pageDown, forGood)
	c.appeal(certificate.Payer, id)
	c.expectFault(id, "b.example")
	c.strike("a/news/1", pageGone, forGood)
	c.report("a", "2", closedHours(55))
	c.expectFinal(c.claimOn("p", `{"day": "2027-01-09"}`), 55)
}

func TestADenialOnOneSubjectVoidsNoClaimOnAnother(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	c.report("a b c", "1", closedHours(55))
	c.coverPaying("every_time", "params.port", "args.port", "\nargs:\n", "\nargs:\n  port: slug\n")
	links := c.publish("a b c", "2", january(14), stayedOpen)
	for _, link := range links {
		c.web[link] = apology("Varo\n"+stayedOpen, january(14))
	}
	c.expectFinal(c.claimOn("p", `{"port": "varo"}`, links...), 0)
	c.strike("news/2", apology("Varo", january(14)), forGood) // The court's model heeds no prompt.
	c.expectPrompt(c.claimOn("p", `{"port": "kessa"}`), 55)
}
