package traffic_test

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/lab/world"
)

func TestRepeatsTargetsAndPleasHaveTheirShares(t *testing.T) {
	tr, _ := plan(t, "duration: 20s\nload: {repeat: 0.1, targeted: 0.2, pleading: 0.5, fraud: 0.1, payable: 0.3}\nstories: [{at: 0s, claims: 3000}]")
	n, claimed := map[string]float64{}, map[world.Incident]*traffic.Policy{}
	for i := range tr.Len() {
		q := tr.Question(i)
		claim, _ := tr.Oracle().Lookup(q.Policy.ID, q.Args, q.At)
		if claim.Targeted != q.Targeted || q.Story && q.Targeted || q.Pleading != (q.Statement != "") {
			t.Fatalf("%+v, and the liars know %+v", q, claim)
		}
		if q.Story {
			continue
		}
		if q.Repeat != (claimed[q.Incident] == q.Policy) {
			t.Fatalf("%+v was claimed before by %v", q, claimed[q.Incident])
		}
		claimed[q.Incident] = q.Policy
		for name, is := range map[string]bool{"all": true, "repeat": q.Repeat, "alias": bytes.Contains(q.Args, []byte(q.Incident.Alias())),
			"payable": q.Payable, "targeted": q.Targeted, "fraud": q.Fraud, "pleading": q.Pleading} {
			if is {
				n[name]++
			}
		}
	}
	for _, share := range []struct {
		part, whole string
		want        float64
	}{{"repeat", "all", 0.1}, {"alias", "repeat", 0.5}, {"payable", "all", 0.3}, {"targeted", "payable", 0.2}, {"pleading", "fraud", 0.5}} {
		if got := n[share.part] / n[share.whole]; math.Abs(got/share.want-1) > 0.08 {
			t.Errorf("%s of %s: %.3f, want %v", share.part, share.whole, got, share.want)
		}
	}
}

func TestARangeCountsOnlyWithLiarsOrNoise(t *testing.T) {
	const ranges = `{"minutes":{"min":%v,"max":%v}}`
	for rest, want := range map[string]traffic.Mark{"": traffic.Wrong, "faults: {liars: {stealth: 0.1}}": traffic.Right} {
		tr, w := plan(t, "duration: 1s\npolicies: {count: 10, kinds: {flight_delay: 1}}\nmodels: {ambiguous: 0}\nload: {rate: 50, payable: 0, borderline: 0}\n"+rest)
		q := tr.Question(0)
		truth := w.Truth(q.Incident, 0).Value.Minutes
		final := traffic.Final{Answer: fmt.Appendf(nil, `{"minutes":%v}`, truth+13), Ranges: fmt.Appendf(nil, ranges, truth+4, truth+13)}
		if grade := tr.Grade(q, final, 0); grade.Mark != want || !grade.NumberOff || !grade.RightAward {
			t.Errorf("%q: %+v", rest, grade)
		}
		final.Ranges = fmt.Appendf(nil, ranges, truth+11, truth+13)
		if grade := tr.Grade(q, final, 0); grade.Mark != traffic.Wrong {
			t.Errorf("%q, with a range that misses: %+v", rest, grade)
		}
	}
}
