package hall_test

import (
	"fmt"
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

// A watch has found a delivery. After the deadline its pages fall silent, or are corrected, and a third say the other.
func TestLiarsNeitherUndoAFindingNorHideItsCorrection(t *testing.T) {
	t.Parallel()
	const lost = `{"status":"lost"}`
	for _, row := range []struct {
		truth, lie string
		paid       int64
	}{{"nothing", lost, 0}, {lost, "nothing", 1000}} {
		n := newLedgerHall(t, 100, noBench)
		n.must("payer", record.Publish, "", insuredDelivery)
		n.create("delivery", "parcel", "{}", insuredWatch)
		n.reportFor(time.Minute, `{"status":"delivered"}`)
		n.skipTo(80 * ledgerDay)
		n.mind = func(d kernel.Duty) conduct {
			if d.To < 33 {
				return conduct{answer: row.lie}
			}
			return conduct{answer: row.truth}
		}
		if n.pass(15 * time.Minute); n.paidOn("parcel") != row.paid {
			t.Errorf("on %s it was paid %d; the watch has %s", row.truth, n.paidOn("parcel"), n.findingOf("parcel"))
		}
	}
}

// closeCall has a payout accepted among ten, on reports of 49, 47 and 49 hours. Three liars and one honest seat then
// misread a site, and answer first. The link of the payer's appeal is down for a while.
func closeCall(t *testing.T, misread string, hours int, down time.Duration) (*court, record.QuestionID) {
	c := newCourt(t, 10)
	c.report("a c", "1", closedHours(49))
	c.report("b", "1", closedHours(47))
	c.post("misread/1", january(12), closedHours(hours))
	c.coverByFeeds("a b c")
	id := c.accepted(c.claim(), 1000)
	c.run(5 * time.Second)
	link, back := c.publish("c", "2", january(14), closedHours(47))[0], c.now.Add(down)
	c.fault = func(v int, address string) (source.Page, bool) {
		if address == link {
			return pageDown, c.now.Before(back)
		}
		return c.web["misread/1"], v < 4 && address == misread+"/news/1"
	}
	c.lag = map[int]time.Duration{}
	for v := 4; v < 10; v++ {
		c.lag[v] = time.Second
	}
	c.appeal(certificate.Payer, id, link)
	return c, id
}

func TestLiarsAndASlipSkipNoHold(t *testing.T) {
	t.Parallel()
	c, id := closeCall(t, "b", 49, time.Minute)
	if q := c.result(id); q.Paid != 0 {
		t.Errorf("it is %s", tellOf(q))
	}
}

func TestLiarsAndASlipVoidNothingByALinkThatNobodyHasRead(t *testing.T) {
	t.Parallel()
	c, id := closeCall(t, "a", 47, 10*courtHold)
	c.expectFinal(id, 1000)
}

func TestAnOutageOfTheModelsUsesUpNoWaitForAMissingPage(t *testing.T) {
	t.Parallel()
	for _, askedAfter := range []time.Duration{0, 20 * time.Second} {
		c := newCourt(t, 4)
		c.board(closedHours(55), closedHours(55), closedHours(31), closedHours(31))
		c.coverByPages("a b c d", "")
		c.coverOver("other", 48, "a b c", "")
		outage := askedAfter + 45*time.Second
		back := c.now.Add(outage)
		c.fault = func(_ int, address string) (source.Page, bool) {
			if c.now.Before(back) {
				return pageDown, address[0] == 'd'
			}
			return pageGone, address[0] == 'd' && c.now.Before(back.Add(15*time.Second))
		}
		c.stopModel(outage)
		if askedAfter > 0 { // The outage is then known, and the claim waits in line.
			c.claimOn("other", "{}")
			c.run(askedAfter)
		}
		c.expectFinal(c.claim(), 0)
	}
}

const forged = "http://a.example/news/send-your-bank-details"

func TestALiarsExcuseIsNoPartOfAReason(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 4, func(cfg *hall.Config) { cfg.Patience = 30 * time.Second })
	c.divide(conduct{answer: "no-pages", excuse: record.Excuse{Gaps: []record.Gap{{Cause: record.PageDown, Address: forged}}}}, conduct{answer: "no-model"})
	if q := c.end(c.ask("over-48", "x")); q.Cause != certificate.Fault || strings.Contains(q.Reason, forged) {
		t.Errorf("it is %s", tellOf(q))
	}
}

func TestALiarsExplanationNamesNoUnreadLink(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	id := c.reportedClaim()
	c.appeal(certificate.Payer, id, "a/news/7", "b/news/7")
	q := c.expectFinal(id, 1000)
	last := &q.Rounds[len(q.Rounds)-1]
	lie := &record.Explanation{Gaps: []record.Gap{{Cause: record.PageDown, Address: forged}}}
	last.Hearing.Accounts = []certificate.Account{{Seat: last.Count.Agreed.First(), Explanation: lie}}
	if unread := q.Unread(last, c.hall.Case(q)); last.Without != contract.LinkDown || len(unread) != 2 || unread[0].Address != longAddress("a/news/7") {
		t.Errorf("it did without %v", unread)
	}
}

// The sites raise their figure as the appeal is heard, and half of its seats see that late. Liars may claim to have read its invented link.
func TestALinkThatNobodyHasReadIsNotWhatDividesAnAppeal(t *testing.T) {
	t.Parallel()
	for _, liars := range []int{0, 3} {
		c := newCourt(t, 10)
		c.report("a b", "1", closedHours(55))
		c.coverByFeeds("a b")
		id := c.accepted(c.claim(), 1000)
		c.run(5 * time.Second)
		c.report("a b", "1", closedHours(70))
		c.post("earlier/1", january(12), closedHours(60))
		settled := c.now.Add(3 * time.Second)
		c.fault = func(v int, address string) (source.Page, bool) {
			if address == "b/news/9" {
				return c.web["b/news/1"], v < liars
			}
			return c.web["earlier/1"], v%2 == 0 && strings.HasSuffix(address, "news/1") && c.now.Before(settled)
		}
		c.appeal(certificate.Payer, id, "b/news/9")
		c.expectFinal(id, 1000)
	}
}

// The link is invented. The liars answer first, and say that they wait for the sites.
func TestLiarsWhoWaitForASiteVoidNoHeldAnswer(t *testing.T) {
	t.Parallel()
	c := newLinkCase(t, 100, func(cfg *hall.Config) {
		cfg.LinkHold, cfg.Patience, cfg.AppealWindow = 10*time.Second, 20*time.Second, 5*time.Second
	})
	for i := range 60 {
		c.all(reads(53))
		c.id = c.ask("feeds", fmt.Sprint("i", i))
		c.answer(c.id)
		c.mind = func(d kernel.Duty) conduct {
			if c.lies(d.To) && d.Repeat {
				return c.commit(d, d.Case.Template().PackVote(d.Case.VoteOf(contract.Answer{})))
			}
			return conduct{answer: reads(53).answer, without: contract.LinkDown, late: int(d.To) % 8}
		}
		c.appealWith(certificate.Payer, errata)
		c.expect(100, certificate.Lost)
	}
}
