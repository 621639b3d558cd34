package ledger

import "slices"

// A Finding is a final answer: a loss began between Lo and Hi, both of which have passed. Who asked, and where, do not matter.
type Finding struct {
	Lo, Hi int64
	Values map[int]Value // by each version that awards it anything

	// RunsOn is how long the stated span goes on after Hi, as a day that is still running does. The loss is valued
	// up to Hi. But it takes up that time too, or a later report of its hour could pass for another loss.
	RunsOn int64

	// Judges reports whether the edition that was asked takes an incident that began between two times. Nil means that it takes all.
	Judges func(lo, hi int64) bool

	// Throughout has the least values that any edition gives, if several each take a part of its span and together take all. It is otherwise nil.
	Throughout map[int]Value
}

func (f Finding) judges(lo, hi int64) bool { return f.Judges == nil || f.Judges(lo, hi) }

// end returns the last moment that a finding takes up.
func (f Finding) end() int64 { return f.Hi + f.RunsOn }

// EntriesOf returns the ways to count a finding: by itself, and as a later part of a loss that was entered under other terms.
func (l *Ledger) EntriesOf(f Finding) (entries []Entry) {
	if len(f.Values) == 0 {
		return nil
	}
	add := func(e Entry, values map[int]Value) {
		var isAwarded bool
		e.Value, isAwarded = l.leastValue(values, e.First, e.Last)
		l.spend(len(entries) + e.Last - e.First)
		if isAwarded && !isCovered(e, entries) {
			entries = append(slices.DeleteFunc(entries, e.covers), e)
		}
	}
	if first, last, isWhole := l.versionsDuring(f.Lo, f.Hi); isWhole && f.judges(f.Lo, f.Hi) {
		add(Entry{Lo: f.Lo, Hi: f.end(), First: first, Last: last}, f.Values)
	} else if isWhole && f.Throughout != nil {
		add(Entry{Lo: f.Lo, Hi: f.end(), First: first, Last: last}, f.Throughout)
	}
	for _, x := range slices.Backward(l.Near(f.Lo, f.Hi)) {
		if l.lends(x, f) {
			add(Entry{Lo: min(x.Lo, f.Lo), Hi: max(x.Hi, f.end()), First: x.First, Last: x.Last, Joined: true}, f.Values)
		}
	}
	return entries
}

// lends reports whether a finding surely began under the terms of an entry, or else within the hours after it.
func (l *Ledger) lends(x Entry, f Finding) bool {
	return !x.Joined && f.Hi-x.Lo <= l.hours && f.Lo >= l.terms[x.First].From && f.judges(min(x.Lo, f.Lo), x.Hi)
}

// leastValue also reports whether each of those versions awards anything.
func (l *Ledger) leastValue(values map[int]Value, first, last int) (least Value, isAwarded bool) {
	least = Value{Award: NoLimit, Worth: NoLimit}
	for v := first; v <= last; v++ {
		switch value, awards := values[v]; {
		case l.terms[v].isEmpty() && v != first:
		case !awards:
			return Value{}, false
		default:
			least = Value{Award: min(least.Award, value.Award), Worth: min(least.Worth, value.Worth)}
		}
	}
	return least, true
}

// versionsDuring returns the first and the last version of some time, if all of it is covered.
func (l *Ledger) versionsDuring(lo, hi int64) (first, last int, isWhole bool) {
	first, next := -1, lo
	for i, v := range l.terms {
		if v.From <= next && next < v.Until {
			if first < 0 {
				first = i
			}
			if next = v.Until; next > hi {
				return first, i, true
			}
		}
	}
	return 0, 0, false
}

// covers reports whether an entry serves wherever another would.
func (e Entry) covers(o Entry) bool {
	isAsGreat := e.Value.Worth >= o.Value.Worth && e.Value.Award >= o.Value.Award
	return e.Lo >= o.Lo && e.Hi <= o.Hi && e.First == o.First && e.Last == o.Last && isAsGreat
}

func isCovered(e Entry, by []Entry) bool {
	return slices.ContainsFunc(by, func(x Entry) bool { return x.covers(e) })
}

// Lacks returns those of a finding's entries that the ledger has nothing as good as. They may pay nothing now, and yet count later.
func (l *Ledger) Lacks(f Finding) []Entry { return l.lacking(l.EntriesOf(f)) }

func (l *Ledger) lacking(entries []Entry) []Entry {
	return slices.DeleteFunc(entries, func(e Entry) bool { return isCovered(e, l.Near(e.Lo, e.Hi)) })
}
