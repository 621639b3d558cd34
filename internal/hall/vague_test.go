package hall_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/rules/payout"
)

// closedIn is a report that gives only a period, or no date if that is "".
func closedIn(period string, hours int) string {
	if period == "" {
		return fmt.Sprintf(`{"closed": true, "hours": %d, "vague": true}`, hours)
	}
	return fmt.Sprintf(`{"closed": true, "began": %q, "hours": %d, "vague": true}`, period, hours)
}

// vagueReply is what a runner makes of such a report.
func vagueReply(call *judge.Call, said string) judge.Reply {
	var fields map[string]json.RawMessage
	must(0, json.Unmarshal([]byte(said), &fields))
	delete(fields, "vague")
	dates := call.Template.ReadDates(call.Zone, call.Page.Text, call.Page.Changed, fields)
	reply := judge.Reply{Answer: contract.NothingReported, Partial: string(must(json.Marshal(fields))), Passage: said}
	maps.Copy(fields, dates.Vague)
	reply.Vague = must(call.Template.ParseAnswer(must(json.Marshal(fields))))
	return reply
}

// follow has some sites drop all that they have published, and list one later article in its place.
func (c *court) follow(sites, says string) {
	clear(c.web)
	c.list("c")
	for _, address := range c.publish(sites, "later", january(14), says) {
		c.list(address[:1], address)
	}
}

func vagueCourt(t *testing.T, says string) *court {
	t.Parallel()
	c := newCourt(t, 7)
	c.coverByFeeds("a b c")
	c.report("a b", "1", says)
	c.list("c")
	return c
}

func (c *court) expectUnresolved(id record.QuestionID) {
	c.t.Helper()
	if q := c.result(id); q.Paid > 0 || q.Status == certificate.Final && q.Outcome().Ruling.High == 0 && q.Outcome().Reported {
		c.t.Fatalf("it is %s; want it neither paid nor denied", tellOf(q))
	}
}

func TestAnUndatedClaimIsPaidOnceTheSitesGiveADate(t *testing.T) {
	c := vagueCourt(t, closedIn("", 53))
	c.expectUnresolved(c.claim())
	for _, address := range c.publish("a b", "2", january(14), closedHours(53)) {
		c.list(address[:1], address, address[:1]+"/news/1")
	}
	c.expectPrompt(c.claim(), 1000)
}

func TestAnAppealDoesNotPayAnUndatedClaim(t *testing.T) {
	c := vagueCourt(t, closedIn("", 53))
	id := c.accepted(c.claim(), 0)
	c.appeal(certificate.Claimant, id)
	c.expectUnresolved(id)
}

func TestAPaymentByTheMonthOutlastsAnAppeal(t *testing.T) {
	c := vagueCourt(t, closedIn("2027-01", 53))
	id := c.accepted(c.claim(), 1000)
	c.appeal(certificate.Payer, id)
	if q := c.result(id); q.Outcome().Ruling.Award != 1000 || !q.Rounds[len(q.Rounds)-1].Count.Upholds {
		t.Errorf("it is %s", tellOf(q))
	}
}

func TestUndatedFollowUpsOverturnNoPayment(t *testing.T) {
	c := vagueCourt(t, closedHours(53))
	id := c.accepted(c.claim(), 1000)
	c.follow("a b", closedIn("", 53))
	c.appeal(certificate.Payer, id)
	if q := c.expectFinal(id, 1000); q.Outcome().Began.Vague() {
		t.Errorf("it has lost its date: %s", tellOf(q))
	}
}

func TestUndatedCorrectionsStopAPaymentAndDenyNothing(t *testing.T) {
	c := vagueCourt(t, closedHours(53))
	id := c.accepted(c.claim(), 1000)
	c.follow("a b", closedIn("", 31))
	c.appeal(certificate.Payer, id)
	c.expectUnresolved(id)
}

// The corrections are no longer listed when the claim is made again, or reviewed as a twin.
func TestAPolicyRemembersAnUndatedCorrection(t *testing.T) {
	c := vagueCourt(t, closedHours(53))
	first := c.accepted(c.claim(), 1000)
	twin := c.accepted(c.claim(), 1000)
	c.appeal(certificate.Payer, first, c.publish("a b", "2", january(14), closedIn("", 31))...)
	c.expectUnresolved(first)
	c.expectUnresolved(twin)
	c.expectUnresolved(c.claim())
}

// The closure of the 2nd has been paid. Site b still tells of it, by its month. The next one was short, as c says, and a exaggerates it.
func TestAVagueSiteAndAFalseOneGetNoLossPaidTwice(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 7)
	c.coverByPages("a b c", "")
	first := closedSince(january(2), 53)
	c.board(first, first, first)
	c.expectFinal(c.claim(), 1000)
	c.board(closedHours(53), closedIn("2027-01", 53), closedHours(31))
	later := c.now.Add(time.Minute)
	c.runUntil(func() bool { return c.now.After(later) })
	if q := c.expectFinal(c.claim(), 0); q.Note != payout.InDoubt {
		t.Errorf("it is %s", tellOf(q))
	}
}

func TestALinkFromLastYearVoidsNoPaymentByTheWeek(t *testing.T) {
	t.Parallel()
	for _, says := range []string{closedIn("", 3), stayedOpen, "We withdraw"} {
		t.Run(says, func(t *testing.T) {
			c := vagueCourt(t, closedIn("week of 2027-01-04", 53))
			id := c.accepted(c.claim(), 1000)
			c.appeal(certificate.Payer, id, c.publish("a b", "old", january(-400), says)...)
			c.expectFinal(id, 1000)
		})
	}
}
