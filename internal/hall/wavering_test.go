package hall_test

import (
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/record"
)

func TestAWatchRestsThoughTwoPaidShocksTakeTurnsAtBeingTheStronger(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 4)
	l.must("payer", record.Publish, "", string(examples.Source("earthquake_cover"))+"appeal_window: 10s\n")
	l.create("earthquake_cover", "p", quakeParams, `"watch":{"every":"1m"}`)
	l.skipTo(40 * ledgerDay)
	waver := func() int {
		before := len(l.final)
		for turn := range 30 {
			l.feed(feedShock(20*ledgerDay, 7.5-float64(turn%2)/2), feedShock(30*ledgerDay, 7+float64(turn%2)/2))
			l.pass(2 * time.Minute)
		}
		return len(l.final) - before
	}
	first, second := waver(), waver()
	if l.paidOn("p") != 2000 {
		t.Fatalf("it was paid %d", l.paidOn("p"))
	}
	if 2*second > first {
		t.Errorf("it never rests: %d claims in the first hour, and %d in the second", first, second)
	}
}
