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
				edges = append(edges, c.template.FirstBeginningFrom(c.cover[c.current].Terms, moment))
			}
		}
	}
	for _, first := range c.beginnings() {
		edges = append(edges, first+1, first+int64(c.template.sameWithin/time.Second)+1)
	}
	slices.Sort(edges)
	return slices.Compact(edges)
}

// IsDayTooWide reports whether a beginning is known only by its day, and a closer date is worth reading more pages for.
// That is so if the terms change within the day. It is also so if the day has no zone, for the sake of the policies that share a hearing.
func (c *Case) IsDayTooWide(s Span) bool {
	const longestZonedDay = 25 * time.Hour
	if s.First == s.Last || s.Vague() {
		return false
	}
	isWithin := func(edge int64) bool { return s.First < edge && edge <= s.Last }
	return time.Duration(s.Last-s.First)*time.Second > longestZonedDay || slices.ContainsFunc(c.Edges(), isWithin)
}

// FirstBeginningFrom returns the earliest beginning that is not before a moment. If the template is [Template.Zoned], the terms give the zone.
func (t *Template) FirstBeginningFrom(terms *Terms, moment time.Time) int64 {
	if !t.Zoned() {
		return moment.Add(time.Second - 1).Unix()
	}
	c, date := &Case{template: t, cover: Cover{{Terms: terms}}}, moment.Truncate(day).Add(-day)
	for c.onClock(date.Unix()).Before(moment) {
		date = date.Add(day)
	}
	return date.Unix()
}

// LastBeginningBy returns the latest beginning that is not after a moment.
func (c *Case) LastBeginningBy(moment time.Time) int64 {
	if !c.template.Zoned() {
		return moment.Unix()
	}
	return c.template.FirstBeginningFrom(c.cover[c.current].Terms, moment.Add(1)) - int64(day/time.Second)
}

// InForceBy reports whether one version of the terms had come into force by some beginning.
func (c *Case) InForceBy(terms int, began int64) bool {
	return !c.BeganBefore(began, c.cover[terms].From)
}

// Throughout returns the ruling that an answer would get in each part of its span that has terms of its own,
// or nil if it has only one. A part that had yet to come when the incident was seen reported is none.
func (c *Case) Throughout(found Ruled, seen time.Time) (rulings []Ruling) {
	starts := slices.DeleteFunc(c.Edges(), func(edge int64) bool {
		return edge <= found.Began.First || edge > found.Began.Last || c.onClock(edge).After(seen)
	})
	if len(starts) == 0 {
		return nil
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
		rulings = append(rulings, ruling)
	}
	return rulings
}

// BeganBefore reports whether a beginning, as [Template.Beginning] gives it, is before a moment.
func (c *Case) BeganBefore(began int64, moment time.Time) bool {
	return c.onClock(began).Before(moment)
}

// Under returns the ruling under one version of the terms. If there is none, that awards nothing.
func (r Ruled) Under(terms int) Ruling {
	for _, rulings := range [...][]Ruling{r.Earlier, r.Each, {r.Ruling}} {
		if i := indexOf(rulings, terms); i >= 0 {
			return rulings[i]
		}
	}
	return Ruling{Terms: terms}
}

// Pays reports whether it would be awarded anything, under any terms that may turn out to apply.
func (r Ruled) Pays() bool {
	pays := func(r Ruling) bool { return r.Award > 0 }
	return pays(r.Ruling) || slices.ContainsFunc(r.Earlier, pays) || slices.ContainsFunc(r.Each, pays)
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
