package hall_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

func namelessShock(magnitude float64, after time.Duration) []any {
	return []any{quake(magnitude, january(5).Add(after), 139, "reviewed")}
}

// A shock is claimed, redated by three hours, and claimed again. The payer wins against that claim, and the feed rolls at once.
func TestSilenceUpholdsNoTwinWhoseReportFellUnderAnotherDate(t *testing.T) {
	const redated, sameArgs, otherArgs = 3 * time.Hour, "{}", `{"day": "2027-01-05"}`
	story := func(first, second []any, args string, corrected []any) func(*court) {
		return func(c *court) {
			c.listShocks("a", first)
			c.coverInTiers()
			twin := c.accepted(c.claim(), 1000)
			c.listShocks("a", second)
			id := c.accepted(c.claimOn("p", args), 1000)
			c.listShocks("a", corrected)
			c.overturn(id)
			c.listShocks("a", withIDs(quake(3, january(9), 139, "deleted"), "after"))
			c.expectReviews(twin, 0, 1)
		}
	}
	named, nameless := namedShock, namelessShock
	inCourt(t, map[string]func(*court){
		"the correction restores the date":     story(named(7.1, 0, "main"), named(7.1, redated, "main"), sameArgs, named(5, 0, "main")),
		"it keeps the new one":                 story(named(7.1, 0, "main"), named(7.1, redated, "main"), otherArgs, named(5, redated, "main")),
		"it gives a third":                     story(named(7.1, 0, "main"), named(7.1, redated, "main"), otherArgs, named(5, 2*redated, "main")),
		"it joins two records":                 story(named(7.1, 0, "main"), named(7.1, redated, "other"), otherArgs, named(5, redated, "other", "main")),
		"with no ids, it restores the date":    story(nameless(7.1, 0), nameless(7.1, redated), otherArgs, nameless(5, 0)),
		"with no ids, the same is asked twice": story(nameless(7.1, 0), nameless(7.1, redated), sameArgs, nameless(5, redated)),
	})
}

func TestSilenceUpholdsNoTwinWhosePagesWereRedated(t *testing.T) {
	const quiet = "There is no news."
	long, short := closedSince(january(11), 55), closedSince(january(11), 31)
	inCourt(t, map[string]func(*court){
		"they are named": func(c *court) {
			c.board(closedHours(55), closedHours(55), closedHours(55))
			c.coverByPages("a b c", "")
			twin := c.accepted(c.claim(), 1000)
			c.board(long, long, long)
			id := c.accepted(c.claim(), 1000)
			c.board(short, short, short)
			c.overturn(id)
			c.board(quiet, quiet, quiet)
			c.expectReviews(twin, 0, 1)
		},
		"they are articles, which are then taken down": func(c *court) {
			twin := c.reportedClaim()
			c.report("a b c", "1", long)
			id := c.accepted(c.claimOn("p", `{"day": "2027-01-11"}`), 1000)
			c.report("a b c", "1", short)
			c.overturn(id)
			c.roll("a b c")
			c.strike("news/1", pageGone, forGood)
			c.expectFault(twin, "news/1")
		},
	})
}

// The same was asked of each, but ids show that the aftershock is not the shock redated.
func TestSilenceUpholdsAShockWhoseAftershockFell(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	c.listShocks("a", namedShock(7.1, 0, "main"))
	c.coverInTiers()
	main := c.accepted(c.claim(), 1000)
	c.listShocks("a", namedShock(6.1, 3*time.Hour, "after"))
	after := c.accepted(c.claim(), 100)
	c.listShocks("a", namedShock(5, 3*time.Hour, "after"))
	c.overturn(after)
	c.expectReviews(main, 1000, 1)
}

// A foreshock and an aftershock each fall several times, so that their verdicts are kept as one. The shock between them has rolled off.
func TestManyVerdictsOnOtherShocksVoidNoneBetweenThem(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	c.alone = false
	c.listShocks("a", namedShock(6.1, -24*time.Hour, "before"), namedShock(7.1, 0, "main"), namedShock(6.1, 24*time.Hour, "after"))
	c.coverInTiersWith("appeal_window: 1m\n")
	main, before := c.claim(), c.claimOn("p", `{"day": "2027-01-04"}`)
	var afters []record.QuestionID
	for range 12 {
		afters = append(afters, c.claimOn("p", `{"day": "2027-01-06"}`))
	}
	c.accepted(afters[11], 100)
	c.listShocks("a", namedShock(5, -24*time.Hour, "before"), namedShock(7.1, 0, "main"), namedShock(6.1, 24*time.Hour, "after"))
	c.overturn(before)
	c.run(3 * time.Second)
	c.listShocks("a", namedShock(5, 24*time.Hour, "after"))
	c.overturn(afters[0])
	for _, id := range afters[1:] {
		c.appeal(certificate.Payer, id)
	}
	c.expectReviews(main, 1000, 2)
}

// claimNothing has some claims accepted, on pages that do not exist.
func (c *court) claimNothing(times int) {
	var asks []record.Request
	for n := range times {
		asks = append(asks, record.Request{Kind: record.Ask, App: "payer", Key: fmt.Sprint("empty", n), Subject: "p", Body: []byte(`{"incident": "none"}`)})
	}
	c.mustTake(asks...)
	c.accepted(record.QuestionFor("payer", asks[times-1].Key), 0)
}

// Nothing ties the twin's report to the one that fell, so only a review that still finds the correction can stop it.
func TestEmptyClaimsPutOffNoReview(t *testing.T) {
	const quiet = "There is no news."
	behind := func(empties int, twinIsFirst bool) func(*court) {
		return func(c *court) {
			c.alone = false
			c.board(closedHours(55), closedHours(55), closedHours(55))
			c.coverByPages("a b c", "appeal_window: 1m\n")
			first := c.accepted(c.claim(), 1000)
			c.moveParams(`{"sites": `+addressList("a b c", "")+`, "place": "kessa-port"}`, record.Offer)
			for _, site := range []string{"a", "b", "c"} {
				c.web[site+"/port/kessa-port/latest"] = c.web[site+"/port/kessa/latest"]
			}
			c.claimNothing(empties)
			twin, id := c.accepted(c.claimOn("p", `{"@edition": 2}`), 1000), first
			if twinIsFirst {
				twin, id = id, twin
			}
			say := func(says string) {
				for _, page := range []string{"a/port/kessa", "b/port/kessa", "c/port/kessa", "a/port/kessa-port", "b/port/kessa-port", "c/port/kessa-port"} {
					c.post(page+"/latest", january(12), says)
				}
			}
			say(closedHours(31))
			c.overturn(id)
			c.run(5 * time.Second)
			say(quiet)
			c.expectReviews(twin, 0, 1)
		}
	}
	inCourt(t, map[string]func(*court){"the twin is behind them": behind(16, false), "it is ahead": behind(16, true), "there are hundreds": behind(300, false)})
}

// A foreshock's claim is at the head, and near the end of its window. Two slight revisions of an aftershock then use up the reviews of both claims on the shock.
func TestATwinWithNoReviewLeftIsNotPaidOverItsCorrection(t *testing.T) {
	then := func(last func(c *court, list func(main, after []any), first, twin, after record.QuestionID)) func(*court) {
		return func(c *court) {
			const day = 24 * time.Hour
			list := func(main, after []any) { c.listShocks("a", namedShock(6.1, -day, "before"), main, after) }
			c.alone = false
			list(namedShock(7.1, 0, "main"), namedShock(6.1, day, "after"))
			c.coverInTiersWith("appeal_window: 1m\n")
			before := c.accepted(c.claimOn("p", `{"day": "2027-01-04"}`), 100)
			c.run(35 * time.Second)
			first, twin, after := c.claim(), c.claim(), c.accepted(c.claimOn("p", `{"day": "2027-01-06"}`), 100)
			for n := range time.Duration(2) {
				list(namedShock(7.1, 0, "main"), namedShock(6.1, day+(n+1)*time.Second, "after"))
				c.overturn(after)
				c.run(4 * time.Second)
			}
			c.expectFinal(before, 100)
			c.runUntil(func() bool {
				return c.hall.Record(twin).Reviews() == certificate.UsualReviews && !c.hall.Record(first).Disputed()
			})
			last(c, list, first, twin, after)
		}
	}
	inCourt(t, map[string]func(*court){
		"the shock is lowered": then(func(c *court, list func(main, after []any), first, twin, _ record.QuestionID) {
			list(namedShock(5, 0, "main"), nil)
			c.overturn(first)
			if q := c.result(twin); q.Status != certificate.Undetermined || q.Cause != certificate.Refuted {
				c.t.Errorf("it is %s", tellOf(q))
			}
		}),
		"it is only redated": then(func(c *court, list func(main, after []any), first, twin, _ record.QuestionID) {
			list(namedShock(7.1, time.Second, "main"), nil)
			c.overturn(first)
			c.expectFinal(first, 900)
			c.expectFinal(twin, 0)
		}),
		"only the aftershock is lowered": then(func(c *court, list func(main, after []any), first, _, after record.QuestionID) {
			list(nil, namedShock(5, 24*time.Hour, "after"))
			c.appeal(certificate.Claimant, after)
			c.expectFinal(first, 900)
		}),
	})
}

// Each review of a twin is a verdict too, so those that are kept as one outdate them all.
func TestManyTwinsThatAreRedatedTwiceAreStillPaid(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	c.alone = false
	c.listShocks("a", namedShock(7.1, 0, "main"))
	c.coverInTiers()
	var ids []record.QuestionID
	for range 12 {
		ids = append(ids, c.claim())
	}
	last := c.accepted(ids[11], 1000)
	for n := range time.Duration(2) {
		c.listShocks("a", namedShock(7.1, (n+1)*time.Second, "main"))
		c.overturn(last)
		c.run(4 * time.Second)
	}
	c.expectFinal(ids[0], 1000)
}

// Each story is also that of a twin which is not owed: its row was redated, or the new prompt read a true correction. No vote would differ.
func TestATwinThatNothingTiesToAVerdictIsPaidOnSilence(t *testing.T) {
	inCourt(t, map[string]func(*court){
		"a shock with no id rolls off, and its aftershock is lowered": func(c *court) {
			c.listShocks("a", namelessShock(7.1, 0))
			c.coverInTiers()
			main := c.accepted(c.claim(), 1000)
			c.listShocks("a", namelessShock(7.1, 3*time.Hour))
			after := c.accepted(c.claimOn("p", `{"day": "2027-01-05"}`), 1000)
			c.listShocks("a", namelessShock(5, 3*time.Hour))
			c.overturn(after)
			c.listShocks("a", []any{quake(3, january(9), 139, "deleted")})
			c.expectReviews(main, 1000, 1)
		},
		"the payer's prompt makes a retraction of a report": func(c *court) {
			reports := c.report("a b c", "1", closedHours(55))
			c.coverForAskers()
			twin := c.accepted(c.askAs("claimant", 9), 1000)
			c.offerTemplate("Count only hours", "Halve the hours")
			id := c.accepted(c.askUnder("payer", 2), 1000)
			c.report("a b c", "1", closedHours(27))
			c.overturn(id)
			c.roll("a b c")
			c.strike(reports[0][1:], pageGone, forGood)
			c.expectReviews(twin, 1000, 1)
		},
	})
}

// The payer asks twice about the very second of a shock, which is then moved by two. The row rolls off before the holder's claim is final.
func TestARowThatLeavesAQuestionsTimesIsNotWithdrawn(t *testing.T) {
	const second = `{"from": "2027-01-05T06:00:00Z", "before": "2027-01-05T06:00:01Z"}`
	story := func(shock func(float64, time.Duration) []any, magnitude float64, paid int64) func(*court) {
		return func(c *court) {
			c.alone = false
			c.listShocks("a", shock(7.1, 0))
			c.coverInTiers()
			claim, decoy := c.claim(), c.claimOn("p", second)
			c.accepted(c.claimOn("p", second), 1000)
			c.listShocks("a", shock(magnitude, 2*time.Second))
			c.overturn(decoy)
			c.run(8 * time.Second)
			c.listShocks("a", withIDs(quake(3, january(9), 139, "deleted"), "after"))
			c.expectFinal(claim, paid)
		}
	}
	named := func(magnitude float64, after time.Duration) []any { return namedShock(magnitude, after, "main") }
	inCourt(t, map[string]func(*court){
		"it is as great": story(named, 7.1, 1000), "it is greater": story(named, 7.4, 1000), "it is less": story(named, 5, 0), "it has no id": story(namelessShock, 7.1, 1000),
	})
}

// Both claims have one prompt. The greater, once corrected, still gets more than the lesser had.
func TestATwinIsReviewedThoughItsArgsMakeItsAwardLess(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	c.report("a b c", "1", closedHours(90))
	c.coverPaying("every_time", "\nargs:\n", "\nargs:\n  ships: int\n", "threshold_hours ? params.payout", "threshold_hours ? args.ships * int(answer.hours)")
	id, twin := c.accepted(c.claimOn("p", `{"ships": 10}`), 900), c.accepted(c.claimOn("p", `{"ships": 2}`), 180)
	c.overturn(id, c.publish("a b c", "2", january(14), closedHours(50))...)
	c.expectReviews(twin, 100, 1)
	c.expectReviews(id, 500, 0)
}
