package contract

import (
	"slices"
	"time"
)

// A loss is judged by the terms in force when it began. It may instead count as a later part of an earlier loss, under that one's terms.
// Whether an answer is about a later part is known only once the answers ahead of it are final.
// So validators must agree on what it is worth under any terms that could then apply.

// WithBegun returns the same question, on a policy that is known to have incidents with these beginnings, which are
// in order and in seconds since 1970. Seats then need to agree on a later part of one only under its earlier terms, or an owner
// who saw it coming could void the claim, with a threshold that divides honest validators or an award that fails. Its own terms are in [Ruled.Each].
func (c *Case) WithBegun(beginnings []int64) *Case {
	if len(beginnings) == 0 {
		return c
	}
	begun := c.copy()
	begun.begun = new(beginnings)
	return begun
}

func (c *Case) beginnings() []int64 {
	if c.begun == nil {
		return nil
	}
	return *c.begun
}

// opening returns the earliest that an answer's incident is known to have begun, which gives its terms.
func (c *Case) opening(a Answer) time.Time {
	if !c.template.dates(a) {
		return c.asked
	}
	return c.openingAt(c.template.Span(a).First)
}

func (c *Case) openingAt(began int64) time.Time {
	for _, first := range c.beginnings() {
		if first >= began || began-first > int64(c.template.sameWithin/time.Second) {
			continue
		}
		start := c.onClock(first)
		if _, covered := c.cover.at(start); covered {
			return start
		}
	}
	return c.onClock(began)
}

// Earlier returns the rulings that an answer would get as a later part of an
// incident that began under earlier terms, oldest first. There are seldom any.
func (c *Case) Earlier(a Answer) (rulings []Ruling) {
	if len(c.earlierPeriods(a)) == 0 || c.Resolve(a) == TooEarly {
		return nil
	}
	a, _ = c.template.adopt(a) // It has periods, so it fits.
	for _, period := range c.earlierPeriods(a) {
		rulings = append(rulings, c.asEarlier(c.alone(c.worthUnder(period, a))))
	}
	return rulings
}

// asEarlier notes a ruling under earlier terms. They may never apply, so their failure is only a note.
func (c *Case) asEarlier(r Ruling, failure error) Ruling {
	if failure != nil {
		r.Note = NotWorkedOut
	}
	return c.noted(r.with(EarlierTerms))
}

// earlierPeriods returns those that ended before an answer's opening, and within reach of its beginning. It looks one
// tolerance further, so that answers which are alike share all that can apply to any of them.
func (c *Case) earlierPeriods(a Answer) (periods []int) {
	t := c.template
	if t.pays != oncePerIncident || c.cover.isEndless() {
		return nil
	}
	a, err := t.adopt(a)
	in := t.IncidentAt(t.Beginning(a))
	if err != nil || in.Began == 0 || c.afterAsking(c.onClock(in.Began)) {
		return nil
	}
	since, opening := c.onClock(in.Began-in.Reach()-in.Tolerance), c.opening(a)
	for i, p := range c.cover {
		if p.Until.After(p.From) && p.Until.After(since) && !p.Until.After(opening) {
			periods = append(periods, i)
		}
	}
	return periods
}

// eachPeriod returns those from an answer's opening to the end of its span, unless the first lasts that long. It looks one
// tolerance further, since the count may give a later end. Nothing counts under any of them if the opening is not covered.
func (c *Case) eachPeriod(a Answer) []int {
	t := c.template
	if t.pays != oncePerIncident || c.cover.isEndless() {
		return nil
	}
	a, err := t.adopt(a)
	if err != nil || !t.dates(a) || c.afterAsking(c.start(a)) {
		return nil
	}
	opening, end := c.opening(a), c.onClock(t.Span(a).Last+t.IncidentAt(0).Tolerance)
	if first, covered := c.cover.at(opening); !covered || !c.cover[first].endsBy(end) {
		return nil
	}
	periods, _ := c.cover.during(opening, end, nil)
	return periods
}

// ruleEach returns the [Ruled.Each] of a vote that has an answer. It waits for no site, or new terms could hold the claim up.
func (c *Case) ruleEach(vote Vote, p panel, old *Ruled, a Answer) (rulings []Ruling) {
	for _, period := range c.eachPeriod(a) {
		ranked := c.rank(vote, p, old, period, false)
		r, failure := ranked.worded()
		r.Terms = period
		rulings = append(rulings, c.asOther(r, failure, a))
	}
	return rulings
}

// asOther notes a ruling under terms that need not be an answer's own.
func (c *Case) asOther(r Ruling, failure error, a Answer) Ruling {
	if c.cover[r.Terms].endsBy(c.start(a)) {
		return c.asEarlier(r, failure)
	} else if failure != nil {
		r.Note = NotWorkedOut
	}
	return c.noted(r)
}

// ByVersion returns an answer's ruling under each version of the terms that awards it anything, if it began within a span.
// Seats have not ruled under one that was made after the question. That gives what it would for the answer that is shown, but no more than they agreed on.
func (c *Case) ByVersion(found Ruled, began Span) (rulings []Ruling) {
	during, isWhole := c.cover.during(c.onClock(began.First), c.onClock(began.Last), nil)
	rulings = slices.Clone(found.Earlier)
	add := func(r Ruling) {
		if indexOf(rulings, r.Terms) < 0 {
			rulings = append(rulings, r)
		}
	}
	if isWhole && slices.Equal(during, []int{found.Ruling.Terms}) {
		add(found.Ruling)
	}
	for _, r := range found.Each {
		add(r)
	}
	add(found.Ruling)
	shown, err := c.template.adopt(found.Shown)
	for _, period := range during {
		if indexOf(rulings, period) < 0 && err == nil && found.Ruling.Award > 0 {
			add(Ruling{Terms: period, Award: min(c.worthUnder(period, shown).Least, found.Ruling.Award)})
		}
	}
	return slices.DeleteFunc(rulings, func(r Ruling) bool { return r.Award == 0 })
}

func indexOf(rulings []Ruling, terms int) int {
	return slices.IndexFunc(rulings, func(r Ruling) bool { return r.Terms == terms })
}

// Clash reports whether two answers' earlier rulings differ under any terms that both have.
func Clash(some, others []Ruling) bool {
	for len(some) > 0 && len(others) > 0 {
		switch a, b := some[0], others[0]; {
		case a.Terms < b.Terms:
			some = some[1:]
		case a.Terms > b.Terms:
			others = others[1:]
		case !a.Agrees(b):
			return true
		default:
			some, others = some[1:], others[1:]
		}
	}
	return false
}
