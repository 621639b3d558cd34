package hall_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// A closure has begun when the policy moves to other sites. Only the old ones then report it.
func TestAWatchFindsALossThatOnlyAnOlderEditionsSourcesReport(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	c.coverByPages("a b c", "")
	c.send(record.Request{Kind: record.Watch, App: "payer", Subject: "p", Body: []byte(`{"every": "30s"}`)}, nil)
	c.send(record.Request{Kind: record.Move, App: "payer", Subject: "p", Body: []byte(`{"params": {"sites": ` + addressList("d e f", "") + `}}`)}, nil)
	c.run(time.Minute)
	c.board(closedHours(55), closedHours(55), closedHours(55))
	c.run(5 * time.Minute)
	if q := c.result(c.claimOn("p", `{"@edition": 1}`)); q.Paid != 0 {
		t.Errorf("the watch left %d to be claimed by hand", q.Paid)
	}
}

func (c *court) watchEvery(schedule string) {
	c.send(record.Request{Kind: record.Watch, App: "payer", Subject: "p", Body: []byte(schedule)}, nil)
}

func (c *court) paces() (paces []time.Duration) {
	for w := range c.hall.Books().Watches("payer", "") {
		paces = append(paces, w.Every)
	}
	slices.Sort(paces)
	return paces
}

func TestAWatchFollowsEachEditionThatCanStillPay(t *testing.T) {
	const first, second, often, quiet = "a b c", "d e f", `{"every": "30s"}`, "There is no news."
	long := closedHours(55)
	story := func(onSecond string, paid int64, watches int, changes func(*court)) func(*court) {
		return func(c *court) {
			c.alone = false
			c.board(quiet, quiet, quiet, quiet, quiet, quiet)
			c.coverByPages(first, "")
			changes(c)
			c.run(time.Minute)
			c.board(long, long, long, onSecond, onSecond, onSecond)
			c.run(2 * time.Minute)
			if got := c.hall.Books().Contract("p").History[0].Paid; got != paid || len(c.paces()) != watches {
				c.t.Errorf("it was paid %d, and has %d watches; want %d and %d", got, len(c.paces()), paid, watches)
			}
		}
	}
	moved := func(how ...record.Earlier) func(*court) {
		return func(c *court) {
			c.watchEvery(often)
			for n, earlier := range how {
				c.moveToSites([]string{second, first}[n%2], earlier)
			}
		}
	}
	inCourt(t, map[string]func(*court){
		"kept":                 story(quiet, 1000, 2, moved(record.Keep)),
		"kept, and all report": story(long, 1000, 2, moved(record.Keep)),
		"offered, and all do":  story(long, 1000, 2, moved(record.Offer)),
		"replaced":             story(quiet, 0, 1, moved(record.Replace)),
		"there and back":       story(quiet, 1000, 2, moved(record.Offer, record.Keep)),
		"replaced in the end":  story(quiet, 0, 1, moved(record.Offer, record.Keep, record.Replace)),
		"watched only later":   story(quiet, 1000, 2, func(c *court) { c.moveToSites(second, record.Keep); c.watchEvery(often) }),
		"at another pace":      story(quiet, 1000, 2, func(c *court) { moved(record.Keep)(c); c.watchEvery(`{"every": "20s"}`) }),
		"no longer watched":    story(long, 0, 0, func(c *court) { moved(record.Keep)(c); c.watchEvery("null") }),
	})
}

func TestTheWatchOfAnOlderEditionSlows(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 4)
	l.publishExample("earthquake_cover")
	l.create("earthquake_cover", "p", quakeParams, `"watch":{"every":"1h"}`)
	l.feed()
	l.skipTo(ledgerDay)
	l.must("payer", record.Move, "p", `{"params": {"feed": "http://other.example/quakes"}}`)
	l.skipTo(40 * ledgerDay)
	l.pass(time.Minute)
	if got := (&court{stage: l}).paces(); !slices.Equal(got, []time.Duration{time.Hour, 2 * time.Hour}) {
		t.Errorf("its paces are %v", got)
	}
}

// A policy that pays once is offered another feed, and then watched. Either watch may check first.
func TestTheWatchOfAnOlderEditionUsesUpNoGreaterOffer(t *testing.T) {
	story := func(feed string, down time.Duration, offered []any, paid int64) func(*court) {
		return func(c *court) {
			c.alone = false
			c.listShocks("a", namedShock(6.1, 0, "main"))
			c.listShocks(feed, offered)
			c.strike(feed+"/", pageDown, down)
			c.cover("p", strings.Replace(exampleText("earthquake_cover"), ", from: from, before: before}", "}\npays: once", 1),
				`{"feed": "http://a.example/quakes", "tiers": [{"magnitude": 6, "payout": 100}, {"magnitude": 7, "payout": 1000}]}`)
			c.moveParams(`{"feed": "`+longAddress(feed+"/quakes")+`"}`, record.Offer)
			c.watchEvery(`{"every": "20s"}`)
			c.run(down + 2*time.Minute)
			if got := c.hall.Books().Contract("p").History[0].Paid; got != paid {
				c.t.Errorf("it was paid %d; want %d", got, paid)
			}
		}
	}
	stories := map[string]func(*court){
		"the offered feed is down at first": story("b", time.Minute, namedShock(7.1, 0, "main"), 1000),
		"it stays down":                     story("b", 10*time.Minute, namedShock(7.1, 0, "main"), 100),
		"it has only a tremor":              story("b", 0, namedShock(3, 0, "main"), 100),
		"it has no shock":                   story("b", 0, withIDs(quake(3, january(5), 139, "deleted"), "main"), 100),
	}
	for feed := range strings.FieldsSeq("b c d e") {
		stories["the offered feed is "+feed] = story(feed, 0, namedShock(7.1, 0, "main"), 1000)
	}
	inCourt(t, stories)
}

// The offer doubles the sum, and its feed has nothing yet. To claim the old sum would be right only if that feed never reports.
func TestAWatchLeavesOpenAnOfferThatWouldPayMoreForTheSameFinding(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	c.alone = false
	c.listShocks("a", namedShock(7.1, 0, "main"))
	c.listShocks("b", namedShock(3, 0, "main"))
	template := strings.Replace(exampleText("earthquake_cover"), ", from: from, before: before}", "}\npays: once", 1)
	c.cover("p", template, `{"feed": "http://a.example/quakes", "tiers": [{"magnitude": 7, "payout": 1000}]}`)
	c.mustTake(record.Request{Kind: record.Publish, App: "payer", Body: []byte(strings.NewReplacer("name: earthquake_cover", "name: double", "? tier.payout", "? 2 * tier.payout").Replace(template))})
	c.send(record.Request{Kind: record.Move, App: "payer", Subject: "p", Body: []byte(`{"template": "double", "params": {"feed": "http://b.example/quakes"}}`)}, nil)
	c.watchEvery(`{"every": "20s"}`)
	c.run(2 * time.Minute)
	c.listShocks("b", namedShock(7.1, 0, "main"))
	c.run(2 * time.Minute)
	if got := c.hall.Books().Contract("p").History[0].Paid; got != 2000 {
		t.Errorf("it was paid %d", got)
	}
}

// The first policy moved before the upgrade, from the subject that the second still has.
func TestAnUpgradeWatchesTheEditionsFromBeforeIt(t *testing.T) {
	t.Parallel()
	r := newCarried(t)
	moved := watched(oldPolicy("moved", oldRevision(record.Create, -9*ledgerDay, endless, strings.Replace(oldTerms, "old", "new", 1), freshState)))
	moved.Moves = []stream.Move{{At: founded.UnixMilli(), From: founded.UnixMilli(), Earlier: "offer", Template: "strike", Params: [][]byte{[]byte(oldTerms)}}}
	stayed := watched(oldPolicy("stayed"))
	stayed.Watch.Finding, stayed.Watch.Found, stayed.Watch.Opened = []byte(`{"began":`+insuredAt(0)+`,"hours":1}`), founded.UnixMilli(), 3
	r.carry(moved, stayed)
	if w := r.hall.Books().WatchOf(r.hall.Books().Contract("stayed")); w.Finding == nil || w.Claims.Opened != 3 {
		t.Errorf("the watch that they share is %+v", w)
	}
	r.alone = false
	r.mind = func(d kernel.Duty) conduct {
		if brief, _ := d.Case.Brief(); strings.Contains(brief.Sources[0], "/old/") {
			return conduct{answer: strikeAt(-100)}
		}
		return conduct{answer: "nothing"}
	}
	if r.pass(2 * time.Minute); r.paidOn("moved") != 1000 {
		t.Errorf("it was paid %d", r.paidOn("moved"))
	}
}

func TestAWatchFollowsAnEditionThatNineMovesHavePassed(t *testing.T) {
	t.Parallel()
	const quiet = "There is no news."
	c, long := newCourt(t, 4), closedHours(55)
	c.alone = false
	c.board(quiet, quiet, quiet, quiet, quiet, quiet)
	c.coverByPages("a b c", "")
	c.watchEvery(`{"every": "30s"}`)
	for _, sites := range []string{"d e f", "d f e", "e d f", "e f d", "f d e", "f e d", "d e a", "d e b", "d e c"} {
		c.moveToSites(sites, record.Keep)
	}
	c.run(time.Minute)
	c.board(long, long, long, quiet, quiet, quiet)
	if c.run(2 * time.Minute); c.hall.Books().Contract("p").History[0].Paid != 1000 {
		c.t.Errorf("it was paid %d", c.hall.Books().Contract("p").History[0].Paid)
	}
}

// Both editions ask the same question of the same feed, and only the old one pays the whole award.
func TestAWatchClaimsUnderAnOlderEditionWithTheSameSources(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 4)
	l.must("payer", record.Publish, "", strings.Replace(exampleText("earthquake_cover"), "params:\n", "settle: {pay: award * params.share / 100}\nparams:\n  share: {type: int, default: 100}\n", 1))
	l.create("earthquake_cover", "p", quakeParams, `"watch":{"every":"1m"}`)
	l.feed()
	l.skipTo(2 * time.Hour)
	l.must("payer", record.Move, "p", `{"params":{"share":10}}`)
	l.feedFrom(3*time.Hour, feedShock(time.Hour, 6.5))
	if l.pass(3 * time.Minute); l.paidOn("p") != 1000 {
		t.Errorf("it was paid %d", l.paidOn("p"))
	}
}

// Earlier rules let a policy that pays once move with keep. Only its old edition can pay a loss from before that.
func TestAPolicyThatPaysOnceAndWasKeptIsAskedUnderItsOldEdition(t *testing.T) {
	t.Parallel()
	for _, isWatched := range []bool{false, true} {
		r := newCarried(t, paysOnce)
		p := oldPolicy("p", oldRevision(record.Create, -9*ledgerDay, endless, strings.Replace(oldTerms, "old", "new", 1), freshState))
		p.Moves = []stream.Move{{At: founded.UnixMilli(), From: founded.UnixMilli(), Earlier: "keep", Template: "strike", Params: [][]byte{[]byte(oldTerms)}}}
		r.alone, r.mind = false, func(kernel.Duty) conduct { return conduct{answer: strikeAt(-100)} }
		if isWatched {
			r.carry(watched(p))
		} else {
			r.carry(p)
			r.ask("p", "latest")
		}
		if r.pass(3 * time.Minute); r.paidOn("p") != 1000 {
			t.Errorf("it was paid %d; watched: %v", r.paidOn("p"), isWatched)
		}
	}
}
