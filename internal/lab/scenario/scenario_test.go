package scenario_test

import (
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/scenarios"
)

func parse(t *testing.T, source string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse([]byte(source))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestDefaultsAreThoseOfTheReadme(t *testing.T) {
	readme, err := os.ReadFile("../../../scenarios/README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, example, _ := strings.Cut(string(readme), "```yaml\n")
	example, _, _ = strings.Cut(example, "```")
	want := parse(t, "")
	want.Cluster.Patience = want.Patience() // which follows the drain unless it is given
	if got := parse(t, example); !reflect.DeepEqual(got, want) {
		t.Errorf("the README's example is not the default:\n%s", got.YAML())
	}
}

func TestEveryScenarioSurvivesScalingAndWritingOut(t *testing.T) {
	for _, name := range scenarios.Names() {
		s, err := parse(t, string(scenarios.Source(name))).With(scenario.Overrides{Validators: 7})
		if err != nil {
			t.Fatal(err)
		}
		if again := parse(t, string(s.YAML())); !reflect.DeepEqual(s, again) {
			t.Errorf("%s came back as\n%s", name, again.YAML())
		}
	}
}

func TestErrorsNameTheLine(t *testing.T) {
	for source, want := range map[string]string{
		"seed: 1\nlod: {}":                                      "line 2: lod: unknown key",
		"load:\n  rate: 1\n  fraud: 1.5":                        "line 3: load.fraud: 1.5 is an impossible share",
		"seed: 1\nload: {fraud: 0.95}":                          "line 2: load.payable: payable, borderline and fraud never overlap",
		"load: {fraud: 0.3}\nstories:\n  - at: 1s":              "line 3: stories[0].payable",
		"faults:\n  liars: {cheat: 0.2, lazy: 0.14}":            "line 2: faults.liars: they add up to 0.34",
		"faults:\n  liars:\n    rude: 0.1":                      "line 3: faults.liars.rude: unknown key",
		"faults:\n  events:\n    - {do: kill}\n    - {do: zap}": "line 4: faults.events[1].do: must be one of",
		"expect:\n  wait_p98_s: 3":                              "line 2: expect.wait_p98_s: unknown key",
		"expect:\n  wait_p99_s:":                                "line 2: expect.wait_p99_s: must be a number",
		"duration: 30":                                          "line 1: duration: must be a duration",
		"cluster: {validators: 2.5}":                            "line 1: cluster.validators: must be a",
		"cluster: {validators: 0}":                              "line 1: cluster.validators: must be above 0",
		"seed: 1\nseed: 2":                                      "line 2: seed: was already given on line 1",
		"policies: {kinds: {}}":                                 "line 1: policies.kinds: give at least one",
		"web:\n  latency: {median: 1s}":                         "line 2: web.latency: no log-normal",
		"load: {rate: .nan}":                                    "line 1: load.rate: must be a number",
		"load: {rate: 1e12}":                                    "line 1: load.rate: the run would have over",
		"- 1":                                                   "line 1: scenario: must be a map",
	} {
		if _, err := scenario.Parse([]byte(source)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", source, err, want)
		}
	}
}

func TestKindsReplaceAndExpectationsOverlay(t *testing.T) {
	s := parse(t, "policies: {kinds: {outage_cause: 2}}\nexpect: {wait_p99_s: 3}")
	if !slices.Equal(s.KindWeights(), []float64{0, 0, 0, 2}) || s.Expect["wait_p99_s"] != 3 || s.Expect["wrong_share"] != 0.001 {
		t.Errorf("got\n%s", s.YAML())
	}
}

func TestScaling(t *testing.T) {
	s := parse(t, "load: {steps: [{at: 1s, rate: 4000}]}\nstories: [{}]")
	for o, want := range map[scenario.Overrides][]float64{
		{Validators: 40}:            {200, 400, 4000, 400, 3000, 1000, 20},
		{Rate: 1000}:                {1000, 2000, 40000, 4000, 15000, 10000, 20},
		{Validators: 40, Rate: 100}: {100, 200, 4000, 400, 1500, 1000, 20},
	} {
		s, err := s.With(o)
		if err != nil {
			t.Fatal(err)
		}
		story := s.Stories[0]
		got := []float64{s.Load.Rate, s.Load.Steps[0].Rate, float64(s.Policies.Count), float64(s.Policies.Places),
			float64(story.Claims), float64(story.Policies), float64(story.Places)}
		if !slices.Equal(got, want) {
			t.Errorf("%+v: got %v, want %v", o, got, want)
		}
	}
}

func TestLiarsRoundDown(t *testing.T) {
	liars, families := map[scenario.Behaviour]int{}, map[int]int{}
	for _, role := range parse(t, "cluster: {validators: 100}\nfaults: {liars: {cheat: 0.29, lazy: 0.019}}").Cast() {
		liars[role.Liar]++
		families[role.Family]++
	}
	if liars[scenario.Cheat] != 29 || liars[scenario.Lazy] != 1 || liars[scenario.Honest] != 70 || families[3] != 25 {
		t.Errorf("liars %v, families %v", liars, families)
	}
}

func TestThePausedSetKeepsItsSizeAndKeepsChanging(t *testing.T) {
	s := scenario.Default()
	paused, ever := map[int]bool{}, map[int]bool{}
	actions := s.Schedule()
	for i, action := range actions {
		v := action.Victims[0]
		if paused[v] != action.Undo {
			t.Fatalf("%+v finds its victim in the wrong state", action)
		}
		paused[v], ever[v] = true, true
		if action.Undo {
			delete(paused, v)
		}
		if i+1 < len(actions) && actions[i+1].At > action.At && len(paused) != 8 {
			t.Fatalf("%d are paused at %v", len(paused), action.At)
		}
	}
	if len(paused) != 0 || len(ever) < 200 {
		t.Errorf("%d are left paused, and %d ever were", len(paused), len(ever))
	}
}

func TestAnUndoingSparesThoseThatAnotherFaultHolds(t *testing.T) {
	actions := parse(t, `
cluster: {validators: 10}
faults:
  paused: {share: 0}
  events: [{at: 1s, do: kill, share: 1, for: 5s}, {at: 2s, do: wipe, share: 0.01, for: 9s}]`).Schedule()
	var victims []int
	for _, action := range actions {
		victims = append(victims, len(action.Victims))
	}
	if !slices.Equal(victims, []int{10, 1, 9, 1}) || actions[3].At != 11*time.Second {
		t.Errorf("got %+v", actions)
	}
}
