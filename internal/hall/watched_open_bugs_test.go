package hall_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
)

func TestAWatchWhoseFeedIsGoneIsFailing(t *testing.T) {
	known.Bug(t, "PLUG5", "it shows no trouble")
	c := newCourt(t, 4)
	c.cover("p", exampleText("earthquake_cover"), `{"feed": "http://a.example/quakes", "tiers": [{"magnitude": 6, "payout": 100}]}`)
	c.watchEvery(`{"every": "20s"}`)
	if c.run(2 * time.Minute); c.watching("p").Trouble == "" {
		t.Error("its only feed is gone, and it shows no trouble")
	}
}

func TestASweepAsksAPolicyWithItsSitesInAnotherOrder(t *testing.T) {
	known.Bug(t, "PLUG6", "b was paid 0")
	n := hallWith(t, strings.Replace(riverGauge, `sources: '["http://a.example/river", "http://b.example/river"]'`, "params: {sites: {type: list, of: url, min: 2}}\nsources: params.sites", 1))
	n.create("gauge", "a", `{"sites":["http://a.example/river","http://b.example/river"]}`)
	n.create("gauge", "b", `{"sites":["http://b.example/river","http://a.example/river"]}`)
	n.must("payer", record.AskAll, "a", "{}")
	if n.reportFor(20*time.Second, highWater); n.paidOn("b") != 1000 {
		t.Errorf("b was paid %d, and a %d", n.paidOn("b"), n.paidOn("a"))
	}
}

func TestAMarketPastItsCoverIsNotDeniedOnYes(t *testing.T) {
	known.Bug(t, "PLUG9", "a Yes is outside its cover")
	n := newLedgerHall(t, 4)
	n.publishExample("event_market")
	policy := fmt.Sprintf(`[{"id":"m","askers":["claimant"],"params":%s,%s}]`, insuredMarket("2027-03-31"), coverUntil(76*ledgerDay))
	if n.offer(n.sign("payer", record.Create, "event_market", policy)) != nil {
		return // To refuse such a cover would mend it too.
	}
	n.skipTo(80 * ledgerDay)
	if q := n.claimWith("m", "{}", `{"happened":true,"when":`+insuredAt(70*ledgerDay)+`}`); q.Outcome().Ruling.Notes(contract.OutsideCover) {
		t.Error("a Yes is outside its cover, though it happened within that")
	}
}
