package grid

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/report"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/sim"
	"github.com/tallyhall/tallyhall/scenarios"
)

func TestNoVariationChangesItsScenariosLimits(t *testing.T) {
	all, err := Parse(scenarios.Grid)
	if err != nil {
		t.Fatal(err)
	}
	for _, s := range all {
		name, _, _ := strings.Cut(s.Name, "/")
		base, _ := scenario.Parse(scenarios.Source(name))
		for key, limit := range base.Expect {
			if s.Expect[key] != limit {
				t.Errorf("%s allows a %s of %v, for %v", s.Name, key, s.Expect[key], limit)
			}
		}
	}
}

func TestAVariationKeepsWhatItDoesNotName(t *testing.T) {
	all, err := Parse([]byte("story: {two: {stories: [{places: 7}, {at: 1s}], load: {unique: 0}}}"))
	if err != nil {
		t.Fatal(err)
	}
	if s := all[0]; s.Name != "story/two" || s.Load.Rate != 500 || s.Load.Unique != 0 ||
		s.Stories[0].Places != 7 || s.Stories[0].ReviseEvery != 2*time.Second || s.Stories[1].At != time.Second {
		t.Errorf("got %s", s.YAML())
	}
}

func TestABadGridIsRefused(t *testing.T) {
	for _, source := range []string{"", "[story]", "saga: {a: {}}", "story: [a]", "story: {a: 1}", "story: {a: {stories: [{plces: 1}]}}"} {
		if _, err := Parse([]byte(source)); err == nil {
			t.Errorf("%q was taken", source)
		}
	}
}

func TestReportsComeInTheGridsOrder(t *testing.T) {
	all, err := Parse([]byte("smoke: {long: {duration: 5s}, short: {duration: 1s}}"))
	if err != nil {
		t.Fatal(err)
	}
	var names []string
	err = Run(t.Context(), all, sim.Options{LogDelay: time.Second}, func(r *report.Report) { names = append(names, r.Scenario) })
	if got := strings.Join(names, " "); err != nil || got != "smoke/long smoke/short" {
		t.Errorf("got %q and %v", got, err)
	}
}
