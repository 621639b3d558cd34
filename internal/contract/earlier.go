package contract

import (
	"time"
)

// An incident is judged by the terms in force when it began, and its parts may begin days apart.
// Whether an answer is about a later part is known only once the answers ahead of it are final.
// So validators must agree on what it is worth under any terms that could then apply.

// WithBegun returns the same question, on a policy that is known to have incidents with these beginnings, which are
// in order and in seconds since 1970. Later terms then have no say in a part of one, or an owner who saw it
// coming could void the claim, with a threshold that divides honest validators or an award that fails.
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

// GivesTerms reports whether a ruling's terms were in force at some beginning.
func (c *Case) GivesTerms(r Ruling, began int64) bool {
	period, covered := c.cover.at(c.onClock(began))
	return covered && period == r.Terms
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
