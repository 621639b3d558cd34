package hall_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// heldClaim returns a payout that is held for the corrections of some sites, which are down.
func (c *court) heldClaim(sites string) record.QuestionID {
	id := c.reportedClaim()
	c.strike("news/2", pageDown, 10*courtHold)
	c.appeal(certificate.Payer, id, c.correct(sites)...)
	c.runUntil(func() bool { return c.hall.Record(id).Held() != nil })
	return id
}

func (c *court) expectNoAnswer(id record.QuestionID, cause certificate.Cause) {
	c.t.Helper()
	if q := c.result(id); q.Cause != cause || strings.Contains(q.Reason, "news/2") {
		c.t.Errorf("it is %s", tellOf(q))
	}
}

func TestAKeptCountStandsOnlyIfItsLinkIsStillDown(t *testing.T) {
	inCourt(t, map[string]func(*court){
		"the link's readers differ": func(c *court) {
			id := c.heldClaim("a b c")
			c.post("misread/2", january(14), closedHours(40))
			c.fault = func(v int, address string) (source.Page, bool) {
				return c.web["misread/2"], v < 2 && strings.HasSuffix(address, "news/2")
			}
			c.expectNoAnswer(id, certificate.Disagreement)
		},
		"half read it, and all lack the claimant's links": func(c *court) {
			id := c.heldClaim("a b c")
			c.appeal(certificate.Claimant, id, "a/news/9", "b/news/9", "c/news/9")
			c.run(time.Minute)
			c.fault = func(v int, address string) (source.Page, bool) {
				return pageDown, v < 2 && strings.HasSuffix(address, "news/2")
			}
			c.expectFault(id, longAddress("a/news/2"))
		},
		"the models go down": func(c *court) {
			id := c.heldClaim("a b c")
			c.run(courtHold - 5*time.Second)
			c.fault = nil
			c.stopModel(100 * courtHold)
			c.expectNoAnswer(id, certificate.Fault)
		},
		"other sites go down": func(c *court) {
			id := c.heldClaim("a b")
			c.fault = func(_ int, address string) (source.Page, bool) { return pageDown, address[0] != 'a' }
			if q := c.result(id); q.Cause != certificate.Fault || strings.Contains(q.Reason, longAddress("a/news/2")) {
				c.t.Errorf("it is %s", tellOf(q))
			}
		},
		"the sites are down at its end, for less than a patience": func(c *court) {
			id := c.reportedClaim()
			c.appeal(certificate.Payer, id, "a/news/9", "b/news/9")
			c.run(courtHold / 2)
			c.strike("/", pageDown, courtHold/2+courtPatience/2)
			c.expectFinal(id, 1000)
		},
		"the reports expire": func(c *court) {
			id := c.reportedClaim()
			c.appeal(certificate.Payer, id, "a/news/9", "b/news/9")
			c.run(courtHold / 2)
			c.strike("news/1", pageGone, 10*courtHold)
			c.roll("a b c")
			c.expectFinal(id, 1000)
		},
	})
}

func TestTheNextAppealHasTheTimeInWhichAHoldWasNotTried(t *testing.T) {
	t.Parallel()
	c := newLinkCase(t, 4, func(cfg *hall.Config) { cfg.AppealWindow = 2 * shortHold })
	c.all(without(contract.LinkDown, 53))
	c.appealWith(certificate.Payer, errata)
	c.run(10 * time.Second)
	c.order(record.Quarantine, "feeds")
	c.run(shortHold)
	c.order(record.Release, "feeds")
	c.appealWith(certificate.Claimant)
	c.run(shortHold / 2)
	c.all(reads(31))
	c.expect(0, certificate.Lost, certificate.Won)
}

func TestATryThatLacksSomeModelsUsesUpNoHold(t *testing.T) {
	t.Parallel()
	c := newLinkCase(t, 4)
	c.all(without(contract.LinkDown, 53))
	c.appealWith(certificate.Payer, errata)
	c.run(10 * time.Second)
	out := conduct{answer: "no-model"}
	c.divideAt(2, out, reads(53))
	c.conduct[0], c.conduct[1] = out, out
	c.run(shortHold - 20*time.Second)
	clear(c.conduct)
	c.all(without(contract.LinkDown, 53))
	c.run(holdPatience)
	c.all(reads(31))
	c.expect(0, certificate.Won)
}

func TestAnAbsentSeatDoesNotStallAClaimOnAnArticleThatOneHasSeen(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	c.report("a b", "1", closedHours(55))
	c.publish("a", "2", january(14), closedHours(55))
	before := maps.Clone(c.web)
	c.listCorrections("a")
	c.fault = func(v int, address string) (source.Page, bool) {
		page, was := before[address]
		return page, was && v != 1
	}
	c.coverByFeeds("a b")
	c.down[3], c.lag = true, map[int]time.Duration{3: time.Hour}
	q := c.expectFinal(c.claim(), 1000)
	if waited := q.Accepted.Clock - q.Asked.Clock; waited > time.Minute {
		t.Errorf("it waited for %v", waited)
	}
}
