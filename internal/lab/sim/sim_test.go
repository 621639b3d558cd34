package sim

import (
	"bytes"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/lab/check"
	"github.com/tallyhall/tallyhall/internal/lab/dice"
	"github.com/tallyhall/tallyhall/internal/lab/report"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/scenarios"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func parse(source string) *scenario.Scenario { return must(scenario.Parse([]byte(source))) }

func options() Options { return Options{LogDelay: time.Second} }

// play runs a scenario, and fails if it breaks a promise.
func play(t *testing.T, s *scenario.Scenario, o Options) *report.Report {
	t.Helper()
	r := must(Run(t.Context(), s, o))
	if r.Violations > 0 || r.Unfinished > 0 || r.Acknowledged == 0 {
		var out strings.Builder
		r.Print(&out)
		t.Fatal(out.String())
	}
	return r
}

func TestSmoke(t *testing.T) {
	if r := play(t, parse(string(scenarios.Source("smoke"))), options()); len(r.Missed) > 0 {
		t.Errorf("missed %v", r.Missed)
	}
}

// everything has each liar, and each fault.
const everything = `
duration: 60s
cluster: {validators: 40}
policies: {count: 100, places: 20}
load: {rate: 10, fraud: 0.1, resend: 0.2}
appeals: {share: 0.1, wronged: 0.5}
stories: [{at: 5s, claims: 100, over: 20s, places: 2, policies: 10}]
faults:
  liars: {cheat: 0.025, sleeper: 0.025, contrarian: 0.025, withhold: 0.025, lazy: 0.05,
          silent: 0.025, equivocate: 0.025, censor: 0.025, spam: 0.025, deceive: 0.025}
  events:
    - {at: 3s, do: kill, share: 0.15, for: 4s}
    - {at: 8s, do: wipe, share: 0.05, for: 2s}
    - {at: 11s, do: rollback, share: 0.05, for: 2s}
    - {at: 14s, do: partition, share: 0.2, for: 5s}
    - {at: 20s, do: partition, share: 0.5, for: 5s}
    - {at: 26s, do: pause, share: 0.2, for: 5s}
    - {at: 32s, do: web_outage, share: 1, for: 5s}
    - {at: 38s, do: model_outage, share: 0.25, for: 5s}
    - {at: 44s, do: clock_skew, share: 0.1, by: 30s, for: 5s}
    - {at: 52s, do: kill, share: 1, for: 3s}
`

func TestOneSeedGivesOneRun(t *testing.T) {
	run := func(cores int, source string) (digest string, said []byte) {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
		var history, explanation bytes.Buffer
		o := options()
		o.History, o.Explain, o.Slowest = check.NewHistory(&history), &explanation, 3
		digest = play(t, parse(source), o).RecordDigest
		if err := o.History.Flush(); err != nil {
			t.Fatal(err)
		}
		return digest, append(history.Bytes(), explanation.Bytes()...)
	}
	digest, said := run(1, everything)
	if again, saidAgain := run(7, everything); again != digest || !bytes.Equal(said, saidAgain) {
		t.Errorf("1 core gave %s and %d bytes of history; 7 gave %s and %d", digest, len(said), again, len(saidAgain))
	}
	if other, _ := run(2, everything+"seed: 2"); other == digest {
		t.Error("another seed gave the same record")
	}
}

func TestTheLogHaltsWithoutTwoThirds(t *testing.T) {
	for _, fault := range []string{"partition", "kill", "pause"} {
		t.Run(fault, func(t *testing.T) {
			r := play(t, parse(`
duration: 40s
cluster: {validators: 9, appeal_window: 1s}
policies: {count: 20, places: 5}
load: {rate: 5}
faults: {paused: {share: 0}, events: [{at: 15s, do: `+fault+`, share: 0.34, for: 15s}]}`), options())
			ended := func(from, until int) (n int) {
				for _, second := range r.Timeline[from:until] {
					n += second.Ended
				}
				return n
			}
			// Clients take a few seconds to find the ends that were sealed before the halt.
			if before, during := ended(0, 15), ended(25, 30); before == 0 || during > 0 {
				t.Errorf("%d ended before the halt, and %d during it", before, during)
			}
		})
	}
}

func TestAnOverloadedNetworkRefuses(t *testing.T) {
	r := play(t, parse(`
duration: 20s
cluster: {validators: 10}
policies: {count: 50, places: 10}
load: {rate: 40, resend: 0.5}
models: {slots: 12}`), options())
	if *r.RefusedShare == 0 {
		t.Error("nothing was refused")
	}
}

func TestAnAppealCountsThoughItsClientMissedTheWindow(t *testing.T) {
	r := play(t, parse(`
duration: 10s
cluster: {validators: 7, appeal_window: 0s}
policies: {count: 20, places: 5}
load: {rate: 10, payable: 0, borderline: 0, fraud: 0}
models: {ambiguous: 0}
appeals: {share: 1, again: 0}`), options())
	if r.AppealsFiled < r.Final {
		t.Errorf("%d finals had %d appeals, and each should have had one", r.Final, r.AppealsFiled)
	}
}

func TestCallsToAModelThatIsDownAreCounted(t *testing.T) {
	s := parse("{cluster: {validators: 7}, policies: {count: 1}, faults: {events: [{at: 0s, do: model_outage, share: 1}]}}")
	v := newValidator(newStage(s, options()), 0)
	v.now = time.Second
	if v.call(new(judge.Call)); v.served.calls != 1 {
		t.Errorf("%d calls were counted, where the world's server counts one", v.served.calls)
	}
}

// A story is corrected every four seconds, which is less than a hearing takes to climb.
func TestAStoryThatIsCorrectedIsReadAgain(t *testing.T) {
	t.Parallel()
	r := play(t, parse(`
cluster: {validators: 40}
duration: 60s
load: {rate: 10}
stories: [{at: 5s, claims: 600, over: 50s, places: 20, revise_every: 0s, correct_every: 4s}]`), options())
	if *r.UndeterminedShare > 0.001 {
		t.Errorf("%v of the clear claims ended undetermined", *r.UndeterminedShare)
	}
}

func TestNoCheaterIsPaid(t *testing.T) {
	s := must(parse(string(scenarios.Source("cheaters"))).With(scenario.Overrides{Validators: 100, Rate: 100, Duration: 20 * time.Second}))
	if r := play(t, s, options()); r.CheatersPaid > 0 || r.LiarActs[scenario.Cheat] < r.FraudClaims {
		t.Errorf("%d of %d cheaters were paid, after %d lies", r.CheatersPaid, r.FraudClaims, r.LiarActs[scenario.Cheat])
	}
}

// This is at the full size and length. The run is fixed by its seed, but any change
// of steering gives it another course, and one seed in three keeps the limit. So a pass is no error.
func TestTheWrongedWaitNoLongerThanTheirLimit(t *testing.T) {
	known.Long(t)
	known.BugByTiming(t, "H41", "the p99 wait is")
	runtime.GOMAXPROCS(min(4, runtime.GOMAXPROCS(0))) // It has a process to itself, but not the machine.
	TuneHeap(t.Context())
	s := must(parse(string(scenarios.Source("wronged"))).With(scenario.Overrides{Seed: new(int64(8101))}))
	r := play(t, s, options())
	t.Logf("the p99 wait is %.1f s, and the limits that it missed are %q", *r.WaitP99, r.Missed)
	if slices.Contains(r.Missed, "wait_p99_s") {
		t.Fail()
	}
}

// Among 100, about one seed in fifteen misses the limit, and takes seconds. The first here did when this was written.
func TestTheWrongedKeepToTheirLimitOnEverySeed(t *testing.T) {
	known.Long(t)
	known.BugByTiming(t, "H41", "the p99 wait is")
	for seed := int64(26); seed < 56; seed++ {
		s := must(parse(string(scenarios.Source("wronged"))).With(scenario.Overrides{Validators: 100, Rate: 100, Duration: 20 * time.Second, Seed: &seed}))
		if r := play(t, s, options()); slices.Contains(r.Missed, "wait_p99_s") {
			t.Fatalf("on seed %d the p99 wait is %.1f s", seed, *r.WaitP99)
		}
	}
}

func TestThePeakKeepsToItsLimitsAmong400(t *testing.T) {
	known.Long(t)
	known.BugByTiming(t, "H57", "it missed")
	wantKeptAmong400(t, "peak", 5531, 45*time.Second, "wait_p50_s", "wait_p99_s", "story_wait_p99_s", "seats_per_question")
}

func TestThriftyClaimsKeepToTheirLimitsAmong400(t *testing.T) {
	known.Long(t)
	known.BugByTiming(t, "H57", "it missed")
	wantKeptAmong400(t, "thrifty", 5531, 20*time.Second, "pages_read_per_question", "wait_p99_s")
}

func TestABookKeepsToItsPagesAmong400(t *testing.T) {
	known.Long(t)
	known.BugByTiming(t, "H57", "pages_read_per_question")
	wantKeptAmong400(t, "book", 5531, 20*time.Second, "pages_read_per_question")
}

func TestTargetedClaimsKeepToTheirWaitAmong400(t *testing.T) {
	known.Long(t)
	known.BugByTiming(t, "H57", "it missed")
	wantKeptAmong400(t, "targeted", 1, 20*time.Second, "wait_p99_s")
}

func TestWhatIsTakenInAnOverloadKeepsToItsWaitAmong400(t *testing.T) {
	known.Long(t)
	known.BugByTiming(t, "H57", "it missed")
	wantKeptAmong400(t, "overload", 7243, 62*time.Second, "acknowledged_wait_p99_s")
}

func TestAMillionPoliciesAreNotRefusedAmong400(t *testing.T) {
	known.Long(t)
	wantKeptAmong400(t, "large", 5531, 6*time.Second, "refused_share")
}

// wantKeptAmong400 plays the start of a scenario at its full size. No other test may be running in its process.
func wantKeptAmong400(t *testing.T, name string, seed int64, duration time.Duration, limits ...string) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(3, runtime.GOMAXPROCS(0))))
	TuneHeap(t.Context())
	s := must(parse(string(scenarios.Source(name))).With(scenario.Overrides{Validators: 400, Seed: &seed, Duration: duration}))
	if r := play(t, s, options()); slices.ContainsFunc(r.Missed, func(limit string) bool { return slices.Contains(limits, limit) }) {
		t.Errorf("it missed %q", r.Missed)
	}
}

// A mark lets any failure pass, so those scenarios are held to all of their limits here.
func TestScenariosThatAreTooSlowAmong400KeepTheirLimitsAmong40(t *testing.T) {
	known.Long(t)
	for _, name := range []string{"peak", "thrifty", "book", "targeted", "overload"} {
		s := must(parse(string(scenarios.Source(name))).With(scenario.Overrides{Validators: 40}))
		if r := play(t, s, options()); len(r.Missed) > 0 {
			t.Errorf("%s missed %q", name, r.Missed)
		}
	}
}

// A mark lets any failure pass, so the scenario's other limits are held here.
func TestNoWrongedClaimIsStoppedOrRefused(t *testing.T) {
	known.Long(t)
	s := must(parse(string(scenarios.Source("wronged"))).With(scenario.Overrides{Validators: 100, Rate: 100, Duration: 20 * time.Second}))
	r := play(t, s, options())
	if r.TargetedUndetermined > 0 || slices.ContainsFunc(r.Missed, func(limit string) bool { return limit != "wait_p99_s" }) {
		t.Errorf("missed %v", r.Missed)
	}
}

// Four validators cannot keep promise 6, and say so. If nobody is paid there, the liars are too weak.
func TestCheatersBeatANetworkThatIsTooSmall(t *testing.T) {
	r := play(t, parse(`
duration: 20s
cluster: {validators: 4}
policies: {count: 50, places: 10}
load: {rate: 20, fraud: 0.5}
web: {sources: 1, injected: 1}
models: {gullible: 0.5}
faults: {paused: {share: 0}, liars: {cheat: 0.25}}`), options())
	if r.CheatersPaid < r.FraudClaims/4 {
		t.Errorf("only %d of %d cheaters were paid", r.CheatersPaid, r.FraudClaims)
	}
}

func TestRecordsTakeTheDelay(t *testing.T) {
	const delay, records = time.Second, 10_000
	roll := dice.New(1)
	table := newTimetable(roll, delay, 0, time.Minute+2*delay)
	var total time.Duration
	for i := range records {
		sent := roll.For("sent").Nth(i).Within(time.Minute)
		took := table.turns[table.landing(sent, roll.For("aim").Nth(i))] - sent
		if total += took; took < delay/2 || took > delay*3/2 {
			t.Fatalf("a record took %v", took)
		}
	}
	if mean := total / records; (mean - delay).Abs() > delay/50 {
		t.Errorf("records took %v on average", mean)
	}
}

func TestALogWithoutDelay(t *testing.T) {
	o := options()
	o.LogDelay = 0
	play(t, parse("{duration: 5s, cluster: {validators: 7}, policies: {count: 10, places: 2}, load: {rate: 5}}"), o)
}

func TestPagesCarryTheirFacts(t *testing.T) {
	const url = "http://harbour-times.example/port/kessa/latest"
	page, _ := world.ParseURL(url)
	facts := world.Facts{
		Incident: page.Incident, Site: page.Site, Identity: page.Identity(), Status: world.Ambiguous, Revision: 3, Injected: true,
		Value: world.Value{Closed: true, Hours: 53.1}, Other: world.Value{Minutes: 0.3}, Demand: world.Value{Level: world.Order, Cause: 2},
	}
	facts.Identity.Dating, facts.Hedge = world.ByWeek, world.Nearly
	text := write(url, &facts)
	if got := read(judge.Page{URL: url, Text: text}); got != facts {
		t.Errorf("wrote %+v, and read %+v", facts, got)
	}
	if facts.Revision++; strings.Contains(write(url, &facts), text) {
		t.Error("a passage outlived its revision")
	}
}
