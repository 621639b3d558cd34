package accounts

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/rules/payout"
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
	asCase   *contract.Case // with all the terms that its span may fall under
	answer   contract.Answer
	span     contract.Span
	ruling   contract.Ruling
	incident contract.Incident
	event    event   // that it counts as part of, if its policy keeps any
	retaken  *event  // one whose place that takes: see [placement.resolve]
	drawn    []event // what is left of those whose offers it draws on

	afresh      []byte         // if it takes the place of a [provisional], the state from before that
	hasOwnTerms bool           // its incident surely began under those of its ruling
	doubted     int64          // see [payout.Basis]
	later       []payout.Tally // what later incidents of its period have had, if it has a deductible
	relieved    int64          // of so much deductible, once it is settled; negative if it has taken some on
	elsewhere   string         // see [payout.Basis]
	work        time.Duration
}

// InDoubt reports whether an answer that may pay would have another incident, award, period or limit in some part of its span.
func (b *Books) InDoubt(policy string, asCase *contract.Case, found contract.Ruled) bool {
	return b.place(&Ask{Contract: policy, Case: asCase}, asCase, found).certainty != sameThroughout
}

// presentCase returns a question's case with the changes that have been made since it was asked, if its incident may have begun after those.
func (b *Books) presentCase(ask *Ask, found contract.Ruled) (*contract.Case, error) {
	if found.Began.First == found.Began.Last {
		return ask.Case, nil
	}
	c, present := b.Peek(ask.Contract), *ask
	present.Version, present.Edition.Until = len(c.History), c.Edition(ask.Edition.Moves).Until
	if present.Version == ask.Version && present.Edition == ask.Edition {
		return ask.Case, nil
	}
	return b.Case(&present)
}

func (b *Books) place(ask *Ask, present *contract.Case, found contract.Ruled) placement {
	template := ask.Case.Template()
	p := placement{asCase: present, answer: found.Shown, span: found.Began, ruling: b.Rule(ask.Contract, ask.Case, found), incident: template.IncidentOf(found)}
	p.elsewhere = b.elsewhere(ask, found)
	if !found.Pays() || p.elsewhere != "" {
		return p
	}
	c := b.Peek(ask.Contract)
	parts, last := present.Throughout(found, time.UnixMilli(cmp.Or(ask.Seen, b.Now.Unix)))
	p.certainty = across(parts, p.ruling.Award, template.PaysByIncident())
	if parts != nil && template.PaysByIncident() {
		p.incident.Began = last // It had surely begun by these terms. For the others, see [Books.possibleRulings].
	}
	var events []event
	if template.PaysOnce() {
		events = b.eventsFor(ask.Contract, p.incident, p.ruling.Terms, ask)
		for i, e := range events {
			events[i] = e.facing(p.span).under(c, p.ruling.Terms)
		}
		c.join(&p, events)
	}
	var beside []contract.Ruling
	if template.PaysByIncident() {
		around := b.neighbours(ask, &p)
		seen := slices.DeleteFunc(slices.Clone(around), func(e event) bool { return c.overlooks(ask, p.incident, e) })
		beside = rulingsBeside(c.placeAmongEvents(ask, &p, seen), ask.Case, found)
		if !c.onlyOffers(ask, p.incident) {
			c.draw(ask, &p, around)
		}
	}
	if hasDeductible(template) {
		p.later = b.talliesAfter(c, p.event.Anchor, p.ruling.Terms)
	}
	if slices.ContainsFunc(beside, func(r contract.Ruling) bool { return r.Award < p.ruling.Award }) {
		p.certainty = inDoubt
	}
	others := otherTerms(slices.Concat(parts, beside, b.possibleRulings(ask.Contract, ask.Case, found)), p.ruling.Terms)
	hasFirstTerms := p.event.Offered || p.event.lendsTerms(p.incident)
	if len(events) > 1 && !present.GivesTerms(p.ruling, min(p.event.First, p.incident.Began)) { // Another of them has lent it those.
		hasFirstTerms = false
	}
	p.hasOwnTerms = hasFirstTerms && len(others) == 0 && p.certainty == sameThroughout && p.ruling.Award > 0 && !c.onlyOffers(ask, p.incident)
	if p.certainty != inDoubt && (len(others) > 0 || !p.hasOwnTerms && p.event.isChargedBeyond(p.ruling.Terms)) {
		p.certainty = max(p.certainty, c.holdToLeast(&p, others))
	}
	return p
}

// otherTerms returns the revisions that some rulings are under, but for one.
func otherTerms(rulings []contract.Ruling, own int) (revisions []int) {
	for _, r := range rulings {
		if r.Terms != own && !slices.Contains(revisions, r.Terms) {
			revisions = append(revisions, r.Terms)
		}
	}
	return revisions
}

// holdToLeast lets a claim be paid only what it would be if its incident belonged to its own revision, or to any of some others, and says what that leaves open.
func (c *Contract) holdToLeast(p *placement, others []int) (worst certainty) {
	own, err := c.wouldPay(p, p.ruling.Terms)
	least, most := own.Paid, int64(0)
	for _, revision := range append(others, p.ruling.Terms) {
		supposed, _ := c.supposing(p, revision)
		other, failure := supposed.wouldPay(p, revision)
		least, most, err = min(least, other.Paid), max(most, other.Paid), cmp.Or(err, failure)
		if c.periodOf(revision) != c.periodOf(p.ruling.Terms) || c.History[revision].Limit != c.History[p.ruling.Terms].Limit {
			worst = leastIsKnown
		}
	}
	p.doubted = own.Paid - least
	switch {
	case err == nil && least == most:
		return worst
	case err == nil && least > 0 && p.asCase.Template().PaysByIncident():
		return leastIsKnown
	}
	return inDoubt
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
		rulings = append(rulings, rulingsBetween(max(e.Early.First, in.Began-in.Reach()), e.Late.First, asCase, found)...)
	}
	return rulings
}

// rulingsBetween returns those that an answer has as a later part of an incident that began between two moments.
func rulingsBetween(earliest, latest int64, asCase *contract.Case, found contract.Ruled) (rulings []contract.Ruling) {
	for _, began := range append(asCase.Edges(), earliest) {
		if earliest <= began && began <= latest {
			rulings = append(rulings, asCase.RulingFrom([]int64{began}, found))
		}
	}
	return rulings
}

// across says what the rulings on the parts of a span leave of an award.
func across(parts []contract.Ruling, award int64, topsUp bool) certainty {
	switch {
	case !slices.ContainsFunc(parts, func(r contract.Ruling) bool { return !r.Agrees(parts[0]) }):
		return sameThroughout
	case topsUp && !slices.ContainsFunc(parts, func(r contract.Ruling) bool { return r.Award < award }):
		return leastIsKnown
	}
	return inDoubt
}
