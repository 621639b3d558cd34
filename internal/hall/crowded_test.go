package hall_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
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
