package hall_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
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

// readBy has the corrections load for only the first few validators. Their models take some time, the next always twice as long.
func (c *court) readBy(readers int, lag time.Duration) {
	c.lag = map[int]time.Duration{}
	for v := range readers {
		c.lag[v] = lag << (v % 2)
	}
	c.fault = func(v int, address string) (source.Page, bool) {
		return pageDown, v >= readers && strings.HasSuffix(address, "news/2")
	}
}

func TestATryWaitsForTheSlowReadersOfALink(t *testing.T) {
	t.Parallel()
	for validators, readers := range map[int]int{4: 2, 7: 3, 10: 4, 22: 8} {
		for _, lag := range []time.Duration{4 * time.Second, 15 * time.Second} {
			for _, lasts := range []time.Duration{2 * time.Minute, 2 * courtHold} {
				t.Run(fmt.Sprint(validators, lag, lasts), func(t *testing.T) {
					t.Parallel()
					c := newCourt(t, validators)
					id, until := c.heldClaim("a b c"), c.now.Add(lasts)
					c.readBy(readers, lag)
					c.runUntil(func() bool { return c.ended[id] != nil || c.now.After(until) })
					c.strike("news/2", pageDown, forGood)
					c.expectFault(id, longAddress("a/news/2"))
				})
			}
		}
	}
}

func TestALastTryWaitsForAReaderThatIsRestarted(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	id := c.heldClaim("a b c")
	c.run(courtHold - 5*time.Second)
	c.readBy(2, 0)
	c.down[1], c.lag[1] = true, time.Minute
	c.run(time.Minute)
	c.down[1], c.lag[1] = false, 0
	c.expectFault(id, longAddress("a/news/2"))
}

// One honest seat has the link, and the rest of those who do not lack it are liars.
func TestLiarsWhoNeverFinishATryVoidNoHeldAnswer(t *testing.T) {
	t.Parallel()
	for _, lie := range []string{"silent", "no-model", "no-pages", "swamped"} {
		c := newLinkCase(t, 7)
		c.all(without(contract.LinkDown, 53))
		c.appealWith(certificate.Payer, errata)
		c.run(10 * time.Second)
		c.divide(conduct{answer: lie}, without(contract.LinkDown, 53))
		c.conduct[6] = reads(31)
		c.expect(100, certificate.Lost)
	}
}

func TestACorrectionThatGoesBehindAPaywallInAHoldBringsNoReportBack(t *testing.T) {
	dead := []string{"a/news/9", "b/news/9", "c/news/9"}
	hush := func(c *court, sites, name string) { c.publish(sites, name, january(14), "Subscribe to read on.") }
	readInATry := func(c *court) record.QuestionID {
		id := c.heldOn([3]int{55, 55, 55}, 1000, append(dead[:3:3], "a/news/2", "b/news/2", "c/news/2")...)
		c.correct("a b c")
		c.run(time.Minute)
		return id
	}
	unpaid := func(c *court, id record.QuestionID) {
		if q := c.result(id); q.Paid != 0 {
			c.t.Errorf("it is %s", tellOf(q))
		}
	}
	inCourt(t, map[string]func(*court){
		"a try has read it": func(c *court) {
			id := readInATry(c)
			hush(c, "a b c", "2")
			unpaid(c, id)
		},
		"and the other links load": func(c *court) {
			id := readInATry(c)
			hush(c, "a b c", "2")
			c.publish("a b c", "9", january(14), "Kessa has a new crane.")
			unpaid(c, id)
		},
		"the kept count has read it": func(c *court) {
			id := c.reportedClaim()
			c.appeal(certificate.Payer, id, append(c.correct("a b c"), dead...)...)
			c.run(time.Minute)
			hush(c, "a b c", "2")
			unpaid(c, id)
		},
		"half of the seats have": func(c *court) {
			id := c.reportedClaim()
			c.readBy(2, 0)
			c.appeal(certificate.Payer, id, c.correct("a b c")...)
			c.run(time.Minute)
			hush(c, "a b c", "2")
			c.fault = nil
			unpaid(c, id)
		},
		"and the reports have expired": func(c *court) {
			id := c.reportedClaim()
			c.readBy(2, 0)
			c.appeal(certificate.Payer, id, c.correct("a b c")...)
			c.run(time.Minute)
			hush(c, "a b c", "1")
			hush(c, "a b c", "2")
			c.fault = nil
			unpaid(c, id)
		},
		"it was made in place, in a second report": func(c *court) {
			c.report("a b c", "1", closedHours(55))
			c.publish("a b c", "2", january(14), closedHours(55))
			c.listCorrections("a b c")
			c.coverByFeeds("a b c")
			id := c.accepted(c.claim(), 1000)
			c.appeal(certificate.Payer, id, dead...)
			c.run(time.Minute)
			c.correct("a b c")
			c.run(2 * time.Minute)
			hush(c, "a b c", "2")
			unpaid(c, id)
		},
		"the reports go there too": func(c *court) {
			id := readInATry(c)
			hush(c, "a b c", "1")
			hush(c, "a b c", "2")
			c.expectFinal(id, 0)
		},
		"later reports stand by the first": func(c *court) {
			id := readInATry(c)
			hush(c, "a b c", "2")
			for site := range strings.FieldsSeq("a b c") {
				c.list(site, c.publish(site, "3", january(15), closedHours(55))...)
			}
			c.expectFinal(id, 1000)
		},
		"it only repeated the report": func(c *court) {
			id := c.reportedClaim()
			c.appeal(certificate.Payer, id, append(c.publish("a b c", "2", january(14), closedHours(55)), dead...)...)
			c.run(time.Minute)
			hush(c, "a b c", "2")
			c.expectFinal(id, 1000)
		},
	})
}

// The link corrects 53 hours to 110. One model is wrong, and the seats that are away could read the link.
func TestALinkThatFewCanReadAndAWrongModelVoidNoClaim(t *testing.T) {
	t.Parallel()
	read, blind, away := reads(110), without(contract.LinkDown, 53), conduct{answer: "no-model"}
	wrong, wrongAndBlind := reads(12), without(contract.LinkDown, 12)
	for name, seats := range map[string][]conduct{
		"a reader of four is away":  {read, away, wrongAndBlind, blind},
		"and only one is blind":     {read, away, wrong, blind},
		"a reader of seven is away": {read, away, wrongAndBlind, blind, read, blind, blind},
		"two of seven can read it":  {read, blind, wrongAndBlind, blind, read, blind, blind},
	} {
		t.Run(name, func(t *testing.T) {
			c := newLinkCase(t, len(seats))
			c.mind = func(d kernel.Duty) conduct { return seats[d.To] }
			c.appealWith(certificate.Claimant, errata)
			c.run(holdPatience / 2)
			c.divideAt(1, wrong, read)
			c.expect(100, certificate.Won)
		})
	}
}

// No vote shows a reader, since each lacks a link on every site.
func TestDeadLinksHideNoReaderOfAnother(t *testing.T) {
	dead := []string{"a/news/9", "b/news/9", "c/news/9"}
	inCourt(t, map[string]func(*court){
		"one can read it for a while, and one model is wrong": func(c *court) {
			id, until := c.reportedClaim(), c.now.Add(time.Minute)
			c.post("misread/1", january(12), closedHours(31))
			c.fault = func(v int, address string) (source.Page, bool) {
				if strings.HasSuffix(address, "news/2") {
					return pageDown, v > 0 && c.now.Before(until)
				}
				return c.web["misread/1"], v == 1 && strings.HasSuffix(address, "news/1")
			}
			c.appeal(certificate.Payer, id, append(c.publish("a b c", "2", january(14), closedHours(20)), dead...)...)
			c.expectFinal(id, 0)
		},
		"half can read it, in one try": func(c *court) {
			id := c.heldOn([3]int{55, 55, 55}, 1000, append(dead[:3:3], "a/news/2", "b/news/2", "c/news/2")...)
			c.correct("a b c")
			c.readBy(2, 0)
			c.run(4 * time.Second)
			c.strike("news/2", pageDown, forGood)
			c.expectFault(id, "could not be read")
		},
	})
}

// Half of the seats read updates that leave the award as it is, and so the count leaves no answer. The updates then go behind a paywall.
func TestAHushedUpdateVoidsOnlyAClaimThatItSpokeAgainst(t *testing.T) {
	story := func(later int, open time.Duration, silent string, paid int64) func(*court) {
		return func(c *court) {
			id := c.reportedClaim()
			c.readBy(2, 0)
			c.appeal(certificate.Payer, id, c.publish("a b c", "2", january(14), closedHours(70))...)
			c.runUntil(func() bool { return c.hall.Record(id).Held() != nil })
			c.publish("a b c", "2", january(14), closedHours(later))
			c.run(open)
			c.publish("a b c", "2", january(14), "Subscribe to read on.")
			c.publish(silent, "1", january(14), "Subscribe to read on.")
			c.fault = nil
			if q := c.result(id); q.Paid != paid {
				c.t.Errorf("it is %s", tellOf(q))
			}
		}
	}
	inCourt(t, map[string]func(*court){
		"none did":                         story(70, time.Minute, "", 1000),
		"none did, and the reports go too": story(70, time.Minute, "a b c", 1000),
		"they did in an earlier try":       story(31, courtPatience+time.Minute, "", 0),
		"they did, and the reports go too": story(31, courtPatience+time.Minute, "a b c", 0),
		"they do in one that is open":      story(31, time.Minute, "", 0),
	})
}
