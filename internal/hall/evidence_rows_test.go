package hall_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

func shockAfter(magnitude float64, minutes int) []any {
	return []any{quake(magnitude, january(5).Add(time.Duration(minutes)*time.Minute), 139, "reviewed")}
}

func fortyAftershocks() (after []any) {
	for hour := range 40 {
		after = append(after, shockAfter(3, 60*(1+hour))...)
	}
	return after
}

// appealAmidAftershocks has a 7.1 accepted beside forty of them. The payer appeals once the feed has other rows.
func appealAmidAftershocks(t *testing.T, feed []any, paid int64) {
	c := newCourt(t, 4)
	c.web["a/quakes"] = source.Page{Outcome: source.Read, Values: slices.Concat(fortyAftershocks(), shockAfter(7.1, 0))}
	c.cover("p", exampleText("earthquake_cover"), `{"feed": "http://a.example/quakes", "west": 100, "tiers": [{"magnitude": 7, "payout": 1000}]}`)
	id := c.accepted(c.claim(), 1000)
	c.run(5 * time.Second)
	c.web["a/quakes"] = source.Page{Outcome: source.Read, Values: feed}
	c.appeal(certificate.Payer, id)
	c.expectFinal(id, paid)
}

func TestAftershocksThatRollOffVoidNothing(t *testing.T) {
	t.Parallel()
	for _, gone := range []int{16, 39} {
		t.Run(fmt.Sprint(gone), func(t *testing.T) { appealAmidAftershocks(t, fortyAftershocks()[gone:], 1000) })
	}
}

func TestRowsThatWereSeenBesideAReportDoNotCorrectIt(t *testing.T) {
	t.Parallel()
	shock, after := shockAfter, fortyAftershocks()
	for name, then := range map[string]struct {
		feed []any
		paid int64
	}{
		"it has rolled off":                {after, 1000},
		"so have the first aftershocks":    {after[15:], 1000},
		"it is lowered":                    {slices.Concat(shock(2, 0), after), 0},
		"it is lowered and redated":        {slices.Concat(shock(2, 10), after), 0},
		"to among the last":                {slices.Concat(shock(2, 2000), after), 0},
		"to beyond them":                   {slices.Concat(shock(2, 3000), after), 0},
		"into an aftershock's twin":        {slices.Concat(after[:1], after), 0},
		"into an aftershock's place":       {slices.Concat(shock(5, 60), after[1:]), 0},
		"it is marked as deleted":          {append([]any{quake(7.1, january(5), 139, "deleted")}, after...), 0},
		"it has gone, and older ones stay": {append([]any{quake(4, january(1), 10, "reviewed")}, after...), 0},
	} {
		t.Run(name, func(t *testing.T) { appealAmidAftershocks(t, then.feed, then.paid) })
	}
}

// Another row follows the 7.1 by 30 s, which is within the tolerance on its beginning.
func TestARowJustAfterAReportIsNotTakenForItOnceItHasRolledOff(t *testing.T) {
	t.Parallel()
	row := func(magnitude float64, seconds int, longitude float64) any {
		return quake(magnitude, january(5).Add(time.Duration(seconds)*time.Second), longitude, "reviewed")
	}
	elsewhere, nearby, strong, later := row(2, 30, 10), row(5, 30, 139), row(7, 30, 139), row(2, 600, 10)
	for name, story := range map[string]struct {
		beside any
		then   []any
		paid   int64
	}{
		"it is of another place":            {elsewhere, []any{elsewhere, later}, 1000},
		"it is an aftershock":               {nearby, []any{nearby, later}, 1000},
		"it was not there before":           {later, []any{elsewhere, later}, 0},
		"the report is revised to its twin": {elsewhere, []any{elsewhere, elsewhere}, 0},
		"the report is lowered and redated": {elsewhere, []any{row(5, 10, 139), elsewhere}, 0},
		"and it is then the strongest":      {strong, []any{row(5, 10, 139), strong}, 1000},
		"an older row stays":                {elsewhere, []any{row(2, -600, 10), elsewhere}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCourt(t, 4)
			c.web["a/quakes"] = source.Page{Outcome: source.Read, Values: []any{row(7.1, 0, 139), story.beside}}
			c.cover("p", exampleText("earthquake_cover"), `{"feed": "http://a.example/quakes", "west": 100, "tiers": [{"magnitude": 7, "payout": 1000}]}`)
			id := c.accepted(c.claim(), 1000)
			c.run(5 * time.Second)
			c.web["a/quakes"] = source.Page{Outcome: source.Read, Values: story.then}
			c.appeal(certificate.Payer, id)
			c.expectFinal(id, story.paid)
		})
	}
}

// A third agree with the payout. They leave out the aftershock, and mark the row that they know the shock will be revised to.
func TestLiarsNeitherHideNorPlantARowBesideAReport(t *testing.T) {
	t.Parallel()
	main, aftershock, revised := feedShock(ledgerDay, 7.1), feedShock(2*ledgerDay, 3), feedShock(ledgerDay+time.Hour, 5)
	for paid, left := range map[int64]any{1000: aftershock, 0: revised} {
		t.Run(fmt.Sprint(paid), func(t *testing.T) {
			l := newLedgerHall(t, 100, noBench, func(cfg *hall.Config) { cfg.AppealWindow = 20 * time.Second })
			l.publishExample("earthquake_cover")
			l.create("earthquake_cover", "p", quakeParams)
			l.skipTo(7 * ledgerDay)
			l.feed(main, revised)
			lying := l.mind
			l.feed(main, aftershock)
			honest := l.mind
			l.mind = func(d kernel.Duty) conduct {
				if d.To < 33 {
					return lying(d)
				}
				return honest(d)
			}
			id := l.must("claimant", record.Ask, "p", "{}")
			l.run(15 * time.Second)
			l.feed(left)
			l.must("payer", record.Appeal, id.String(), "")
			if q := l.await(id, 5*time.Minute); q.Status != certificate.Final || q.Paid != paid {
				t.Errorf("it is %s", ledgerTell(q))
			}
		})
	}
}

func TestAnAftershockIsNoNewsToAWatch(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 4)
	l.publishExample("earthquake_cover")
	l.create("earthquake_cover", "p", quakeParams, `"watch":{"every":"1m"}`)
	l.feed(feedShock(time.Hour, 7.1), feedShock(2*time.Hour, 3))
	l.skipTo(ledgerDay)
	l.pass(5 * time.Minute)
	l.feed(feedShock(time.Hour, 7.1), feedShock(2*time.Hour, 3), feedShock(3*time.Hour, 3))
	reads := l.mind
	l.mind = func(d kernel.Duty) conduct {
		if d.Asker.Limits.Sure {
			t.Fatal("the aftershock was taken for news")
		}
		return reads(d)
	}
	if l.pass(5 * time.Minute); l.paidOn("p") != 1000 {
		t.Errorf("it was paid %d", l.paidOn("p"))
	}
}
