package contract

import (
	"cmp"
	"fmt"
	"time"
)

// Some sources give the greatest of several incidents. One that a policy does not cover can then hide one that it
// does. Their templates name two args that narrow a question to a span of time, so that a watch can look behind it.

// HidesFor is how long before an incident's beginning another is looked for.
const HidesFor = 30 * 24 * time.Hour

// widestSearch is how long after it, since a source may keep its greatest for a year. It is also the most of a vague beginning's span that is searched.
const widestSearch = 366 * day

// Hidden says where an answer may hide other incidents, and the most that those could be awarded. Its times are beginnings, as in a [Span].
type Hidden struct {
	Span                  // in which they are looked for. It is zero if the answer can hide none
	Edges   []int64       // from which one falls under other terms, or under none
	Rulings []Ruling      // on the answer, under each of those terms that awards it anything. What it hides is no greater
	Work    time.Duration // about the most that it took to find them
}

// Behind returns what an answer may hide.
func (c *Case) Behind(a Answer) (h Hidden) {
	t := c.template
	a, err := t.adopt(a)
	if t.span == nil || err != nil || !t.dates(a) {
		return h
	}
	began := t.Span(a)
	if began.Vague() { // What it hides may be dated, and so be awarded more.
		a, _ = t.adopt(t.WithSpan(a, Span{First: began.Last, Last: began.Last}))
	}
	from, before := c.searched(began)
	h.Span = Span{First: c.BeginningFrom(from), Last: c.BeginningFrom(before) - 1}
	for i, p := range c.cover {
		until := cmp.Or(p.Until, before)
		if !p.From.Before(until) || !p.From.Before(before) || until.Add(t.sameWithin+day).Before(from) {
			continue
		}
		h.Edges = append(h.Edges, c.BeginningFrom(p.From), c.BeginningFrom(until))
		if award := c.worthUnder(i, a).Least; award > 0 {
			h.Rulings = append(h.Rulings, Ruling{Terms: i, Award: award})
		}
		h.Work += max(workOf(t.award, t.premature)+c.VoteWork(c.VoteOf(a)), ordinaryRuling)
	}
	return h
}

// BeginningFrom returns the earliest beginning that is not before a moment.
func (c *Case) BeginningFrom(moment time.Time) int64 {
	return c.template.FirstBeginningFrom(c.cover[c.current].Terms, moment)
}

// MomentOf returns when the earliest incident begins whose beginning is not before one.
func (c *Case) MomentOf(began int64) time.Time { return c.onClock(c.template.RoundUp(began)) }

// RoundUp returns the earliest beginning that an incident can have, from some count of seconds on. A date's is a whole day.
func (t *Template) RoundUp(seconds int64) int64 {
	if !t.Zoned() {
		return seconds
	}
	return time.Unix(seconds, 0).Add(day - time.Second).Truncate(day).Unix()
}

// Spans reports whether the sources give the greatest of several incidents, and a question can be narrowed to a span of time.
func (t *Template) Spans() bool { return t.span != nil }

// SpanArgs returns the args that narrow a question to a span of time, if there are any. Their length is the same for every span.
func (t *Template) SpanArgs(from, before time.Time) []byte {
	if t.span == nil {
		return nil
	}
	return fmt.Appendf(nil, "{%q:%q,%q:%q}", t.span[0], wholeSecond(from), t.span[1], wholeSecond(before))
}

// searched returns the span in which incidents are looked for behind one. It keeps within any that the question names.
func (c *Case) searched(began Span) (from, before time.Time) {
	t, given := c.template, newObject(c.template.args)
	c.args.unpack(given, allFields)
	first := max(began.First, began.Last-int64(widestSearch/time.Second))
	from, before = c.onClock(first).Add(-HidesFor), c.onClock(began.Last).Add(widestSearch)
	if v := given.values[t.args.index(t.span[0])]; v != nil && timeOf(v).After(from) {
		from = timeOf(v)
	}
	if v := given.values[t.args.index(t.span[1])]; v != nil && timeOf(v).Before(before) {
		before = timeOf(v)
	}
	return from, before
}

// wholeSecond rounds up, since incidents begin on whole seconds and cover need not.
func wholeSecond(t time.Time) string { return t.Add(time.Second - 1).UTC().Format(time.RFC3339) }
