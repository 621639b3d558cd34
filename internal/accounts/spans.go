package accounts

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
)

// A certainty says how far what a claim is owed turns on when, within its span, its incident began. A greater one is worse.
type certainty uint8

const (
	sameThroughout certainty = iota
	leastIsKnown             // so much is owed wherever it began, and a claim that is better dated can get the rest
	inDoubt                  // to settle it could pay twice, or too much, or deny what is owed
)

// A placement is where a claim stands among its policy's terms and events.
type placement struct {
	certainty
	span     contract.Span
	ruling   contract.Ruling
	incident contract.Incident
	event    event // that it counts as part of, if its policy keeps any
}

// InDoubt reports whether an answer that may pay would have another incident, award, period or limit in some part of its span.
func (b *Books) InDoubt(policy string, asCase *contract.Case, found contract.Ruled) bool {
	return b.place(&Ask{Contract: policy, Case: asCase}, found).certainty != sameThroughout
}

func (b *Books) place(ask *Ask, found contract.Ruled) placement {
	template := ask.Case.Template()
	p := placement{span: found.Began, ruling: b.Rule(ask.Contract, ask.Case, found), incident: template.IncidentOf(found)}
	if !found.Pays() {
		return p
	}
	parts, last := ask.Case.Throughout(found, time.UnixMilli(b.Now.Unix))
	p.certainty = b.Peek(ask.Contract).across(parts, p.ruling.Award, template.PaysByIncident())
	if parts != nil && template.PaysByIncident() {
		p.incident.Began = last // It had surely begun by these terms. For the others, see [Books.possibleRulings].
	}
	if template.PaysOnce() {
		p.event = b.eventOf(ask.Contract, p.incident, p.ruling.Terms)
	}
	if template.PaysByIncident() {
		b.placeAmongEvents(ask, &p)
	}
	for _, r := range b.possibleRulings(ask.Contract, ask.Case, found) {
		due := p.event.owes(p.incident, p.ruling.Award)
		if due > 0 && !b.Peek(ask.Contract).paysAlike(r.Terms, p.ruling.Terms, due) {
			p.certainty = inDoubt
		}
	}
	return p
}

// possibleRulings returns those that an answer may have as a later part of an incident whose beginning is known only by a span.
// An answer that lies within that span dates the incident better, and has none.
func (b *Books) possibleRulings(policy string, asCase *contract.Case, found contract.Ruled) (rulings []contract.Ruling) {
	if found.Earlier == nil {
		return nil
	}
	in := asCase.Template().IncidentOf(found)
	for _, e := range b.eventsAround(policy, in) {
		if !e.Doubted || e.Offered || !e.includes(in) || in.Began <= e.Late.First {
			continue
		}
		earliest := max(e.Early.First, in.Began-in.Reach())
		for _, began := range append(asCase.Edges(), earliest) {
			if earliest <= began && began <= e.Late.First {
				rulings = append(rulings, asCase.RulingFrom([]int64{began}, found))
			}
		}
	}
	return rulings
}

// across says what the rulings on the parts of a span leave of an award.
func (c *Contract) across(parts []contract.Ruling, award int64, topsUp bool) (worst certainty) {
	for _, r := range parts {
		if !c.paysAlike(parts[0].Terms, r.Terms, award) {
			return inDoubt
		}
		if !r.Agrees(parts[0]) || c.History[r.Terms].Limit != c.History[parts[0].Terms].Limit {
			worst = leastIsKnown
		}
	}
	differ := slices.ContainsFunc(parts, func(r contract.Ruling) bool { return !r.Agrees(parts[0]) })
	isLeast := topsUp && !slices.ContainsFunc(parts, func(r contract.Ruling) bool { return r.Award < award })
	if differ && !isLeast {
		return inDoubt
	}
	return worst
}

// placeAmongEvents allows for the events to which a claim would stand otherwise, if its beginning or theirs were elsewhere in their spans.
//
// It can count as part of one whose span holds its own, as a day holds an hour. So it can of one from a later edition,
// whose span a payer's own site may have given. It then gets what it adds to the most that any of them has had.
func (b *Books) placeAmongEvents(ask *Ask, p *placement) {
	earliest, latest := ask.Case.Template().IncidentAt(p.span.First), ask.Case.Template().IncidentAt(p.span.Last)
	// A span may be a bare day in every zone, and at each end a tolerance and another such day. One that is wider still would be missed when later claims look back.
	const anyZonesDay = 50 * 60 * 60
	widest := 3*anyZonesDay + 2*earliest.Tolerance
	if p.span.Last-p.span.First > widest {
		p.certainty = inDoubt
		return
	}
	wide := earliest
	wide.Within += 2 * widest
	for _, e := range b.eventsAround(ask.Contract, wide) {
		same := e.Early.Anchor == p.span.First && e.Late.Anchor == p.span.Last
		if !same && !e.isStraddled(earliest, latest) {
			continue
		}
		p.event = slices.MaxFunc([]event{e.under(p.ruling.Terms), p.event}, byAward)
		mayJoin := e.holds(p.span) || e.Moves > ask.Edition.Moves
		switch {
		case same:
		case mayJoin && p.ruling.Award > p.event.Award:
			p.certainty = max(p.certainty, leastIsKnown)
		default:
			p.certainty = inDoubt
		}
	}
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
