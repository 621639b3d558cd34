// Package ledger works out what a policy that pays by the incident owes. docs/POLICIES.md gives the rule in words.
//
// A policy owes the most that any choice of its losses comes to, if those are all more than its hours apart.
// A further loss only adds choices, so that sum never falls, and it does not depend on the order of the claims.
// A claim is paid that sum, less all that the policy has paid. Nothing records which incident has had which money.
//
// This file is the rule. The others only get the same sum with less work or in parts, and carry it over an upgrade.
// The package imports nothing of ours. All times are beginnings, in seconds, and nothing depends on how wide a span is.
package ledger

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

// NoLimit is the limit of terms that have none. Every sum stops there.
const NoLimit = math.MaxInt64

// Terms are one version of a policy, which covers from From to just before Until. One that was replaced before its
// time covers nothing. The others are in order, and none changes for a time that has passed.
type Terms struct {
	From, Until int64
	Period      int   // a renewal begins a later one
	Limit       int64 // on all that the period has paid, for a loss under these terms
	Deductible  int64 // for the whole period, and the same in all its versions
}

func (v Terms) isEmpty() bool { return v.Until <= v.From }

// A Value is what one version of the terms gives a loss.
type Value struct {
	_     struct{} `cbor:",toarray"`
	Award int64
	Worth int64 // what would be paid of that, before the aggregate deductible and the limit
}

// An Entry is one way to count a loss. It takes up the time from Lo to Hi, and began under one of the versions First to Last.
type Entry struct {
	_           struct{} `cbor:",toarray"`
	Lo, Hi      int64
	First, Last int
	Value       Value // the least of those versions'
	Joined      bool  // it counts the loss as a later part of another, and takes up the time of both
}

// Owed returns what a policy with these entries owes in all.
func Owed(terms []Terms, hours int64, entries []Entry) int64 {
	c := chooser{terms: terms, hours: hours}
	return best(c.advance([]tally{{}}, slices.SortedFunc(slices.Values(entries), byEnd)))
}

func byEnd(a, b Entry) int { return cmp.Compare(a.Hi, b.Hi) }

// A tally is where one choice of entries has got to. paid and borne are of its period alone.
type tally struct {
	period             int
	total, paid, borne int64
}

func (t tally) in(period int) tally {
	if t.period < period {
		return tally{period: period, total: t.total}
	}
	return t
}

// with pays the next entry the least that any of its versions would. If it may be before a
// renewal or after it, it counts against the renewal's limit, and leaves its deductible whole.
func (t tally) with(e Entry, terms []Terms) tally {
	worth := e.Value.Worth
	gain := worth
	for i := e.First; i <= e.Last; i++ {
		if v := terms[i]; !v.isEmpty() || i == e.First {
			at := t.in(v.Period)
			gain = max(min(gain, worth-(v.Deductible-at.borne), v.Limit-at.paid), 0)
		}
	}
	last := terms[e.Last]
	t = t.in(last.Period)
	t.total, t.paid = plus(t.total, gain), t.paid+gain
	if terms[e.First].Period == last.Period {
		t.borne = min(plus(t.borne, worth), last.Deductible)
	}
	return t
}

// beats reports whether a tally is as good as another of its period, whatever follows.
func (t tally) beats(o tally) bool {
	return t.total >= o.total && t.total-t.paid >= o.total-o.paid && t.borne >= o.borne
}

// A chooser finds the best choice of entries, and counts the steps that this takes.
type chooser struct {
	terms []Terms
	hours int64
	meter
}

// advance returns the tallies that are worth keeping after some entries, which are in order of their ends.
// There is one, unless the entries reach across a renewal.
func (c *chooser) advance(from []tally, entries []Entry) []tally {
	after := append(make([][]tally, 0, len(entries)+1), from)
	follows, followers := make([]int, len(entries)), make([]int, len(entries))
	for i, e := range entries {
		follows[i] = apartFrom(e, entries[:i], c.hours)
		followers[follows[i]]++
	}
	for i, e := range entries {
		before := after[follows[i]]
		all := append(make([]tally, 0, len(after[i])+len(before)), after[i]...)
		for _, t := range before {
			all = append(all, t.with(e, c.terms))
		}
		c.spend(len(all) + len(before)*(e.Last-e.First))
		after = append(after, unbeaten(all))
		followers[follows[i]]--
		for _, j := range [...]int{follows[i], i} { // To keep those that no later entry needs would take memory for every step.
			if followers[j] == 0 {
				after[j] = nil
			}
		}
	}
	return after[len(entries)]
}

// apartFrom counts those of some earlier entries that surely began more than the hours before another.
func apartFrom(e Entry, earlier []Entry, hours int64) int {
	return sort.Search(len(earlier), func(j int) bool { return earlier[j].Hi+hours >= e.Lo })
}

// unbeaten returns the best first. It may keep a tally that is beaten, which costs only time.
func unbeaten(all []tally) []tally {
	period := max(all[0].period, all[len(all)-1].period)
	for i, t := range all {
		all[i] = t.in(period)
	}
	slices.SortFunc(all, func(a, b tally) int {
		return cmp.Or(cmp.Compare(b.total, a.total), cmp.Compare(a.paid, b.paid), cmp.Compare(b.borne, a.borne))
	})
	kept := all[:1]
	for _, t := range all[1:] {
		if !kept[len(kept)-1].beats(t) {
			kept = append(kept, t)
		}
	}
	return kept
}

func best(tallies []tally) int64 { return tallies[0].total }

// plus adds two sums that are not negative, and stops at [NoLimit].
func plus(a, b int64) int64 { return a + min(b, NoLimit-a) }
