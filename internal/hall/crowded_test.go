package hall_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
)

// coverForAskers makes the policy open, on which the claimant may ask too.
func (c *court) coverForAskers() {
	c.coverByFeeds("a b c")
	c.mustTake(record.Request{Kind: record.Create, App: "payer", Subject: "port_reports", Body: fmt.Appendf(nil,
		`[{"id": "open", "askers": ["claimant"], "appellants": ["claimant"], "cover": {"from": "2026-06-01T00:00:00Z"},
		"params": {"port": "Kessa", "payout": 1000, "articles": ["/news/*"], "feeds": %s}}]`, addressList("a b c", "feed"))})
}

func (c *court) askAs(app string, day int, links ...string) record.QuestionID {
	args := fmt.Appendf(nil, `{"day": %q}`, january(day).Format(time.DateOnly))
	return c.send(record.Request{Kind: record.Ask, App: app, Subject: "open", Body: args}, links)
}

// overfill has an application ask about some days in turn, with more reports of short closures than a policy can remember.
func (c *court) overfill(app string, days ...int) {
	for n := range 18 {
		var links []string
		day := days[n%len(days)]
		for alias := range 3 {
			links = append(links, c.publish("a b", fmt.Sprint("open", n, "-", alias), january(day+1).Add(time.Duration(n)*time.Hour), closedSince(january(day), 5))...)
		}
		c.result(c.askAs(app, day, links...))
	}
}

// afterOverfilling has the claimant claim a true loss, of 40 days before, which one side appeals.
func afterOverfilling(app string, appellant certificate.Side, days ...int) func(*court) {
	return func(c *court) {
		for _, address := range c.publish("a b c", "1", january(-22), closedSince(january(-25), 55)) {
			c.list(address[:1], address)
		}
		c.coverForAskers()
		c.overfill(app, days...)
		id := c.accepted(c.askAs("claimant", -25), 1000)
		c.appeal(appellant, id)
		c.expectPrompt(id, 1000)
	}
}

func TestAFullMemoryVoidsNoTrueClaim(t *testing.T) {
	stories := map[string]func(*court){}
	for _, side := range []certificate.Side{certificate.Payer, certificate.Claimant} {
		stories[fmt.Sprintf("the payer fills it, and the %v appeals", side)] = afterOverfilling("payer", side, -55, 5)
		stories[fmt.Sprintf("earlier claims fill it, and the %v appeals", side)] = afterOverfilling("claimant", side, -55)
	}
	inCourt(t, stories)
}

func TestAClaimantCannotCrowdOutACorrectionThatTheOwnerBrought(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	c.report("a b c", "1", closedHours(55))
	c.coverForAskers()
	c.expectFinal(c.askAs("payer", 9, c.correct("a b c")...), 0)
	c.overfill("claimant", -55)
	c.expectFinal(c.askAs("claimant", 9), 0)
}

func TestWhatAnAskerCrowdsOutVoidsNoLossOfOtherDates(t *testing.T) {
	t.Parallel()
	afterOverfilling("claimant", certificate.Payer, -55, 5)(newCourt(t, 4))
}

// Sixty short closures, thirty days apart, are each claimed with their corrections. Long ones between them are claimed last, and so is the first, once its corrections are unlisted.
func TestAnOldPolicyForgetsNoCorrectionAndOpposesNoOtherLoss(t *testing.T) {
	t.Parallel()
	const closures, apart = 60, 30
	c, day := newCourt(t, 4), func(n int) int { return (n - closures) * apart }
	c.mustTake(record.Request{Kind: record.Publish, App: "payer", Body: []byte(exampleText("port_reports"))})
	c.mustTake(record.Request{Kind: record.Create, App: "payer", Subject: "port_reports", Body: fmt.Appendf(nil,
		`[{"id": "p", "params": {"port": "Kessa", "payout": 1000, "articles": ["/news/*"], "feeds": %s}, "cover": {"from": "2020-01-01T00:00:00Z"}}]`, addressList("a b c", "feed"))})
	for n := range closures {
		links := c.publish("a b c", fmt.Sprint("fix", n), january(day(n)+4), closedSince(january(day(n)), 5))
		c.expectFinal(c.claimClosure(day(n), 55, links...), 0)
	}
	for _, n := range []int{0, 7, 20} {
		c.expectPrompt(c.claimClosure(day(n), 55), 0)
		c.expectPrompt(c.claimClosure(day(n)+apart/2, 55), 1000)
	}
}

// flood has the claimant ask about one day on so many reports of a short closure.
func (c *court) flood(day, articles int) {
	for n := range articles / 6 {
		var links []string
		for alias := range 3 {
			links = append(links, c.publish("a b", fmt.Sprint("flood", n, "-", alias), january(day+1).Add(time.Duration(n)*time.Minute), closedSince(january(day), 5))...)
		}
		c.result(c.askAs("claimant", day, links...))
	}
}

func TestACorrectionThatIsCrowdedOutIsNotPaidOver(t *testing.T) {
	crowded := func(day, articles, claimed int) func(*court) {
		return func(c *court) {
			c.report("a b c", "1", closedHours(55))
			c.coverForAskers()
			c.expectFinal(c.askAs("claimant", 9, c.correct("a b c")...), 0)
			c.flood(day, articles)
			c.expectUnpaid(c.askAs("claimant", claimed))
		}
	}
	inCourt(t, map[string]func(*court){
		"by other dates":                     crowded(-30, 240, 9),
		"and the claimant names another day": crowded(-30, 240, 12),
	})
}

func TestAFloodOfArticlesOnItsOwnDatesVoidsNoClaim(t *testing.T) {
	known.Bug(t, "HOLD1", "more articles than it can remember")
	c := newCourt(t, 4)
	c.coverForAskers()
	c.list("c")
	c.report("a b", "1", "")
	c.flood(8, 240)
	c.report("a b c", "1", closedHours(55))
	c.expectFinal(c.askAs("claimant", 9), 1000)
}
