package report

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/scenario"
)

// recovery is how long after a fault a validator may be benched without counting as wronged.
const recovery = time.Minute

// A BenchWatch finds the largest share of blameless validators that were benched at once.
type BenchWatch struct {
	Most *float64 // nil until it has seen a blameless validator

	cast   []scenario.Role
	faults []scenario.Spans
}

// WatchBench returns a watch that has seen nothing.
func WatchBench(s *scenario.Scenario) *BenchWatch {
	return &BenchWatch{cast: s.Cast(), faults: s.Spans(scenario.EveryFault...)}
}

// See takes who is benched at a time of the scenario.
func (w *BenchWatch) See(at time.Duration, benched func(validator int) bool) {
	blameless, wronged := 0, 0
	recent := func(s scenario.Span) bool { return s.From <= at && at < s.Until+recovery }
	for v, role := range w.cast {
		if role.Liar == scenario.Honest && !slices.ContainsFunc(w.faults[v], recent) {
			blameless, wronged = blameless+1, wronged+count(benched(v))
		}
	}
	w.Most = larger(w.Most, ratio(wronged, blameless))
}
