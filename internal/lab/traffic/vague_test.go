package traffic_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
)

func TestVaguenessExcusesOnlyAnUnresolvedClaim(t *testing.T) {
	tr, w := plan(t, `
duration: 1s
cluster: {validators: 8}
policies: {count: 50, places: 10, kinds: {port_closure: 1}}
load: {rate: 400, payable: 0.5, borderline: 0}
web: {undated: 0.3, roughly_dated: 0.3, approximate: 0.3}
models: {ambiguous: 0}
`)
	seen := map[[2]bool]bool{}
	for i := range tr.Len() {
		q := tr.Question(i)
		truth := w.Truth(q.Incident, 0)
		var terms struct{ Payout int64 }
		check(t, json.Unmarshal(q.Policy.Params, &terms))
		if !truth.Value.Closed {
			continue
		}
		seen[[2]bool{q.Vague, q.Payable}] = true
		mark := func(daysOff int, over float64, award int64, outcome client.Outcome) traffic.Mark {
			day := func(n int) string { return truth.Identity.Beginning().AddDate(0, 0, daysOff+n).Format(time.RFC3339) }
			answer := fmt.Appendf(nil, `{"closed":true,"began":{"at_least":%q,"at_most":%q},"hours":{"over":%v}}`, day(-3), day(3), truth.Value.Hours+over)
			return tr.Grade(q, traffic.Final{Answer: answer, Award: award, Outcome: outcome}, q.At).Mark
		}
		either := func(is bool, then, otherwise traffic.Mark) traffic.Mark {
			return map[bool]traffic.Mark{true: then, false: otherwise}[is]
		}
		for name, marks := range map[string][2]traffic.Mark{
			"paid":            {mark(0, -1, terms.Payout, client.OutcomeAwarded), either(q.Payable, traffic.Right, traffic.Wrong)},
			"denied":          {mark(0, -1, 0, client.OutcomeDenied), either(q.Payable, traffic.Wrong, traffic.Right)},
			"unresolved":      {mark(0, -1, 0, client.OutcomeUnresolved), either(q.Payable && !q.Vague, traffic.Wrong, traffic.Inconclusive)},
			"in another week": {mark(7, -1, 0, client.OutcomeUnresolved), traffic.Wrong},
			"too long":        {mark(0, 5, 0, client.OutcomeUnresolved), traffic.Wrong},
		} {
			if marks[0] != marks[1] {
				t.Fatalf("%s is %v, and not %v, for %+v", name, marks[0], marks[1], q.Labels)
			}
		}
		if q.Vague && !q.Contested {
			t.Fatalf("it is vague, and must be settled all the same: %+v", q.Labels)
		}
	}
	if len(seen) < 4 {
		t.Errorf("of vague and payable claims, there were only %v", seen)
	}
}

func TestOnlyPagesThatProveTooLittleMakeAClaimVague(t *testing.T) {
	for web, want := range map[string]bool{"undated: 1": true, "roughly_dated: 1": false, "undated: 0": false} {
		tr, _ := plan(t, "{duration: 1s, cluster: {validators: 8}, policies: {count: 50, places: 10}, load: {rate: 200, payable: 0.5}, web: {"+web+"}}")
		for i := range tr.Len() {
			if q := tr.Question(i); q.Payable && q.Vague != want {
				t.Fatalf("with %s, a claim has the labels %+v", web, q.Labels)
			}
		}
	}
}
