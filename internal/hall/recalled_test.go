package hall_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// claimClosure has three papers list a closure that began on some day of January, and claims it.
func (c *court) claimClosure(day, hours int, links ...string) record.QuestionID {
	for _, address := range c.publish("a b c", fmt.Sprint("day", day), january(day+3), closedSince(january(day), hours)) {
		c.list(address[:1], address)
	}
	return c.claimOn("p", fmt.Sprintf(`{"day": %q}`, january(day).Format(time.DateOnly)), links...)
}

// afterAnotherClosure claims a loss once two articles on another closure have given way to some page.
func afterAnotherClosure(other, hours int, instead source.Page, day int) func(*court) {
	return func(c *court) {
		c.coverByFeeds("a b c")
		c.result(c.claimClosure(other, hours))
		c.web[fmt.Sprint("a/news/day", other)], c.web[fmt.Sprint("b/news/day", other)] = instead, instead
		c.expectPrompt(c.claimClosure(day, 55), 1000)
	}
}

func TestALostArticleOfOtherDatesVoidsNoClaim(t *testing.T) {
	wall := source.Failed("", source.Paywall, "")
	inCourt(t, map[string]func(*court){
		"a report is behind a wall":        afterAnotherClosure(-40, 60, wall, 9),
		"it is down":                       afterAnotherClosure(-40, 60, pageDown, 9),
		"it leads to a front page":         afterAnotherClosure(-40, 60, source.Page{Outcome: source.Read, URL: longAddress("a/"), Text: "Welcome"}, 9),
		"a denial has gone":                afterAnotherClosure(-40, 5, pageGone, 9),
		"the earlier loss is claimed last": afterAnotherClosure(9, 5, wall, -40),
	})
}

func TestARememberedCorrectionIsNotTakenForSilence(t *testing.T) {
	replaced := func(by func(c *court, site string) source.Page) func(*court) {
		return func(c *court) {
			id, links := c.reportedClaim(), c.correct("a b c")
			c.appeal(certificate.Payer, id, links...)
			c.expectFinal(id, 0)
			for _, link := range links {
				c.web[link] = by(c, link[:1])
			}
			c.expectFault(c.claim(), "news/2")
			c.expectFault(c.claim(links...), "news/2")
		}
	}
	inCourt(t, map[string]func(*court){
		"it lacks the port's name": func(c *court) {
			id, links := c.reportedClaim(), c.correct("a b c")
			for _, link := range links {
				c.web[link] = source.Page{Outcome: source.Read, Headline: "For the record", Text: closedHours(31), Stated: c.web[link].Stated}
			}
			c.appeal(certificate.Payer, id, links...)
			c.expectFinal(id, 0)
			c.expectPrompt(c.claim(), 0)
		},
		"an apology stands in for it": replaced(func(*court, string) source.Page { return source.Page{Outcome: source.Read, Text: "Sorry"} }),
		"it leads to the first report": replaced(func(c *court, site string) source.Page {
			report := c.web[site+"/news/1"]
			report.URL = longAddress(site + "/news/1")
			return report
		}),
	})
}

func TestADatedApologyDoesNotUndoARememberedCorrection(t *testing.T) {
	known.Bug(t, "CURE1", "paid 1000")
	inCourt(t, map[string]func(*court){"it keeps the correction's date": func(c *court) {
		id, links := c.reportedClaim(), c.correct("a b c")
		c.appeal(certificate.Payer, id, links...)
		c.expectFinal(id, 0)
		for _, link := range links {
			c.web[link] = source.Page{Outcome: source.Read, Text: "Sorry", Stated: c.web[link].Stated}
		}
		c.expectFault(c.claim(), "news/2")
	}})
}

// crowdMemory makes claims that pay nothing, on more articles than a policy keeps.
func (c *court) crowdMemory() {
	for day := -50; day < -10; day += 10 {
		var links []string
		for alias := range 4 {
			links = append(links, c.publish("a b", fmt.Sprint("day", day, "-", alias), january(day+3), closedSince(january(day), 5))...)
		}
		c.expectFinal(c.claimClosure(day, 5, links...), 0)
	}
}

func TestUnpaidClaimsDoNotCrowdOutACorrectionThatWonAnAppeal(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	id := c.reportedClaim()
	c.appeal(certificate.Payer, id, c.correct("a b c")...)
	c.expectFinal(id, 0)
	c.crowdMemory()
	c.report("a b c", "1", closedHours(55))
	c.expectFinal(c.claim(), 0)
}

func TestUnpaidClaimsDoNotCrowdOutACorrectionThatAFirstHearingRead(t *testing.T) {
	known.Bug(t, "CURE3", "the corrected report was paid")
	c := newCourt(t, 4)
	c.report("a b c", "1", closedHours(55))
	c.coverByFeeds("a b c")
	c.expectFinal(c.claim(c.correct("a b c")...), 0)
	c.crowdMemory()
	c.report("a b c", "1", closedHours(55))
	if q := c.result(c.claim()); q.Paid != 0 {
		t.Errorf("the corrected report was paid %d", q.Paid)
	}
}

func TestALostArticleOnANearbyIncidentVoidsNoClaim(t *testing.T) {
	known.Bug(t, "CURE2", "it is undetermined (fault)")
	afterAnotherClosure(-1, 60, source.Failed("", source.Paywall, ""), 9)(newCourt(t, 4))
}
