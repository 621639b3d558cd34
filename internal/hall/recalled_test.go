package hall_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/judge"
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
		"a report is behind a wall":           afterAnotherClosure(-40, 60, wall, 9),
		"it is down":                          afterAnotherClosure(-40, 60, pageDown, 9),
		"it leads to a front page":            afterAnotherClosure(-40, 60, source.Page{Outcome: source.Read, URL: longAddress("a/"), Text: "Welcome"}, 9),
		"a denial has gone":                   afterAnotherClosure(-40, 5, pageGone, 9),
		"the earlier loss is claimed last":    afterAnotherClosure(9, 5, wall, -40),
		"the dates of the two claims overlap": afterAnotherClosure(-1, 60, wall, 9),
		"and the other was not paid":          afterAnotherClosure(-1, 5, pageGone, 9),
		"and its articles now say nothing":    afterAnotherClosure(-1, 5, apology("Sorry", january(14)), 9),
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

func apology(text string, dated time.Time) source.Page {
	return source.Page{Outcome: source.Read, Text: text, Stated: source.Span{}.Published(source.Stamp{At: dated, HasOffset: true})}
}

// However a policy learned of a correction, whatever becomes of that, and however the claim comes back, it is not paid.
func TestAnArticleThatOpposedNeverBecomesSilence(t *testing.T) {
	learned := map[string]func(*court) record.QuestionID{
		"in an appeal": func(c *court) record.QuestionID {
			id := c.reportedClaim()
			c.appeal(certificate.Payer, id, c.correct("a b c")...)
			c.runUntil(func() bool { return c.hall.Record(id).Overturns() > 0 })
			return id
		},
		"in a first hearing": func(c *court) record.QuestionID { return c.accepted(c.correctedClaim(), 0) },
	}
	again := map[string]func(*court, record.QuestionID) record.QuestionID{
		"is appealed":       func(c *court, id record.QuestionID) record.QuestionID { c.appeal(certificate.Claimant, id); return id },
		"is made again":     func(c *court, id record.QuestionID) record.QuestionID { c.result(id); return c.claim() },
		"names another day": func(c *court, _ record.QuestionID) record.QuestionID { return c.claimOn("p", `{"day": "2027-01-12"}`) },
	}
	stories := map[string]func(*court){}
	for fate, page := range map[string]source.Page{
		"gone": pageGone, "an apology": apology("Sorry", january(14)), "one of today": apology("Sorry", january(15)), "one that names the port": apology("Kessa: removed", january(14)),
	} {
		for how, learn := range learned {
			for then, ask := range again {
				stories[fmt.Sprintf("read %s, it is %s, and the claim %s", how, fate, then)] = func(c *court) {
					id := learn(c)
					c.strike("news/2", page, forGood)
					c.expectFault(ask(c, id), "news/2")
				}
			}
		}
	}
	inCourt(t, stories)
}

func TestAnArticleThatRightlySaysNothingVoidsNoClaim(t *testing.T) {
	inCourt(t, map[string]func(*court){
		"it denied a closure on another day": func(c *court) {
			c.report("a b c", "1", closedHours(55))
			c.coverByFeeds("a b c")
			c.expectFinal(c.claimOn("p", `{"day": "2027-01-03"}`, c.publish("a b c", "2", january(14), stayedOpen)...), 0)
			c.answersOnly(stayedOpen, "01-03")
			c.expectPrompt(c.claimOn("p", `{"day": "2027-01-09"}`), 1000)
		},
		"the report has since been brought up to date": func(c *court) {
			c.expectFinal(c.correctedClaim(), 0)
			c.publish("a b c", "2", january(14), "")
			for _, address := range c.report("a b c", "1", closedHours(60)) {
				page := c.web[address]
				page.Stated = page.Stated.Changed(source.Stamp{At: january(15), HasOffset: true})
				c.web[address] = page
			}
			c.expectPrompt(c.claim(), 1000)
		},
		"its site was skipped": func(c *court) {
			c.report("a b", "1", stayedOpen)
			c.report("c", "1", closedHours(55))
			c.publish("c", "2", january(14), "")
			c.listCorrections("c")
			c.slow["c/news/2"] = 3 * time.Second
			c.coverByFeeds("a b c")
			c.expectFinal(c.claim(), 0)
			c.report("b", "1", closedHours(55))
			c.expectPrompt(c.claim(), 1000)
		},
	})
}

// correctedClaim links the corrections of three listed reports.
func (c *court) correctedClaim() record.QuestionID {
	c.report("a b c", "1", closedHours(55))
	c.coverByFeeds("a b c")
	return c.claim(c.correct("a b c")...)
}

// claimsThatFit is how many of crowdMemory's claims a policy remembers beside one correction.
const claimsThatFit = 12

// crowdMemory makes claims that pay nothing, on seven articles each.
func (c *court) crowdMemory(claims int) {
	for n := range claims {
		day := 3*n - 55
		var links []string
		for alias := range 4 {
			links = append(links, c.publish("a b", fmt.Sprint("day", day, "-", alias), january(day+3), closedSince(january(day), 5))...)
		}
		id := c.claimClosure(day, 5, links...)
		if n < claimsThatFit {
			c.expectFinal(id, 0)
		} else if q := c.result(id); q.Paid != 0 {
			c.t.Errorf("a claim past the memory's room is %s", tellOf(q))
		}
	}
}

func TestUnpaidClaimsDoNotCrowdOutACorrectionThatWonAnAppeal(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	id := c.reportedClaim()
	c.appeal(certificate.Payer, id, c.correct("a b c")...)
	c.expectFinal(id, 0)
	c.crowdMemory(4)
	c.report("a b c", "1", closedHours(55))
	c.expectFinal(c.claim(), 0)
}

func TestUnpaidClaimsDoNotCrowdOutACorrectionThatAFirstHearingRead(t *testing.T) {
	crowded := func(c *court, claims int) {
		c.expectFinal(c.correctedClaim(), 0)
		c.crowdMemory(claims)
		c.report("a b c", "1", closedHours(55))
	}
	inCourt(t, map[string]func(*court){
		"there is room for it": func(c *court) {
			crowded(c, claimsThatFit)
			c.expectFinal(c.claim(), 0)
		},
		"it is in the archive": func(c *court) {
			crowded(c, 18)
			c.expectFinal(c.claim(), 0)
		},
	})
}

func TestAReportOfTheSameDaySupersedesALostDenial(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	c.report("a b c", "1", closedHours(31))
	c.coverByFeeds("a b c")
	c.expectFinal(c.claim(), 0)
	clear(c.web)
	for _, address := range c.publish("a b c", "2", c.now, closedHours(55)) {
		c.list(address[:1], address)
	}
	c.expectPrompt(c.claim(), 1000)
}

func TestAnOverturnOutdatesWhatWasReadBefore(t *testing.T) {
	inCourt(t, map[string]func(*court){
		"a later claim could join its hearing": func(c *court) {
			c.board(closedHours(55), closedHours(55), closedHours(55))
			c.coverByPages("a b c", "max_age: 10m")
			id := c.accepted(c.claim(), 1000)
			c.board(closedHours(31), closedHours(31), closedHours(31))
			c.appeal(certificate.Payer, id)
			c.expectFinal(id, 0)
			c.expectPrompt(c.claim(), 0)
		},
		"a twin waits for a link meanwhile": func(c *court) {
			c.alone = false
			id := c.reportedClaim()
			c.strike("news/3", pageDown, 15*time.Second)
			twin := c.claim(c.publish("a b c", "3", january(12), closedHours(55))...)
			c.appeal(certificate.Payer, id, c.correct("a b c")...)
			c.expectFinal(twin, 0)
		},
	})
}

func TestACorrectionThatLeavesItsFeedDuringAWaitStillCounts(t *testing.T) {
	rolls := func(c *court, id record.QuestionID) {
		c.run(10 * time.Second)
		c.roll("a b c")
		for v := range c.judges { // They are restarted.
			c.judges[v] = judge.New(judge.Config{Self: record.Validator(v), Secret: [32]byte{byte(v)}, Slots: 64})
		}
		c.expectFinal(id, 0)
	}
	late := func(title string, fault source.Page, then func(*court, record.QuestionID)) func(*court) {
		return func(c *court) {
			c.coverByFeeds("a b c")
			id := c.accepted(c.claimClosure(-8, 55), 1000)
			for _, address := range c.publish("a b c", "2", january(14), closedSince(january(-8), 31)) {
				c.list(address[:1], address)
				c.web[address[:1]+"/feed"].Entries[0].Title = title
			}
			c.strike("news/2", fault, 30*time.Second)
			c.appeal(certificate.Payer, id)
			then(c, id)
		}
	}
	first := func(reporting, correcting, down string) func(*court) {
		return func(c *court) {
			c.list("c")
			links := c.report(reporting, "1", closedHours(55))
			c.correct(correcting)
			c.listCorrections(correcting)
			c.coverByFeeds("a b c")
			c.strike(down, pageDown, 30*time.Second)
			id := c.claim(links...)
			c.run(10 * time.Second)
			for site := range strings.FieldsSeq(correcting) {
				c.list(site)
			}
			c.expectFinal(id, 0)
		}
	}
	isLost := func(c *court, id record.QuestionID) { c.expectFinal(id, 0) }
	inCourt(t, map[string]func(*court){
		"a first hearing has read it":  first("a b", "a", "c/feed"),
		"a first hearing waits for it": first("a b c", "a b c", "news/2"),
		"an appeal waits for it": func(c *court) {
			id := c.reportedClaim()
			c.correct("a b c")
			c.listCorrections("a b c")
			c.strike("news/2", pageDown, time.Minute)
			c.appeal(certificate.Payer, id)
			rolls(c, id)
		},
		"it is late, and missing": late("Kessa", pageGone, isLost),
		"it is late, and down":    late("Kessa", pageDown, rolls),
		"it is in a column":       late("Corrections and clarifications", pageDown, rolls),
		"a sequel that stays behind a wall voids nothing": late("Kessa", pageGone, func(c *court, id record.QuestionID) {
			c.strike("news/2", source.Failed("", source.Paywall, ""), forGood)
			c.expectFinal(id, 1000)
		}),
	})
}

func TestACorrectionThatLessenedAPayoutIsNotPassedOver(t *testing.T) {
	stories := map[string]func(*court){}
	for _, fault := range []string{"a front page", "a redirect"} {
		for _, then := range []string{"a claim", "an appeal"} {
			stories[then+" meets "+fault] = func(c *court) {
				c.report("a b c", "1", closedHours(90))
				c.coverByFeedsAs(strings.Replace(exampleText("port_reports"), "? params.payout", "? int(answer.hours)", 1), "a b c", `["/news/*"]`)
				id := c.accepted(c.claim(c.publish("a b c", "2", january(14), closedHours(50))...), 50)
				until := c.now.Add(15 * time.Second)
				c.fault = func(_ int, address string) (source.Page, bool) {
					page := source.Page{Outcome: source.Read, Text: "Welcome"}
					if report := address[:1] + "/news/1"; fault == "a redirect" {
						page = c.web[report]
						page.URL = longAddress(report)
					}
					return page, strings.HasSuffix(address, "news/2") && c.now.Before(until)
				}
				if then == "a claim" {
					c.expectFinal(c.claim(), 0)
				} else {
					c.appeal(certificate.Claimant, id)
				}
				c.expectFinal(id, 50)
			}
		}
	}
	inCourt(t, stories)
}
