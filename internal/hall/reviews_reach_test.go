package hall_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

func (c *court) coverInTiers() { c.coverInTiersWith("") }

func (c *court) coverInTiersWith(more string) {
	const tiers = `[{"magnitude": 6, "payout": 100}, {"magnitude": 7, "payout": 1000}, {"magnitude": 8, "payout": 2000}]`
	c.cover("p", exampleText("earthquake_cover")+more, `{"feed": "http://a.example/quakes", "tiers": `+tiers+`}`)
}

func (c *court) listShocks(site string, shocks ...[]any) {
	c.web[site+"/quakes"] = source.Page{Outcome: source.Read, Values: slices.Concat(shocks...)}
}

func (c *court) moveParams(params string, earlier record.Earlier) {
	c.send(record.Request{Kind: record.Move, App: "payer", Subject: "p", Body: fmt.Appendf(nil, `{"params": %s, "earlier": %q}`, params, earlier)}, nil)
}

func (c *court) moveToSites(sites string, earlier record.Earlier) {
	c.moveParams(`{"sites": `+addressList(sites, "")+`}`, earlier)
}

func TestSilenceUpholdsATwinThatNothingWasReadAgainst(t *testing.T) {
	aftershockBecomes := func(revised []any) func(*court) {
		return func(c *court) {
			c.alone = false
			c.listShocks("a", namedShock(7.1, 0, "main"), namedShock(6.1, 49*time.Hour, "after"))
			c.coverInTiers()
			main, after := c.accepted(c.claim(), 1000), c.accepted(c.claimOn("p", `{"day": "2027-01-07"}`), 100)
			c.listShocks("a", revised)
			c.overturn(after)
			c.expectReviews(main, 1000, 1)
		}
	}
	payersSitesRetract := func(times int, trueSites string, paid int64) func(*court) {
		return func(c *court) {
			long, short := closedHours(55), closedHours(31)
			c.board(long, long, long, long, long, long)
			c.coverByPages("a b c", "")
			id := c.accepted(c.claim(), 1000)
			c.moveToSites("d e f", record.Offer)
			var decoys []record.QuestionID
			for range times {
				decoys = append(decoys, c.claimOn("p", `{"@edition": 2}`))
			}
			c.accepted(decoys[times-1], 1000)
			c.board(trueSites, trueSites, trueSites, short, short, short)
			for _, decoy := range slices.Backward(decoys) {
				c.appeal(certificate.Payer, decoy)
			}
			c.expectFinal(id, paid)
		}
	}
	inCourt(t, map[string]func(*court){
		"an aftershock is lowered":      aftershockBecomes(namedShock(5.9, 49*time.Hour, "after")),
		"an aftershock is redated":      aftershockBecomes(namedShock(6.1, 49*time.Hour+time.Second, "after")),
		"the payer's own sites retract": payersSitesRetract(1, "There is no news.", 1000),
		"in more appeals than are kept": payersSitesRetract(12, "There is no news.", 1000),
		"so do the true ones":           payersSitesRetract(1, closedHours(31), 0),
	})
}

// The payer's own feed has ten shocks, each a twin of the next alone. Each review opens a window, late in which the payer appeals again.
func TestReviewsUnderOneEditionHoldUpNoOther(t *testing.T) {
	known.Bug(t, "TWIN4", "the claim waited")
	const window, apart = 20 * time.Second, 100 * time.Hour
	c, sizes := newCourt(t, 4), slices.Repeat([]float64{7.1}, 10)
	began := func(n int) time.Duration { return time.Duration(n-len(sizes)) * apart }
	list := func() {
		var rows []any
		for n, size := range sizes {
			rows = append(rows, namedShock(size, began(n), fmt.Sprint(n))...)
		}
		c.listShocks("b", rows)
	}
	list()
	c.listShocks("a", namedShock(7.1, apart, "main"))
	c.coverInTiers()
	c.moveParams(`{"feed": "http://b.example/quakes"}`, record.Offer)
	var decoys []record.QuestionID
	for n := range sizes {
		decoys = append(decoys, c.claimOn("p", fmt.Sprintf(`{"@edition": 2, "day": %q}`, january(5).Add(began(n)).Format(time.DateOnly))))
	}
	id, accepted := c.accepted(c.claimOn("p", `{"@edition": 1}`), 1000), c.now
	for n, decoy := range decoys[:len(decoys)-1] {
		c.run(window / 2)
		if q := c.hall.Record(decoy); q == nil || c.hall.MayFile(q, certificate.Payer, "payer") != nil {
			break
		}
		sizes[n], sizes[n+1] = 5, 8.1
		list()
		c.overturn(decoy)
	}
	c.expectFinal(id, 1000)
	if waited := c.now.Sub(accepted); waited > 3*window {
		t.Errorf("the claim waited for %v", waited)
	}
}

// offerAGreaterShock returns a court whose policy has a feed with a slight shock, and is offered one with a great one.
func offerAGreaterShock(t *testing.T) *court {
	c := newCourt(t, 4)
	c.alone = false
	c.listShocks("a", namedShock(5, 0, "main"))
	c.listShocks("b", namedShock(8.1, 0, "main"))
	c.coverInTiers()
	c.moveParams(`{"feed": "http://b.example/quakes"}`, record.Offer)
	return c
}

func TestASecondCorrectionReachesTwinsThoughAnotherEditionWaits(t *testing.T) {
	t.Parallel()
	c := offerAGreaterShock(t)
	ids := []record.QuestionID{c.claim(), c.claim(), c.claim()}
	c.accepted(c.claimOn("p", `{"@edition": 1}`), 0)
	c.listShocks("b", namedShock(7.1, 0, "main"))
	c.overturn(ids[0])
	c.run(10 * time.Second)
	c.listShocks("b", namedShock(5, 0, "main"))
	c.overturn(ids[1])
	for _, id := range ids {
		c.expectFinal(id, 0)
	}
}

func TestASecondCorrectionReachesAFarTwinThoughAnotherEditionWaits(t *testing.T) {
	t.Parallel()
	c := offerAGreaterShock(t)
	first, second := c.claim(), c.accepted(c.claim(), 2000)
	c.listShocks("b", namedShock(7.1, 0, "main"))
	c.overturn(first)
	var empty record.QuestionID
	for range 16 {
		empty = c.claimOn("p", `{"@edition": 1}`)
	}
	c.accepted(empty, 0)
	twin := c.accepted(c.claim(), 1000)
	c.listShocks("b", namedShock(5, 0, "main"))
	c.overturn(second)
	c.expectFinal(twin, 0)
}

func TestSilenceUpholdsNoTwinWhoseOwnSourcesCorrectedIt(t *testing.T) {
	const quiet = "There is no news."
	long, short := closedHours(55), closedHours(31)
	movedTo := func(params string, paid int64, says ...string) func(*court) {
		return func(c *court) {
			c.board(long, long, long, long, long, long)
			c.coverByPages("a b c", "")
			twin := c.accepted(c.claim(), 1000)
			c.moveParams(params, record.Offer)
			id := c.accepted(c.claimOn("p", `{"@edition": 2}`), 1000)
			c.board(says...)
			c.overturn(id)
			c.board(quiet, quiet, quiet)
			c.expectReviews(twin, paid, 1)
		}
	}
	sites := func(names string) string { return `{"sites": ` + addressList(names, "") + `}` }
	inCourt(t, map[string]func(*court){
		"a site was added":               movedTo(sites("a b c d"), 0, short, short, short, short),
		"one was dropped":                movedTo(sites("a b"), 0, short, short),
		"one was replaced":               movedTo(sites("a b d"), 0, short, short, short, short),
		"but only the added ones say so": movedTo(sites("a b d e f"), 1000, long, quiet, quiet, short, short, short),
	})
}
