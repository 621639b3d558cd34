package accounts

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/contract"
)

// placeAmongEvents allows for the events to which a claim would stand otherwise, if its beginning or theirs were elsewhere in their spans.
//
// It can count as part of one whose span holds its own, as a day holds an hour. So it can of one from a later edition,
// whose span a payer's own site may have given. It then gets what it adds to the most that any of them has had.
// If it is only placed beside some events, it returns those.
func (b *Books) placeAmongEvents(ask *Ask, p *placement) (beside []event) {
	earliest, latest := ask.Case.Template().IncidentAt(p.span.First), ask.Case.Template().IncidentAt(p.span.Last)
	// A span may be a bare day in every zone, and at each end a tolerance and another such day. One that is wider still would be missed when later claims look back.
	const anyZonesDay = 50 * 60 * 60
	widest := 3*anyZonesDay + 2*earliest.Tolerance
	if p.span.Last-p.span.First > widest {
		p.certainty = inDoubt
		return nil
	}
	wide := earliest
	wide.Within += 2 * widest
	related := slices.DeleteFunc(b.eventsAround(ask.Contract, wide), func(e event) bool {
		return !e.includes(earliest) && !e.isStraddled(earliest, latest)
	})
	mayJoin := func(e event) bool {
		return !e.isStraddled(earliest, latest) || e.holds(p.span) || e.Moves > ask.Edition.Moves
	}
	if slices.ContainsFunc(related, func(e event) bool { return !mayJoin(e) || e.IsPartial && len(related) > 1 }) {
		p.placeBeside(b.Peek(ask.Contract), related, mayJoin)
		return related
	}
	for _, e := range related {
		same := e.hasSpan(p.span)
		if !same && !e.isStraddled(earliest, latest) {
			continue
		}
		p.event = slices.MaxFunc([]event{e.under(b.Peek(ask.Contract), p.ruling.Terms), p.event}, byAward)
		if !same {
			p.mustAdd()
		}
	}
	return nil
}

// placeBeside counts against a claim all that some events have had, since it may be one incident with them. It is owed
// the rest in any case. Unless it can join one, it begins its own, which a claim that is dated apart from the others can fill up.
func (p *placement) placeBeside(c *Contract, related []event, mayJoin func(event) bool) {
	home := slices.IndexFunc(related, func(e event) bool { return e.hasSpan(p.span) })
	same := home >= 0
	if !same {
		home = slices.IndexFunc(related, mayJoin)
	}
	own := event{Anchor: p.incident.Began, First: p.incident.Began, Last: p.incident.Began}
	if home >= 0 {
		own = related[home]
	}
	for i, e := range related {
		if i != home {
			own.beside = append(own.beside, e.Portions...)
		}
		if i != home && e.Anchor == own.Anchor { // It could not be kept.
			p.certainty = inDoubt
		}
	}
	own.IsPartial = true
	p.event, p.certainty = own.under(c, p.ruling.Terms), max(p.certainty, leastIsKnown)
	if !same {
		p.mustAdd()
	}
}

// mustAdd leaves a claim open if it adds nothing to what it may be part of, since it may as well be owed in full.
func (p *placement) mustAdd() {
	p.certainty = max(p.certainty, leastIsKnown)
	if p.ruling.Award <= p.event.Award {
		p.certainty = inDoubt
	}
}

// rulingsBeside returns those that an answer may have, by itself or as a later part of any of some events.
func rulingsBeside(related []event, asCase *contract.Case, found contract.Ruled) (rulings []contract.Ruling) {
	for _, e := range related {
		rulings = append(rulings, found.Ruling)
		if !e.Offered {
			rulings = append(rulings, rulingsBetween(e.Early.First, e.Late.First, asCase, found)...)
		}
	}
	return rulings
}

func (e *event) hasSpan(span contract.Span) bool {
	return e.Early.Anchor == span.First && e.Late.Anchor == span.Last
}

func (e *event) holds(span contract.Span) bool {
	return e.Early.Anchor <= span.First && span.Last <= e.Late.Anchor
}

// isStraddled reports whether an incident that began between two others is neither surely part of the event, nor surely apart from it.
func (e *event) isStraddled(earliest, latest contract.Incident) bool {
	early, late := e.Early.event(), e.Late.event()
	exact := earliest == latest && !e.Doubted
	within := late.includes(earliest) && early.includes(latest) && late.lendsTerms(earliest) == early.lendsTerms(latest)
	after := earliest.Began > late.Anchor && late.isApart(earliest)
	before := latest.Began < early.Anchor && early.isApart(latest)
	return !exact && !within && !after && !before
}
