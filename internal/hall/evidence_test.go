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

const withPrimary, forGood = "primary: params.sites[0]\n", 24 * time.Hour

func inCourt(t *testing.T, stories map[string]func(*court)) {
	t.Parallel()
	for name, play := range stories {
		t.Run(name, func(t *testing.T) { play(newCourt(t, 4)) })
	}
}

// reportedClaim has three papers list a report of 55 hours, and returns a claim on that, once it is accepted.
func (c *court) reportedClaim() record.QuestionID {
	c.report("a b c", "1", closedHours(55))
	c.coverByFeeds("a b c")
	return c.accepted(c.claim(), 1000)
}

func (c *court) correct(sites string) []string {
	return c.publish(sites, "2", january(14), closedHours(31))
}

func (c *court) listCorrections(sites string) {
	for site := range strings.FieldsSeq(sites) {
		c.list(site, site+"/news/2", site+"/news/1")
	}
}

func TestSilenceMustBeShown(t *testing.T) {
	inCourt(t, map[string]func(*court){
		"a feed service is down": func(c *court) {
			c.list("service", c.publish("a b", "1", january(-5), closedSince(january(-8), 55))...)
			c.list("c")
			c.coverByFeedsAs(exampleText("port_reports"), "service c", addressList("a b c", "news/*"))
			c.strike("service", pageDown, 10*time.Second)
			c.expectFinal(c.claimOn("p", `{"day": "2026-12-23"}`), 1000)
		},
		"the pages are missing after the deadline": func(c *court) {
			c.board(closedHours(55), closedHours(55), closedHours(55))
			c.coverByPages("a b c", `deadline: {at: 'timestamp("2027-01-14T00:00:00Z")', answer: {closed: false, hours: 0}}`)
			c.strike("port", pageGone, time.Minute)
			c.expectFinal(c.claim(), 1000)
		},
		"and they stay so": func(c *court) {
			c.coverByPages("a b c", `deadline: {at: 'timestamp("2027-01-14T00:00:00Z")', answer: {closed: false, hours: 0}}`)
			c.expectFinal(c.claim(), 0)
		},
		"a primary that nobody has read is missing": func(c *court) {
			c.board(closedHours(31), closedHours(55), closedHours(55))
			c.coverByPages("a b c", withPrimary)
			c.strike("a/port", pageGone, 10*time.Second)
			c.expectFinal(c.claim(), 0)
		},
		"a missing page could tip close figures": func(c *court) {
			c.board(closedHours(47), closedHours(49), closedHours(49))
			c.coverByPages("a b c", "")
			c.strike("c/port", pageGone, 10*time.Second)
			c.expectFinal(c.claim(), 1000)
		},
		"a claim's own links to corrections are missing": func(c *court) {
			c.report("a b c", "1", closedHours(55))
			c.coverByFeeds("a b c")
			links := c.publish("a b c", "2", january(13), closedHours(31))
			c.strike("news/2", pageGone, 10*time.Second)
			c.expectFinal(c.claim(links...), 0)
		},
		"or are invented": func(c *court) {
			c.report("a b c", "1", closedHours(55))
			c.coverByFeeds("a b c")
			if q := c.expectFinal(c.claim("a/news/2", "b/news/2"), 1000); q.Accepted.Clock-q.Asked.Clock > time.Minute {
				c.t.Error("it waited for over a minute")
			}
		},
		"a missing page that cannot matter is not waited for": func(c *court) {
			c.board(closedHours(55), closedHours(55))
			c.coverByPages("a b c", "")
			if q := c.expectFinal(c.claim(), 1000); q.Accepted.Clock-q.Asked.Clock > 10*time.Second {
				c.t.Error("it waited")
			}
		},
		"feeds roll over before an appeal of too early": func(c *court) {
			for site := range strings.FieldsSeq("a b c d e") {
				c.list(site)
			}
			c.coverByFeeds("a b c d e")
			id := c.accepted(c.claim(), 0)
			c.roll("a b c d e")
			c.appeal(certificate.Claimant, id, c.publish("a b", "1", january(15), closedHours(55))...)
			c.expectFault(id, "c.example/feed")
		},
		"a link lacks www": func(c *court) {
			c.report("www.gov.uk b c", "1", closedHours(55))
			c.coverByFeeds("www.gov.uk b c")
			c.expectPrompt(c.claim(c.publish("gov.uk", "1", january(12), closedHours(55))...), 1000)
		},
		"an index of sitemaps has moved": func(c *court) {
			c.report("b c", "1", closedHours(55))
			c.web["a/feed"] = source.Page{URL: longAddress("new/feed"), Outcome: source.Read, Indexes: []source.Entry{{URL: longAddress("new/part")}}}
			c.coverByFeeds("a b c")
			c.expectPrompt(c.claim(), 1000)
		},
		"long answers differ within the tolerance": func(c *court) {
			c.berths(func(int) int { return 0 }, 5)
			c.expectPrompt(c.claim(), 1000)
		},
		"a vote has no room for the odd one": func(c *court) {
			c.berths(func(site int) int { return max(site-2, 0) }, 5)
			c.expectPrompt(c.claim(), 1000)
		},
	})
}

// berths has each of some sites give one of a few long texts.
func (c *court) berths(which func(site int) int, sites int) {
	var says []string
	for site := range sites {
		var text string
		for n := range 22 {
			digest := record.Hash("berth", []byte{byte(which(site)), byte(n)})
			text += fmt.Sprintf("%x", digest[:])
		}
		says = append(says, fmt.Sprintf(`{"hours": 55.%d, "berths": %q}`, site, text))
	}
	c.board(says...)
	c.coverPlain(sites, "{hours: number, berths: {type: text, max: 1500}}", "{hours: {within: 2}, berths: exact}", "answer.hours > 48.0")
}

func (c *court) coverPlain(sites int, answer, equivalence, pays string) {
	addresses := addressList("a b c d e"[:2*sites-1], "port/kessa/latest")
	c.cover("p", fmt.Sprintf("name: small\nsources: '%s'\nprompt: What happened?\nanswer: %s\nequivalence: %s\naward: '%s ? 1000 : 0'\npays: once\n", addresses, answer, equivalence, pays), "{}")
}

func TestAnswersThatMeanTheSameSettle(t *testing.T) {
	inCourt(t, map[string]func(*court){
		"a predicate is on a dropped field": func(c *court) {
			c.board(`{"closed": false, "wind": 5}`, `{"closed": false, "wind": 6}`)
			c.coverPlain(2, "{closed: bool, hours: {type: number, only_if: closed, min: 1}, wind: number}",
				`{closed: exact, wind: {within: 2}, hours: {predicate: "math.abs(proposed - own) < 0.1 * own"}}`, "!answer.closed")
			c.expectPrompt(c.claim(), 1000)
		},
		"names differ in punctuation": func(c *court) {
			c.board(`{"winner": "St. Mary's F.C."}`, `{"winner": "St Marys FC"}`)
			c.coverPlain(2, "{winner: {type: text, max: 40}}", "{winner: normalised}", `answer.winner == "st marys fc"`)
			c.expectPrompt(c.claim(), 1000)
		},
		"and so do synonyms": func(c *court) {
			c.board(`{"winner": "USA"}`, `{"winner": "U.S."}`)
			c.coverPlain(2, "{winner: {type: text, max: 40}}", "{winner: {synonyms: {america: [U.S.A., US], other: []}}}", `answer.winner == "america"`)
			c.expectPrompt(c.claim(), 1000)
		},
	})
}

func TestWhatWasReadStaysKnown(t *testing.T) {
	overturned := func(c *court) {
		c.alone = false
		id := c.reportedClaim()
		c.appeal(certificate.Payer, id, c.correct("a b c")...)
		c.expectFinal(id, 0)
	}
	listedThenLost := func(fail func(*court)) func(*court) {
		return func(c *court) {
			id := c.reportedClaim()
			c.correct("a b c")
			c.listCorrections("a b c")
			fail(c)
			c.appeal(certificate.Payer, id)
			c.run(10 * time.Second)
			c.roll("a b c")
			c.expectFinal(id, 0)
		}
	}
	retractedInPlace := func(c *court, id record.QuestionID, sites, name string) {
		c.publish(sites, name, january(12), stayedOpen)
		c.roll("a b c d e f g h i j")
		c.appeal(certificate.Payer, id)
		c.expectFinal(id, 0)
	}
	inCourt(t, map[string]func(*court){
		"the claim is made again": func(c *court) {
			overturned(c)
			c.expectPrompt(c.claim(), 0)
		},
		"beside one on another policy": func(c *court) {
			overturned(c)
			c.cover("other", exampleText("port_reports"), `{"port": "Kessa", "payout": 7, "articles": ["/news/*"], "feeds": `+addressList("a b c", "feed")+`}`)
			c.request(record.Request{Kind: record.Ask, App: "payer", Key: "other", Subject: "other", Body: []byte("{}")})
			c.expectPrompt(c.claim(), 0)
			c.expectPrompt(record.QuestionFor("payer", "other"), 7)
		},
		"once the corrections have gone": func(c *court) {
			overturned(c)
			c.strike("news/2", pageGone, forGood)
			c.expectFault(c.claim(), "news/2")
			c.expectFault(c.claim(), "news/2")
		},
		"denials have gone, and left their feeds": func(c *court) {
			c.report("a b", "1", closedHours(55))
			c.report("c d e", "2", stayedOpen)
			c.coverByFeeds("a b c d e")
			c.expectFinal(c.claim(), 0)
			for site := range strings.FieldsSeq("c d e") {
				c.list(site)
			}
			c.strike("news/2", pageGone, forGood)
			c.expectFault(c.claim(), "news/2")
		},
		"a later correction supersedes them": func(c *court) {
			overturned(c)
			c.expectPrompt(c.claim(c.publish("a b c", "3", january(15), closedHours(60))...), 1000)
		},
		"a page that was read is missing for a minute": func(c *court) {
			c.board(closedHours(31), closedHours(55), closedHours(55))
			c.coverByPages("a b c", withPrimary)
			c.expectFinal(c.claim(), 0)
			c.strike("a/port", pageGone, time.Minute)
			c.expectFinal(c.claim(), 0)
		},
		"pages that have expired are waited for only once": func(c *court) {
			c.board(closedHours(31), closedHours(31), closedHours(31))
			c.coverByPages("a b c", "")
			c.expectFinal(c.claim(), 0)
			clear(c.web)
			c.expectFinal(c.claim(), 0)
			c.expectPrompt(c.claim(), 0)
		},
		"all pages are missing in an appeal": func(c *court) {
			c.board(closedHours(55), closedHours(55), closedHours(55))
			c.coverByPages("a b c", "")
			id := c.accepted(c.claim(), 1000)
			c.board(closedHours(31), closedHours(31), closedHours(31))
			c.strike("port", pageGone, 90*time.Second)
			c.appeal(certificate.Payer, id)
			c.expectFinal(id, 0)
		},
		"a link is missing for longer than the patience": func(c *court) {
			id := c.reportedClaim()
			c.strike("news/2", pageGone, 2*courtPatience)
			c.appeal(certificate.Payer, id, c.correct("a b c")...)
			c.expectFinal(id, 0)
		},
		"a listed correction is down until its feed rolls": listedThenLost(func(c *court) { c.strike("news/2", pageDown, 20*time.Second) }),
		"the models are": listedThenLost(func(c *court) { c.stopModel(20 * time.Second) }),
		"a cited address has a query": func(c *court) {
			for _, address := range c.report("a b c", "story.php?id=7", closedHours(55)) {
				c.web[address[:1]+"/feed"].Entries[1].URL = longAddress(address + "0")
			}
			c.coverByFeeds("a b c")
			retractedInPlace(c, c.accepted(c.claim(), 1000), "a b c", "story.php?id=7")
		},
		"the addresses are long": func(c *court) {
			name := strings.Repeat("x", 140)
			c.report("a b c d e f g h i j", name, closedHours(55))
			c.coverByFeeds("a b c d e f g h i j")
			retractedInPlace(c, c.accepted(c.claim(), 1000), "e f g h i j", name)
		},
		"the sites that deny it were skipped as slow": func(c *court) {
			c.report("a b c", "1", closedHours(55))
			for _, address := range c.report("d e", "1", stayedOpen) {
				c.slow[address] = 3 * time.Second
			}
			c.coverByFeedsAs(strings.Replace(exampleText("port_reports"), "combine:\n  hours: largest", "", 1), "a b c d e", `["/news/*"]`)
			retractedInPlace(c, c.accepted(c.claim(), 1000), "a", "1")
		},
	})
}

func TestNoPayoutStandsOverACorrectionThatHonestSeatsHaveRead(t *testing.T) {
	t.Parallel()
	for _, story := range []struct {
		validators, readers int
		stays               time.Duration
	}{{7, 4, 8 * time.Second}, {7, 4, 30 * time.Second}, {8, 3, forGood}, {8, 3, 8 * time.Second}} {
		t.Run(fmt.Sprint(story), func(t *testing.T) {
			c := newCourt(t, story.validators)
			id := c.reportedClaim()
			goes := c.now.Add(story.stays)
			c.fault = func(v int, address string) (source.Page, bool) {
				return pageGone, strings.Contains(address, "news/2") && (v >= story.readers || c.now.After(goes))
			}
			c.appeal(certificate.Payer, id, c.correct("a b c")...)
			c.expectFault(id, "news/2")
			c.expectFault(c.claim(), "news/2")
		})
	}
}

func quake(magnitude float64, at time.Time, longitude float64, status string) any {
	return map[string]any{
		"properties": map[string]any{"mag": magnitude, "time": float64(at.UnixMilli()), "status": status, "type": "earthquake"},
		"geometry":   map[string]any{"coordinates": []any{longitude, 35.0}},
	}
}

// shaken has a 7.1 of the 5th accepted, and then appealed once its feed has other rows. The area is east of 100 degrees.
func shaken(paid int64, then func(now time.Time) []any) func(*court) {
	return func(c *court) {
		c.web["a/quakes"] = source.Page{Outcome: source.Read, Values: []any{quake(7.1, january(5), 139, "reviewed"), quake(4, january(1), 10, "reviewed")}}
		c.cover("p", exampleText("earthquake_cover"), `{"feed": "http://a.example/quakes", "west": 100, "tiers": [{"magnitude": 7, "payout": 1000}]}`)
		id := c.accepted(c.claim(), 1000)
		c.run(5 * time.Second)
		c.web["a/quakes"] = source.Page{Outcome: source.Read, Values: then(c.now)}
		c.appeal(certificate.Payer, id)
		c.expectFinal(id, paid)
	}
}

func TestALinkThatNeverLoadsHidesNoOtherThatDoes(t *testing.T) {
	invented := []string{"a/news/7", "b/news/7", "c/news/7"}
	correctedThenGone := func(linksLoad bool) func(*court) {
		return func(c *court) {
			id := c.reportedClaim()
			c.appeal(certificate.Payer, id, invented...)
			c.run(30 * time.Second)
			reports := c.report("a b c", "1", closedHours(31))
			c.run(time.Minute)
			for _, address := range reports {
				delete(c.web, address)
			}
			if c.roll("a b c"); linksLoad {
				c.publish("a b c", "7", january(14), "Kessa has a new crane.")
			}
			c.expectFinal(id, 0)
		}
	}
	held := func(c *court) (id record.QuestionID) {
		id = c.reportedClaim()
		links := c.correct("a b c")
		c.strike("news/2", pageDown, time.Minute)
		c.appeal(certificate.Payer, id, append(links, invented...)...)
		return id
	}
	inCourt(t, map[string]func(*court){
		"the corrections come back":                    func(c *court) { c.expectFinal(held(c), 0) },
		"reports are corrected in place, and then go":  correctedThenGone(false),
		"and the links then load, with nothing to say": correctedThenGone(true),
		"a claimant's links freeze no false figure": func(c *court) {
			c.report("a b c", "1", closedHours(31))
			c.coverByFeeds("a b c")
			id := c.accepted(c.claim(), 0)
			c.report("a b c", "1", closedHours(55))
			c.appeal(certificate.Claimant, id, invented...)
			c.run(30 * time.Second)
			c.correct("a b c")
			c.listCorrections("a b c")
			c.expectFinal(id, 0)
		},
		"and are corrected again": func(c *court) {
			id := held(c)
			c.run(courtHold / 4)
			for site := range strings.FieldsSeq("a b c") {
				c.list(site, c.publish(site, "3", january(15), closedHours(55))...)
			}
			c.expectFinal(id, 1000)
		},
	})
}

func TestAFilterNeverBarsACorrection(t *testing.T) {
	inCourt(t, map[string]func(*court){
		"the claimant names a later day": func(c *court) {
			for _, address := range c.report("a b c", "1", closedHours(55)) {
				page := c.web[address]
				page.RestLines = []source.Line{{Text: "Correction: " + closedHours(31)}}
				c.web[address] = page
			}
			c.coverByFeeds("a b c")
			c.expectFinal(c.claimOn("p", `{"day": "2027-01-11"}`), 0)
		},
		"it is dated after the template's dates": func(c *court) { c.replacedLate(31, 0) },
		"and only repeats the report":            func(c *court) { c.replacedLate(55, 1000) },
		"a redirect leads to it": func(c *court) {
			c.board(closedHours(31), closedHours(55), closedHours(55))
			page := c.web["a/port/kessa/latest"]
			page.URL = longAddress("b/evening/port/kessa/latest")
			c.web["a/port/kessa/latest"] = page
			c.coverByPages("a b c", "")
			c.expectFinal(c.claim(), 0)
		},
		"it is in a column of corrections": func(c *court) {
			c.column()
			c.expectFinal(c.claim(), 0)
		},
		"a column behind a paywall voids nothing": func(c *court) {
			c.column()
			c.strike("news/2", source.Failed("", source.Paywall, ""), forGood)
			c.expectPrompt(c.claim(), 1000)
		},
		"it is marked on an older page": func(c *court) {
			c.report("a b c", "1", closedHours(55))
			c.publish("a b c", "2", january(11), "Correction: it was "+closedHours(31))
			c.listCorrections("a b c")
			c.coverByFeeds("a b c")
			c.expectFinal(c.claim(), 0)
		},
		"an older page only mends a name": func(c *court) {
			c.report("a b c", "1", closedHours(55))
			c.publish("a b c", "2", january(11), closedHours(20)+"\nCorrection: we misspelled a name.")
			c.listCorrections("a b c")
			c.coverByFeeds("a b c")
			c.expectPrompt(c.claim(), 1000)
		},
		"a later closure follows it": func(c *court) {
			id := c.reportedClaim()
			c.run(5 * time.Second)
			c.appeal(certificate.Payer, id, append(c.correct("a b c"), c.publish("a b c", "3", c.now, closedSince(c.now.Add(2*forGood), 0))...)...)
			c.expectFinal(id, 0)
		},
		"a day of undated data is flagged": func(c *court) {
			rain := func(flag string) source.Page {
				return source.Page{Outcome: source.Read, Values: []any{map[string]any{"mm": 1.0, "flag": "ok"}, map[string]any{"mm": 0.0, "flag": flag}}}
			}
			c.web["a/rain"] = rain("ok")
			c.cover("p", `name: dry
sources: [{data: '"http://a.example/rain"', select: "$[*]", row: {mm: number, flag: text}, where: 'row.flag == "ok"', silent: size(rows) < 2, answer: {mm: "rows[0].mm"}}]
quorum: authority
answer: {mm: number}
equivalence: {mm: {within: 0.1}}
award: "answer.mm < 5.0 ? 1000 : 0"
pays: once`, "{}")
			id := c.accepted(c.claim(), 1000)
			c.web["a/rain"] = rain("missing")
			c.appeal(certificate.Payer, id)
			c.expectFinal(id, 0)
		},
		"a row is marked as deleted":       shaken(0, func(time.Time) []any { return []any{quake(7.1, january(5), 139, "deleted")} }),
		"it is moved out of the area":      shaken(0, func(time.Time) []any { return []any{quake(5, january(5), 10, "reviewed")} }),
		"it has gone, and older ones stay": shaken(0, func(time.Time) []any { return []any{quake(4, january(1), 10, "reviewed")} }),
		"it has rolled off":                shaken(1000, func(time.Time) []any { return []any{quake(4, january(8), 10, "reviewed")} }),
		"it is lowered, behind an aftershock and a later shock": shaken(0, func(now time.Time) []any {
			return []any{quake(4, now, 139, "reviewed"), quake(3, january(6), 139, "reviewed"), quake(2, january(5), 139, "reviewed")}
		}),
	})
}

// replacedLate has the papers take their reports down, and list others from after the dates of the claim.
func (c *court) replacedLate(hours int, paid int64) {
	for _, address := range c.publish("a b c", "1", january(-5), closedSince(january(-8), 55)) {
		c.list(address[:1], address)
	}
	c.coverByFeeds("a b c")
	id := c.accepted(c.claimOn("p", `{"day": "2026-12-23"}`), 1000)
	clear(c.web)
	for _, address := range c.publish("a b c", "2", january(14), closedSince(january(-8), hours)) {
		c.list(address[:1], address)
	}
	c.appeal(certificate.Payer, id)
	c.expectFinal(id, paid)
}

func (c *court) column() {
	c.report("a b c", "1", closedHours(55))
	c.correct("a b c")
	c.listCorrections("a b c")
	for site := range strings.FieldsSeq("a b c") {
		c.web[site+"/feed"].Entries[0].Title = "Corrections and clarifications"
	}
	c.coverByFeeds("a b c")
}

func TestSeatsAndCountsWaitForTheSameSites(t *testing.T) {
	inCourt(t, map[string]func(*court){
		"two sites settle a number that is combined": func(c *court) {
			c.report("a b c", "1", closedHours(`"more than 24"`))
			c.slow["c/news/1"] = 2 * time.Second
			c.coverByFeeds("a b c")
			c.expectFinal(c.claim(), 0)
		},
		"a site that is down could narrow the beginning": func(c *court) {
			c.board(closedHours(55), closedHours(55), `{"closed": true, "began": "2027-01-09", "hours": 55}`)
			c.coverByPages("a b c", "")
			c.strike("a/port", pageDown, 20*time.Second)
			if began := c.expectFinal(c.claim(), 1000).Outcome().Began; began.First != began.Last {
				c.t.Errorf("it keeps the span %v", began)
			}
		},
		"the primary has gone on to a later closure": func(c *court) {
			c.board(closedHours(55), closedHours(55), closedHours(55))
			c.coverByPages("a b c", withPrimary)
			id := c.accepted(c.claim(), 1000)
			c.run(5 * time.Second)
			c.board(closedSince(c.now, 0))
			c.appeal(certificate.Payer, id)
			c.expectPrompt(id, 1000)
		},
		"a link cannot matter once a slow site is read": func(c *court) {
			id := c.reportedClaim()
			c.slow["c/news/1"] = 2 * time.Second
			c.strike("news/2", pageDown, forGood)
			c.appeal(certificate.Payer, id, "a/news/2")
			c.expectPrompt(id, 1000)
		},
		"only another policy needs a site": func(c *court) {
			c.board(closedHours(53), closedHours(54))
			c.strike("c/port", pageDown, forGood)
			c.coverByPages("a b c", "max_age: 60s")
			c.coverOver("close", 53.5, "a b c", "max_age: 60s")
			c.claimOn("close", "{}")
			var clear []record.QuestionID
			for range 40 {
				clear = append(clear, c.claim())
			}
			for _, id := range clear {
				if q := c.result(id); q.Ended.Clock-q.Asked.Clock > time.Minute {
					c.t.Fatalf("a clear claim took %v", q.Ended.Clock-q.Asked.Clock)
				}
			}
		},
	})
}

func (c *court) downAndThenGone(down, gone time.Duration) {
	back := c.now.Add(down)
	c.fault = func(int, string) (source.Page, bool) {
		if c.now.Before(back) {
			return pageDown, true
		}
		return pageGone, c.now.Before(back.Add(gone))
	}
}

func TestAFaultCostsTimeAndItsReasonIsTrue(t *testing.T) {
	inCourt(t, map[string]func(*court){
		"a site is down for half": func(c *court) {
			c.board(closedHours(47), closedHours(49), closedHours(49))
			c.fault = func(v int, address string) (source.Page, bool) { return pageDown, v < 2 && address[0] == 'c' }
			c.coverByPages("a b c", "")
			c.expectFault(c.claim(), "c.example")
		},
		"an outage ends in some seconds of 404, as the patience does": func(c *court) {
			c.board(closedHours(55), closedHours(55), closedHours(55))
			c.coverByPages("a b c", "")
			id := c.accepted(c.claim(), 1000)
			c.board(closedHours(31), closedHours(31), closedHours(31))
			c.downAndThenGone(courtPatience-10*time.Second, time.Minute)
			c.appeal(certificate.Payer, id)
			c.expectFinal(id, 0)
		},
		"or the pages then stay gone": func(c *court) {
			c.board(closedHours(55), closedHours(55), closedHours(55))
			c.coverByPages("a b c", "")
			id := c.accepted(c.claim(), 1000)
			c.downAndThenGone(courtPatience-10*time.Second, time.Hour)
			c.appeal(certificate.Payer, id)
			c.expectFinal(id, 1000)
		},
		"or a deadline's answer hangs on them": func(c *court) {
			c.board(closedHours(55), closedHours(55), closedHours(55))
			c.coverByPages("a b c", `deadline: {at: 'timestamp("2027-01-14T00:00:00Z")', answer: {closed: false, hours: 0}}`)
			c.downAndThenGone(courtPatience/2, courtPatience*2/3)
			c.expectFinal(c.claim(), 1000)
		},
		"an appeal waits behind one that lapses": func(c *court) {
			c.board(closedHours(55), closedHours(55), closedHours(55))
			c.coverByPages("a b c", "")
			id := c.accepted(c.claim(), 1000)
			c.fault = func(_ int, address string) (source.Page, bool) {
				q := c.hall.Record(id)
				return pageDown, address[0] != 'c' && q != nil && q.Stage() == 1
			}
			c.appeal(certificate.Payer, id)
			c.appeal(certificate.Claimant, id)
			c.expectFinal(id, 1000)
		},
	})
}

func TestThePrimaryDecides(t *testing.T) {
	elsewhere := func(primary string) func(*court) {
		return func(c *court) {
			c.list("service", c.publish("harbour", "1", january(12), closedHours(31))...)
			c.report("a b", "1", closedHours(55))
			c.coverByFeedsAs(exampleText("port_reports")+"primary: "+primary, "service a b", addressList("harbour a b", "news/*"))
			c.expectPrompt(c.claim(), 0)
		}
	}
	steered := func(name, says string, paid int64) func(*court) {
		return func(c *court) {
			c.post("a/port/kessa/"+name, january(12), says)
			c.post("b/port/kessa/gale", january(12), closedHours(55))
			c.post("c/port/kessa/gale", january(12), closedHours(55))
			c.coverByPages("a b c", withPrimary)
			if name != "latest" {
				c.expectFinal(c.claimOn("p", `{"incident": "`+name+`"}`), 0)
			}
			c.expectFinal(c.claimOn("p", `{"incident": "gale"}`), paid)
		}
	}
	inCourt(t, map[string]func(*court){
		"its feed is on another domain":                 elsewhere("params.feeds[0]"),
		"it is named by the site of its articles":       elsewhere(`'"http://harbour.example"'`),
		"a claimant avoids its usual page":              steered("latest", closedHours(31), 0),
		"which says that the closure began a day later": steered("latest", closedSince(january(10), 31), 0),
		"or withdraws its notice":                       steered("latest", "We withdraw our notice.", 0),
		"or one that has been read":                     steered("storm", closedHours(31), 0),
		"its page on another closure stops no claim":    steered("latest", closedSince(january(1), 31), 1000),
	})
}

func TestALinkThatIsTooLongForTheModelIsReadInParts(t *testing.T) {
	linking := func(ending string, paid int64) func(*court) {
		return func(c *court) {
			id := c.reportedClaim()
			c.modelFail = func(page judge.Page) error { return map[bool]error{true: judge.ErrRejected}[len(page.Text) > 14_000] }
			c.appeal(certificate.Payer, id, c.publish("a b", "2", january(14), strings.Repeat("The beds want water.\n", 1000)+ending)...)
			c.expectPrompt(id, paid)
		}
	}
	inCourt(t, map[string]func(*court){"it is on gardening": linking("", 1000), "it ends in a correction": linking(closedHours(31), 0)})
}

// The correction's links load for nobody at first, and then for some seats of seven.
func TestAKeptCountDoesNotPayOverACorrectionThatWasReadLater(t *testing.T) {
	t.Parallel()
	for _, story := range []struct {
		readers       int
		stays, forAll time.Duration
	}{{4, forGood, forGood}, {4, 40 * time.Second, forGood}, {3, forGood, forGood}, {2, forGood, forGood}, {4, forGood, 5 * time.Minute}} {
		t.Run(fmt.Sprint(story), func(t *testing.T) {
			c := newCourt(t, 7)
			id := c.reportedClaim()
			comes := c.now.Add(20 * time.Second)
			c.fault = func(v int, address string) (source.Page, bool) {
				since := c.now.Sub(comes)
				return pageGone, strings.Contains(address, "news/2") && since < story.forAll && (v >= story.readers || since < 0 || since > story.stays)
			}
			c.appeal(certificate.Payer, id, c.correct("a b c")...)
			switch {
			case story.forAll < courtHold:
				c.expectFinal(id, 0)
			case story.readers == 2: // They could be liars.
				c.expectFinal(id, 1000)
			default:
				c.expectFault(id, "news/2")
				c.expectFault(c.claim(), "news/2")
			}
		})
	}
}

func TestAnAppealSeesThatTheOnlyRowOfUndatedDataIsWithdrawn(t *testing.T) {
	rain := func(gauge string, mm float64, flag string) source.Page {
		return source.Page{Outcome: source.Read, Values: []any{map[string]any{"gauge": gauge, "mm": mm, "flag": flag}}}
	}
	appealed := func(then source.Page, paid int64) func(*court) {
		return func(c *court) {
			c.web["a/rain"] = rain("kessa", 90, "ok")
			c.cover("p", `name: wet
params: {gauge: slug, floor: number}
sources: [{data: '"http://a.example/rain"', select: "$[*]", row: {gauge: text, mm: number, flag: text},
  where: 'row.flag == "ok" && row.gauge == params.gauge && row.mm > params.floor', answer: {mm: "rows[0].mm"}}]
quorum: authority
answer: {mm: number}
equivalence: {mm: {within: 0.1}}
award: "answer.mm > 50.0 ? 1000 : 0"
pays: once`, `{"gauge": "kessa", "floor": 10}`)
			id := c.accepted(c.claim(), 1000)
			c.web["a/rain"] = then
			c.appeal(certificate.Payer, id)
			c.expectFinal(id, paid)
		}
	}
	inCourt(t, map[string]func(*court){
		"it is flagged":                    appealed(rain("kessa", 90, "deleted"), 0),
		"it falls below a floor":           appealed(rain("kessa", 9, "ok"), 0),
		"only another gauge's row is left": appealed(rain("lomo", 90, "ok"), 1000),
	})
}

func TestAnAppealWaitsForDataThatHasNoRows(t *testing.T) {
	emptied := func(lasts time.Duration, paid int64) func(*court) {
		return func(c *court) {
			shaken(paid, func(time.Time) []any {
				c.strike("quakes", source.Page{Outcome: source.Read}, lasts)
				return []any{quake(6.5, january(5), 139, "reviewed")}
			})(c)
		}
	}
	inCourt(t, map[string]func(*court){"for a moment": emptied(8*time.Second, 0), "for good": emptied(forGood, 1000)})
}
