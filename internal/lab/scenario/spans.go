package scenario

import (
	"slices"
	"time"
)

// A Span is a time during which a fault holds.
type Span struct{ From, Until time.Duration }

func (s Span) covers(t time.Duration) bool { return s.From <= t && t < s.Until }

// Spans are sorted, and do not touch.
type Spans []Span

// Spans returns, for each validator, when any of the faults holds it.
func (s *Scenario) Spans(faults ...Fault) []Spans {
	held := make([]Spans, s.Cluster.Validators)
	for _, a := range s.Schedule() {
		if !a.Undo && slices.Contains(faults, a.Do) {
			for _, v := range a.Victims {
				held[v] = held[v].with(Span{a.At, a.Until})
			}
		}
	}
	return held
}

// Downtime returns, for each validator, when its process is dead.
func (s *Scenario) Downtime() []Spans { return s.Spans(Kill, Wipe, Rollback, Corrupt) }

// with adds a span that begins no earlier than the others.
func (s Spans) with(next Span) Spans {
	if last := len(s) - 1; last >= 0 && next.From <= s[last].Until {
		s[last].Until = max(s[last].Until, next.Until)
		return s
	}
	return append(s, next)
}

// Over returns the first time from t on that no span covers.
func (s Spans) Over(t time.Duration) time.Duration {
	for _, span := range s {
		if span.covers(t) {
			return span.Until
		}
	}
	return t
}

// Cover reports whether the fault holds at t.
func (s Spans) Cover(t time.Duration) bool { return s.Over(t) != t }

// Begin reports whether a span begins between two times.
func (s Spans) Begin(after, by time.Duration) bool {
	return slices.ContainsFunc(s, func(s Span) bool { return after < s.From && s.From <= by })
}

// A Skew puts a wall clock ahead for a while.
type Skew struct {
	Span
	By time.Duration
}

// Skews are those of one clock. They add up where they overlap.
type Skews []Skew

// Skews returns those of each validator.
func (s *Scenario) Skews() []Skews {
	skews := make([]Skews, s.Cluster.Validators)
	for _, a := range s.events() {
		if a.Do == ClockSkew {
			for _, v := range a.Victims {
				skews[v] = append(skews[v], Skew{Span{a.At, a.Until}, a.By})
			}
		}
	}
	return skews
}

// At returns how far ahead the clock is at t.
func (s Skews) At(t time.Duration) (by time.Duration) {
	for _, skew := range s {
		if skew.covers(t) {
			by += skew.By
		}
	}
	return by
}
