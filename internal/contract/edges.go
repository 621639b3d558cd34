package contract

import (
	"slices"
	"time"
)

// Edges returns, in order, the beginnings from which an incident falls under other terms, or under none.
func (c *Case) Edges() (edges []int64) {
	if !c.template.Dated() {
		return nil
	}
	for _, p := range c.cover {
		for _, moment := range []time.Time{p.From, p.Until} {
			if !moment.IsZero() {
				edges = append(edges, c.firstBeginningFrom(moment))
			}
		}
	}
	for _, first := range c.beginnings() {
		edges = append(edges, first+1, first+int64(c.template.sameWithin/time.Second)+1)
	}
	slices.Sort(edges)
	return slices.Compact(edges)
}

// firstBeginningFrom returns the earliest beginning that is not before a moment.
func (c *Case) firstBeginningFrom(moment time.Time) int64 {
	if !c.template.Zoned() {
		return moment.Add(time.Second - 1).Unix()
	}
	date := moment.Truncate(day).Add(-day)
	for c.onClock(date.Unix()).Before(moment) {
		date = date.Add(day)
	}
	return date.Unix()
}

// Throughout returns the ruling that an answer would get in each part of its span that has terms of its own, and the start of
// the last, or nil if it has only one. A part that had yet to come when the incident was seen reported is none.
func (c *Case) Throughout(found Ruled, seen time.Time) (rulings []Ruling, last int64) {
	starts := slices.DeleteFunc(c.Edges(), func(edge int64) bool {
		return edge <= found.Began.First || edge > found.Began.Last || c.onClock(edge).After(seen)
	})
	if len(starts) == 0 {
		return nil, 0
	}
	for _, start := range slices.Insert(starts, 0, found.Began.First) {
		part := c
		if c.afterAsking(c.onClock(start)) && !c.afterAsking(c.onClock(found.Began.First)) { // The question is about all of a span that had begun.
			part = c.copy()
			part.asked = c.onClock(start)
		}
		ruling, err := part.Rule(c.template.WithSpan(found.Shown, Span{First: start, Last: start}))
		if err != nil {
			ruling.Note = NotWorkedOut
		}
		rulings, last = append(rulings, ruling), start
	}
	return rulings, last
}

// RulingFrom picks an answer's ruling as a part of an incident with some beginnings, which are in order. The first that was covered gives the terms.
func (c *Case) RulingFrom(beginnings []int64, found Ruled) Ruling {
	for _, began := range beginnings {
		if period, covered := c.cover.at(c.onClock(began)); covered {
			return found.Under(period)
		}
	}
	return found.Ruling
}

// BeganBefore reports whether a beginning, as [Template.Beginning] gives it, is before a moment.
func (c *Case) BeganBefore(began int64, moment time.Time) bool {
	return c.onClock(began).Before(moment)
}

// Under returns the ruling under one version of the terms, if those are earlier ones that can apply, and otherwise its own.
func (r Ruled) Under(terms int) Ruling {
	if i := slices.IndexFunc(r.Earlier, func(r Ruling) bool { return r.Terms == terms }); i >= 0 {
		return r.Earlier[i]
	}
	return r.Ruling
}

// Pays reports whether it would be awarded anything, under any terms that may turn out to apply.
func (r Ruled) Pays() bool {
	return r.Ruling.Award > 0 || slices.ContainsFunc(r.Earlier, func(r Ruling) bool { return r.Award > 0 })
}

// PaysByIncident reports whether a policy pays once for each incident, and so keeps their beginnings.
func (t *Template) PaysByIncident() bool { return t.pays == oncePerIncident }

// IncidentOf returns the incident that begins with an answer's span.
func (t *Template) IncidentOf(found Ruled) Incident {
	if !t.PaysByIncident() || found.Began == (Span{}) {
		return Incident{Sole: t.Sole()}
	}
	return t.IncidentAt(found.Began.First)
}
