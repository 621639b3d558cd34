package report

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/check"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/lab/world"
)

func TestEachWayOfMispayingAWatchedPolicyMissesALimit(t *testing.T) {
	s, err := scenario.Parse([]byte("policies: {count: 10}\nload: {rate: 0}\ncatastrophes: [{places: 2, policies: 20}]\nexpect: {watch_last_s: 30}"))
	if err != nil {
		t.Fatal(err)
	}
	tr := traffic.New(s, world.New(s))
	debts := tr.Debts(traffic.Payer)
	type events = []check.Event
	for name, c := range map[string]struct {
		spoil func(events) events
		want  []string
	}{
		"none":            {func(e events) events { return e }, nil},
		"slow":            {func(e events) events { e[0].Got++; return e }, []string{"watch_last_s"}},
		"never":           {func(e events) events { return e[1:] }, []string{"watch_missed", "watch_last_s"}},
		"short":           {func(e events) events { e[0].Paid--; return e }, []string{"watch_missed", "watch_last_s"}},
		"after the drain": {func(e events) events { e[0].Got = time.Hour; return e }, []string{"watch_missed", "watch_last_s"}},
		"twice":           {func(e events) events { return append(e, e[0]) }, []string{"paid_twice", "watch_wrong"}},
		"another policy":  {func(e events) events { return append(e, check.Event{Contract: "other", Award: 1, Paid: 1}) }, []string{"watch_wrong"}},
		"before the news": {func(e events) events { e[0].Got = time.Second; return e }, []string{"watch_missed", "watch_wrong", "watch_last_s"}},
	} {
		var payments events
		for _, id := range slices.Sorted(maps.Keys(debts)) {
			payments = append(payments, check.Event{Contract: id, Award: debts[id].Sum, Paid: debts[id].Sum, Got: 90 * time.Second})
		}
		receipts := NewReceipts(tr, traffic.Payer, s.Duration+s.Drain)
		for _, e := range c.spoil(payments) {
			receipts.Add(e)
		}
		r := New(Run{Scenario: s, Traffic: tr, Watches: []Watches{receipts.Tally()}})
		if !slices.Equal(r.Missed, c.want) || int(*r.WatchOwed) != len(debts) {
			t.Errorf("%s: of %v owed, it missed %v", name, *r.WatchOwed, r.Missed)
		}
	}
}
