package hall_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

func (c *court) expectReviews(id record.QuestionID, paid int64, reviews int) {
	c.t.Helper()
	if q := c.expectFinal(id, paid); q.Reviews() != reviews {
		c.t.Errorf("it had %d reviews; want %d", q.Reviews(), reviews)
	}
}

func (c *court) overturn(id record.QuestionID, links ...string) {
	before := c.hall.Record(id).Overturns()
	c.appeal(certificate.Payer, id, links...)
	c.runUntil(func() bool { return c.hall.Record(id).Overturns() > before })
}

func (c *court) coverByTheHour() {
	c.coverByFeedsAs(strings.Replace(exampleText("port_reports"), "? params.payout", "? int(answer.hours)", 1), "a b c", `["/news/*"]`)
}

func TestATwinThatWasAcceptedBeforeAnOverturnIsNotPaid(t *testing.T) {
	inCourt(t, map[string]func(*court){
		"it is behind": func(c *court) {
			id, twin := c.reportedClaim(), c.accepted(c.claim(), 1000)
			c.overturn(id, c.correct("a b c")...)
			c.expectReviews(twin, 0, 1)
			c.expectReviews(id, 0, 0)
		},
		"it is ahead": func(c *court) {
			twin := c.reportedClaim()
			c.overturn(c.accepted(c.claim(), 1000), c.correct("a b c")...)
			c.expectReviews(twin, 0, 1)
		},
		"it names another day": func(c *court) {
			id, twin := c.reportedClaim(), c.accepted(c.claimOn("p", `{"day": "2027-01-10"}`), 1000)
			c.overturn(id, c.correct("a b c")...)
			c.expectReviews(twin, 0, 1)
		},
		"there are many, and they share one window": func(c *court) {
			c.alone = false
			c.report("a b c", "1", closedHours(55))
			c.coverByFeedsAs(exampleText("port_reports")+"appeal_window: 1m\n", "a b c", `["/news/*"]`)
			var ids []record.QuestionID
			for range 40 {
				ids = append(ids, c.claim())
			}
			c.accepted(ids[39], 1000)
			c.overturn(ids[0], c.correct("a b c")...)
			for _, twin := range ids[1:] {
				c.expectReviews(twin, 0, 1)
			}
			if took := c.result(ids[39]).Ended.Clock - c.result(ids[0]).Ended.Clock; took >= time.Minute {
				c.t.Errorf("the last ended %v after the first", took)
			}
		},
		"its pages are named, and corrected in place": func(c *court) {
			c.board(closedHours(55), closedHours(55), closedHours(55))
			c.coverByPages("a b c", "")
			id, twin := c.accepted(c.claim(), 1000), c.accepted(c.claim(), 1000)
			c.board(closedHours(31), closedHours(31), closedHours(31))
			c.overturn(id)
			c.expectReviews(twin, 0, 1)
		},
		"its claimant keeps it under appeal meanwhile": func(c *court) {
			id, twin := c.reportedClaim(), c.accepted(c.claim(), 1000)
			c.strike("news/3", pageDown, 15*time.Second)
			c.appeal(certificate.Claimant, twin, c.publish("a b c", "3", january(12), closedHours(55))...)
			c.overturn(id, c.correct("a b c")...)
			c.expectReviews(twin, 0, 1)
		},
		"the correction moves the closure, which is still owed once": func(c *court) {
			c.report("a b c", "1", closedSince(january(10), 55))
			c.coverByFeeds("a b c")
			id, twin := c.accepted(c.claim(), 1000), c.accepted(c.claim(), 1000)
			c.overturn(id, c.publish("a b c", "2", january(14), closedSince(january(9), 55))...)
			c.expectReviews(id, 1000, 0)
			c.expectReviews(twin, 0, 1)
		},
		"the figure is corrected again and again": func(c *court) {
			c.report("a b c", "1", closedHours(90))
			c.coverByTheHour()
			id, twin := c.accepted(c.claim(), 90), c.accepted(c.claim(), 90)
			c.overturn(id, c.publish("a b c", "2", january(13), closedHours(70))...)
			c.runUntil(func() bool { return c.hall.Record(twin).Overturns() > 0 })
			c.overturn(id, c.publish("a b c", "3", january(14), closedHours(50))...)
			c.expectReviews(id, 50, 0)
			c.expectReviews(twin, 0, 2)
		},
		"the report was corrected in place, and is then taken down": func(c *court) {
			id, twin := c.reportedClaim(), c.accepted(c.claim(), 1000)
			c.report("a b c", "1", closedHours(31))
			c.overturn(id)
			c.roll("a b c")
			c.strike("news/1", pageGone, forGood)
			c.expectFault(twin, "news/1")
		},
	})
}

func TestAReviewTakesNothingThatIsOwed(t *testing.T) {
	inCourt(t, map[string]func(*court){
		"a claim on another closure has none": func(c *court) {
			c.coverByFeeds("a b c")
			other, id := c.accepted(c.claimClosure(-40, 55), 1000), c.accepted(c.claimClosure(9, 55), 1000)
			c.overturn(id, c.correct("a b c")...)
			c.expectReviews(other, 1000, 0)
		},
		"the correction was a passing slip": func(c *court) {
			c.board(closedHours(55), closedHours(55), closedHours(55))
			c.coverByPages("a b c", "")
			id, twin := c.accepted(c.claim(), 1000), c.accepted(c.claim(), 1000)
			c.board(closedHours(31), closedHours(31), closedHours(31))
			c.overturn(id)
			c.board(closedHours(55), closedHours(55), closedHours(55))
			c.expectReviews(twin, 1000, 1)
		},
		"each side keeps its appeals": func(c *court) {
			id, twin := c.reportedClaim(), c.accepted(c.claim(), 1000)
			c.overturn(id, c.correct("a b c")...)
			for range 2 {
				c.appeal(certificate.Payer, twin)
				c.runUntil(func() bool { return !c.hall.Record(twin).Disputed() })
			}
			c.appeal(certificate.Claimant, twin, c.publish("a b c", "3", january(15), closedHours(60))...)
			c.expectReviews(twin, 1000, 1)
		},
	})
}

// claimTwiceOnABoard returns two accepted claims on named pages, which are then corrected.
func (c *court) claimTwiceOnABoard() (id, twin record.QuestionID) {
	c.board(closedHours(55), closedHours(55), closedHours(55))
	c.coverByPages("a b c", "")
	id, twin = c.accepted(c.claim(), 1000), c.accepted(c.claim(), 1000)
	c.board(closedHours(31), closedHours(31), closedHours(31))
	return id, twin
}

func TestSilenceUpholdsNoReportThatATwinsAppealHasRefuted(t *testing.T) {
	leaving := func(paid int64, says ...string) func(*court) {
		return func(c *court) {
			id, twin := c.claimTwiceOnABoard()
			c.overturn(id)
			c.board(says...)
			c.expectReviews(twin, paid, 1)
		}
	}
	const quiet = "There is no news."
	inCourt(t, map[string]func(*court){
		"every site is silent":      leaving(0, quiet, quiet, quiet),
		"one lags":                  leaving(0, closedHours(55), quiet, quiet),
		"a quorum reports it again": leaving(1000, closedHours(55), closedHours(55), quiet),
		"its claimant's appeals are heard first": func(c *court) {
			c.alone = false
			c.board(closedHours(55), closedHours(55), closedHours(55))
			c.coverByPages("a b c", "")
			id := c.accepted(c.claim(), 1000)
			c.claimNothing(300) // more than are looked at in one block
			twin := c.accepted(c.claim(), 1000)
			c.board(closedHours(31), closedHours(31), closedHours(31))
			c.overturn(id)
			c.board(quiet, quiet, quiet)
			c.appeal(certificate.Claimant, twin)
			c.expectReviews(twin, 0, 1)
			if c.result(twin).Appeals[0].IsReview() {
				c.t.Error("the review came first")
			}
		},
	})
}

func TestAnAppealThatLapsesCallsForReviewsIfItReadACorrection(t *testing.T) {
	readBy := func(readers int, paid int64, reviews int) func(*court) {
		return func(c *court) {
			id, twin := c.claimTwiceOnABoard()
			c.fault = func(v int, _ string) (source.Page, bool) { return pageDown, v >= readers }
			c.appeal(certificate.Payer, id)
			c.expectFault(id, "")
			c.fault = nil
			c.expectReviews(twin, paid, reviews)
		}
	}
	inCourt(t, map[string]func(*court){"two of four did": readBy(2, 0, 1), "one did, who may be lying": readBy(1, 1000, 0)})
}
