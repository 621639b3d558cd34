package traffic_test

import (
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/scenarios"
)

func plan(t testing.TB, source string) (*traffic.Traffic, *world.World) {
	t.Helper()
	s, err := scenario.Parse([]byte(source))
	if err != nil {
		t.Fatal(err)
	}
	w := world.New(s)
	return traffic.New(s, w), w
}

// measure returns the share of the questions that has each property.
func measure(tr *traffic.Traffic) map[string]float64 {
	shares, each := map[string]float64{}, 1/float64(tr.Len())
	for i := range tr.Len() {
		q := tr.Question(i)
		shares["reads"] += float64(len(q.Reads)) * each
		for name, has := range map[string]bool{
			q.Kind: true, "payable": q.Payable, "borderline": q.Borderline, "fraud": q.Fraud, "ambiguous": q.Ambiguous,
			"contested": q.Contested, "unique": len(q.Args) > 2, "hottest": q.Policy == &tr.Policies[0],
			"resend": q.Resend && q.ResendNode != q.Node,
		} {
			if has {
				shares[name] += each
			}
		}
	}
	return shares
}

func TestShares(t *testing.T) {
	type shares = map[string]float64
	const small = "duration: 20s\npolicies: {count: 700, places: 70"
	usual := shares{"payable": 0.1, "borderline": 0.01, "fraud": 0.01, "ambiguous": 0.005, "contested": 0.025, "resend": 0.01,
		"port_closure": 0.4, "flight_delay": 0.3, "wildfire_order": 0.2, "outage_cause": 0.1, "reads": 2}
	for name, c := range map[string]struct {
		source string
		want   shares
	}{
		"unique":  {small + "}", usual},
		"shared":  {small + "}\nload: {unique: 0}", usual},
		"skewed":  {small + ", skew: 1.2}\nload: {unique: 0.5}", usual},
		"hottest": {"duration: 20s\nload: {unique: 0.3}", shares{"hottest": 103.0 / 2000, "unique": 0.3}},
		"one policy": {"duration: 5s\npolicies: {count: 1, places: 1, kinds: {flight_delay: 1}}\nload: {unique: 0}",
			shares{"payable": 0.1, "borderline": 0.01, "fraud": 0.01}},
		"nothing denied": {small + "}\nload: {unique: 0.5, payable: 0.3, borderline: 0.4, fraud: 0.3}\nmodels: {ambiguous: 0}",
			shares{"payable": 0.3, "borderline": 0.4, "fraud": 0.3, "outage_cause": 0.1}},
		"no tolerance": {small + ", kinds: {outage_cause: 1, wildfire_order: 1}}\nload: {unique: 0.5}",
			shares{"payable": 0.1, "borderline": 0, "fraud": 0.01}},
		"all ambiguous": {small + "}\nload: {rate: 100, unique: 0.5}\nmodels: {ambiguous: 1}", shares{"ambiguous": 1}},
		"story": {"policies: {count: 1}\nload: {rate: 0, fraud: 0.05}\nstories: [{}]",
			shares{"payable": 0.8, "borderline": 0.01, "fraud": 0.05, "unique": 0.5, "port_closure": 0.4, "outage_cause": 0.1}},
		"small story": {"policies: {count: 1}\nload: {rate: 0}\nstories: [{claims: 525, policies: 175, places: 5}]",
			shares{"payable": 0.8, "borderline": 0.01, "fraud": 0.01}},
		"restless story": {"policies: {count: 1}\nload: {rate: 0}\nstories: [{claims: 3000, policies: 500, payable: 0.3, correct_every: 1s, settles_after: 1m}]",
			shares{"payable": 0.3, "borderline": 0.01, "fraud": 0.01}},
	} {
		t.Run(name, func(t *testing.T) {
			tr, _ := plan(t, c.source)
			got := measure(tr)
			for key, want := range c.want {
				t.Logf("%s: %.4f", key, got[key])
				if allowed := 4*math.Sqrt(max(0, want*(1-want))/float64(tr.Len())) + 1e-6; math.Abs(got[key]-want) > allowed {
					t.Errorf("%s: got %.4f, want %.4f", key, got[key], want)
				}
			}
		})
	}
}

func TestArrivalsArePoissonAndFollowTheSteps(t *testing.T) {
	tr, _ := plan(t, "duration: 30s\npolicies: {count: 9}\nload: {rate: 500, steps: [{at: 20s, rate: 0}, {at: 10s, rate: 2000}, {at: 1h}]}")
	var counts [3]float64
	long := 0.0
	for i := 1; i < tr.Len(); i++ {
		counts[tr.At(i)/(10*time.Second)]++
		if gap := tr.At(i) - tr.At(i-1); gap < 0 {
			t.Fatalf("question %d is out of order", i)
		} else if tr.At(i) > 10*time.Second && gap > time.Second/2000 {
			long++
		}
	}
	if math.Abs(counts[0]-5000) > 280 || math.Abs(counts[1]-20000) > 560 || counts[2] != 0 || math.Abs(long/counts[1]-1/math.E) > 0.014 {
		t.Errorf("counts %v, with %v gaps over the mean", counts, long)
	}
}

func TestCopiesAgreeAndKeysDiffer(t *testing.T) {
	one, _ := plan(t, string(scenarios.Source("smoke")))
	other, _ := plan(t, string(scenarios.Source("smoke")))
	keys := map[string]bool{}
	for i := range one.Len() {
		q := one.Question(i)
		if !reflect.DeepEqual(q, other.Question(i)) || keys[q.Key] {
			t.Fatalf("question %d: %+v", i, q)
		}
		keys[q.Key] = true
	}
}

func TestAppeals(t *testing.T) {
	const n = 50_000
	tr, _ := plan(t, "policies: {count: 1}\nload: {rate: 0}\nappeals: {wronged: 0.5}")
	for _, c := range []struct {
		decided int
		wrong   bool
		want    float64
	}{{0, false, 0.05}, {0, true, 0.525}, {1, false, 0.25}, {2, true, 0}} {
		got := 0.0
		for i := range n {
			if appeal, filed := tr.Appeal(i, 0, c.decided, c.wrong); filed && appeal.After < 2500*time.Millisecond {
				got += 1.0 / n
			}
		}
		if math.Abs(got-c.want) > 4*math.Sqrt(c.want*(1-c.want)/n) {
			t.Errorf("%+v: got %.4f", c, got)
		}
	}
}

func BenchmarkPeak(b *testing.B) {
	for b.Loop() {
		tr, _ := plan(b, string(scenarios.Source("peak")))
		for i := range tr.Len() {
			tr.Question(i)
		}
	}
}
