package contract

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Some sources give the greatest of several incidents. One that a policy does not cover can then hide one that it
// does. Their templates name two args that narrow a question to a span of time, so that a watch can look behind it.

// HidesFor is how far from an incident's beginning another is looked for.
const HidesFor = 30 * 24 * time.Hour

// Awarded is a span of beginnings in which an incident would get only what it is worth beyond some award.
type Awarded struct {
	Span
	Award func(Ruling) int64 // that award, as a ruling finds it
	Began int64              // that of the incident which had it, whose terms may hold for the whole span
	Lends bool               // they surely do, as far as it reaches
	Kept  bool               // they are an earlier edition's
	Cuts  []int64            // beginnings that are asked about apart from those just before, whatever they have had
}

// Hidden says where to look behind an answer.
type Hidden struct {
	Args   [][]byte      // that ask about each stretch of cover, nearest first
	Latest time.Time     // when the last of those began
	Next   time.Time     // when the first begins that cannot be asked about yet; zero if there is none
	Work   time.Duration // about the most that it took to find them
}

// A stretch is some time under one period's terms, all of which has had the same award.
type stretch struct {
	from, until time.Time
	award       int64
}

// Behind returns the stretches of cover in which an answer may hide an incident that
// is worth more than they have had. What is hidden is no greater than the answer.
func (c *Case) Behind(a Answer, had []Awarded) (h Hidden) {
	t := c.template
	a, err := t.adopt(a)
	if t.span == nil || err != nil || !t.dates(a) {
		return h
	}
	began := c.start(a)
	first, last := c.searched(began)
	var wanted []stretch
	for i, p := range c.cover {
		from, until := p.From, cmp.Or(p.Until, last)
		for _, incident := range had {
			switch period, covered := c.cover.at(c.onClock(incident.Began)); {
			case covered && period == i && incident.Lends:
				until = laterOf(until, c.onClock(min(incident.Last, incident.Began+t.IncidentAt(incident.Began).Reach())+1))
			case covered && period == i:
				until = laterOf(until, c.onClock(incident.Last+1))
			case incident.Lends && (incident.Kept || covered && period < i):
				from = laterOf(from, c.onClock(min(incident.Last, incident.Began+int64(t.sameWithin/time.Second))+1))
			}
		}
		from, until = laterOf(from, first), earlierOf(until, last)
		if from.Before(until) {
			worth := Ruling{Terms: i, Award: c.worthUnder(i, a).Least}
			wanted = append(wanted, slices.DeleteFunc(c.divide(from, until, had, worth), func(s stretch) bool { return worth.Award <= s.award })...)
			h.Work += max(workOf(t.award, t.premature)+c.VoteWork(c.VoteOf(a)), ordinaryRuling)
		}
	}
	if i := slices.IndexFunc(wanted, func(s stretch) bool { return !s.from.Before(c.asked) }); i >= 0 {
		h.Next, wanted = wanted[i].from, wanted[:i]
	}
	distance := func(s stretch) time.Duration { return max(s.from.Sub(began), began.Sub(s.until)) }
	slices.SortStableFunc(wanted, func(x, y stretch) int { return cmp.Compare(distance(x), distance(y)) })
	for _, s := range wanted {
		h.Args, h.Latest = append(h.Args, t.SpanArgs(s.from, s.until)), laterOf(h.Latest, s.from)
	}
	return h
}

// divide cuts some time wherever the most that it has been awarded changes. Or else an incident that has been paid would hide the next.
func (c *Case) divide(from, until time.Time, had []Awarded, worth Ruling) (stretches []stretch) {
	for from.Before(until) {
		s, isCut := stretch{from: from, until: until}, false
		for _, h := range had {
			for _, began := range h.Cuts {
				cut := c.onClock(began)
				isCut = isCut || cut.Equal(from)
				if cut.After(from) {
					s.until = earlierOf(s.until, cut)
				}
			}
			start, end := c.onClock(h.First), c.onClock(h.Last+1)
			if start.After(from) {
				s.until = earlierOf(s.until, start)
			} else if end.After(from) {
				s.until, s.award = earlierOf(s.until, end), max(s.award, h.Award(worth))
			}
		}
		if n := len(stretches); n > 0 && !isCut && stretches[n-1].award == s.award {
			s.from, stretches = stretches[n-1].from, stretches[:n-1]
		}
		stretches, from = append(stretches, s), s.until
	}
	return stretches
}

func earlierOf(times ...time.Time) time.Time { return slices.MinFunc(times, time.Time.Compare) }
func laterOf(times ...time.Time) time.Time   { return slices.MaxFunc(times, time.Time.Compare) }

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
func (c *Case) searched(began time.Time) (from, before time.Time) {
	t, given := c.template, newObject(c.template.args)
	c.args.unpack(given, allFields)
	from, before = began.Add(-HidesFor), began.Add(HidesFor)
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
