package sim

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/scenario"
)

// faults says what is being done to each validator at any time. It is worked
// out beforehand and never changes, so the validators, the log and the clients
// can consult it side by side. Outages are the world's business.
type faults struct {
	paused, down []spans // by validator
	partitions   []scenario.Action
	skews        []scenario.Action
}

// spans are sorted, and do not touch.
type (
	spans []span
	span  struct{ from, until time.Duration }
)

// with adds a span that begins no earlier than the others.
func (s spans) with(next span) spans {
	if last := len(s) - 1; last >= 0 && next.from <= s[last].until {
		s[last].until = max(s[last].until, next.until)
		return s
	}
	return append(s, next)
}

// over returns the first time from t on that no span covers.
func (s spans) over(t time.Duration) time.Duration {
	for _, span := range s {
		if span.from <= t && t < span.until {
			return span.until
		}
	}
	return t
}

func (s spans) cover(t time.Duration) bool { return s.over(t) != t }

// begin reports whether a span begins between two times.
func (s spans) begin(after, by time.Duration) bool {
	return slices.ContainsFunc(s, func(s span) bool { return after < s.from && s.from <= by })
}

func planFaults(s *scenario.Scenario) *faults {
	f := &faults{paused: make([]spans, s.Cluster.Validators), down: make([]spans, s.Cluster.Validators)}
	hold := func(held []spans, a scenario.Action) {
		for _, v := range a.Victims {
			held[v] = held[v].with(span{a.At, a.Until})
		}
	}
	for _, action := range s.Schedule() {
		if action.Undo {
			continue
		}
		switch action.Do {
		case scenario.Pause:
			hold(f.paused, action)
		case scenario.Kill, scenario.Wipe, scenario.Rollback:
			// A judge keeps nothing on disk, so the three differ only in how
			// far back the node starts its replay, which is not simulated.
			hold(f.down, action)
		case scenario.Partition:
			f.partitions = append(f.partitions, action)
		case scenario.ClockSkew:
			f.skews = append(f.skews, action)
		}
	}
	return f
}

func (f *faults) running(v int, t time.Duration) bool {
	return !f.down[v].cover(t) && !f.paused[v].cover(t)
}

func strikes(a *scenario.Action, v int, t time.Duration) bool {
	if t < a.At || t >= a.Until {
		return false
	}
	_, victim := slices.BinarySearch(a.Victims, v)
	return victim
}

// skew returns how far ahead a validator's wall clock is.
func (f *faults) skew(v int, t time.Duration) (by time.Duration) {
	for i := range f.skews {
		if strikes(&f.skews[i], v, t) {
			by += f.skews[i].By
		}
	}
	return by
}

// side is equal for validators that no partition separates.
func (f *faults) side(v int, t time.Duration) (side uint64) {
	for i := range f.partitions {
		if strikes(&f.partitions[i], v, t) {
			side = side*uint64(len(f.partitions)+1) + uint64(i+1)
		}
	}
	return side
}

// voters marks the validators that take part in the log at t: over two thirds,
// running and connected. It returns nil if there are no such, and the log halts.
func (f *faults) voters(t time.Duration) []bool {
	n, counts := len(f.down), map[uint64]int{}
	for v := range n {
		if !f.running(v, t) {
			continue
		}
		side := f.side(v, t)
		if counts[side]++; 3*counts[side] > 2*n {
			voters := make([]bool, n)
			for v := range voters {
				voters[v] = f.running(v, t) && f.side(v, t) == side
			}
			return voters
		}
	}
	return nil
}
