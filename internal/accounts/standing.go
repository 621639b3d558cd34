package accounts

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// An award reaches a policy's events only when it is final, and a window may outlast the reports. So a watch goes on
// from each answer as soon as that is accepted. This only chooses what it asks, and settling still pays each incident once.

// A standing answer is an accepted one that awards something, on a watched policy. It lives on the shelf until its question ends.
type standing struct {
	_     struct{} `cbor:",toarray"`
	Began int64
	Award int64 // 0 unless the network asked. A party's answer spares the watch no claim, since that party need not defend it. Nor does one that may end in doubt.
}

// mostWeighed bounds the events, and the standing answers, that a finding is held against.
const mostWeighed = 16

func standingKey(ask *Ask, began int64) []byte {
	return append(appendTime(standingSection.key(ask.Contract), began), ask.ID[:]...)
}

// standingAround returns a policy's standing answers that began within reach of an incident, oldest first.
func (b *Books) standingAround(policy string, in contract.Incident) (answers []standing) {
	for _, value := range shelving.Under(b.host.Shelf, standingSection.key(policy), appendTime(nil, in.Began-in.Reach())) {
		s := shelving.Decode[standing](value)
		if s.Began > in.Began+in.Reach() || len(answers) == mostWeighed {
			break
		}
		answers = append(answers, *s)
	}
	return answers
}

// expected is [Books.Rule], or the ruling as a later part of a standing answer's incident if that awards more.
func (b *Books) expected(policy string, asCase *contract.Case, found contract.Ruled) contract.Ruling {
	best := b.Rule(policy, asCase, found)
	if found.Earlier == nil {
		return best
	}
	for _, s := range b.standingAround(policy, asCase.Template().IncidentOf(found)) {
		if r := asCase.RulingFrom([]int64{s.Began}, found); r.Award > best.Award {
			best = r
		}
	}
	return best
}

// awardedAround returns the hours of a policy's events and standing answers, as far from a finding as it may hide another incident.
func (b *Books) awardedAround(c *Contract, p *placement) (had []contract.Awarded) {
	in, wide := p.incident, p.incident
	wide.Within += int64(contract.HidesFor / time.Second)
	events := b.eventsAround(c.ID, wide)
	settled := len(events)
	for _, s := range b.standingAround(c.ID, wide) {
		e, part := s.event(), p.asCase.Template().IncidentAt(s.Began)
		if i := slices.IndexFunc(events[:settled], func(known event) bool { return known.includes(part) }); i >= 0 && s.Award <= events[i].awarded() {
			continue // It repeats an award, which may not have been paid.
		} else if i >= 0 { // It will have no hours of its own.
			e.Anchor, e.First = events[i].Anchor, min(e.First, events[i].First)
		}
		events = append(events, e)
	}
	slices.SortStableFunc(events, func(x, y event) int { return int(x.distance(in) - y.distance(in)) })
	for _, e := range events[:min(len(events), mostWeighed)] {
		hours := contract.Span{First: min(e.Anchor-in.Within, e.First), Last: max(e.Anchor+in.Within, e.Last)}
		if e.includes(in) {
			hours = contract.Span{First: min(hours.First, in.Began), Last: max(hours.Last, in.Began)}
		}
		award := func(r contract.Ruling) int64 {
			policy := b.Peek(c.ID)
			award := policy.toBeat(p, e, r)
			if policy.wouldFreeALimit(p) || policy.wouldShedADeductible(p) {
				return 0
			}
			return award
		}
		for _, began := range slices.Compact([]int64{e.First, e.Anchor}) { // Beyond the reach of the first, the anchor lends its terms: see [Books.beginningsOf].
			had = append(had, contract.Awarded{
				Span: hours, Began: began, Lends: !e.Offered && !e.Doubted, Award: award, Cuts: e.fringes(in),
				Kept: c.edition.From != 0 && p.asCase.BeganBefore(began, time.UnixMilli(c.edition.From)),
			})
		}
	}
	return had
}

// fringes returns where the beginnings end that may or may not be part of the event, as exact and as vague as its own.
// A claim on one of those is left open, and would hide every lesser loss of its stretch for good.
func (e *event) fringes(in contract.Incident) []int64 {
	if !e.Doubted {
		return nil
	}
	first, last := min(e.Early.Anchor-in.Within, e.Early.First-in.Tolerance), max(e.Late.Anchor+in.Within, e.Late.Last+in.Tolerance)
	width := max(e.Late.Anchor-e.Early.Anchor, e.Late.Last-e.Early.Last)
	return []int64{first - width, last + 1, last + 1 + width}
}

// toBeat returns the award that a ruling must pass to add to an event. If a claim would be paid, that is only the money which it has had.
func (c *Contract) toBeat(p *placement, e event, r contract.Ruling) int64 {
	p.event, p.ruling = e.under(c, r.Terms), r
	if p.event.had.Paid < r.Award && r.Award <= p.event.Award {
		if payment, _ := c.wouldPay(p, r.Terms); payment.Paid > 0 { // Terms that fail pay nothing.
			return p.event.had.Paid
		}
	}
	return p.event.Award
}

// wouldFreeALimit reports whether a claim would move its incident's charge off a spent limit, its own or its period's newest, so that other incidents could be paid.
func (c *Contract) wouldFreeALimit(p *placement) bool {
	return slices.ContainsFunc(p.event.Portions, func(s portion) bool {
		if s.Revision <= p.ruling.Terms || s.Charged == 0 {
			return false
		}
		return slices.ContainsFunc([]int{s.Revision, slices.Max(c.versionsWith(s.Revision))}, func(revision int) bool {
			if c.basisOf(revision).Room() > 0 {
				return false
			}
			supposed, _ := c.supposing(p, p.ruling.Terms)
			return supposed.basisOf(revision).Room() > 0
		})
	})
}

// wouldShedADeductible reports whether a claim would take its incident out of a renewal's state, in which others have since
// borne enough of the deductible that its part under that renewal could then be paid more. See [Contract.release].
func (c *Contract) wouldShedADeductible(p *placement) bool {
	return slices.ContainsFunc(p.event.Portions, func(s portion) bool {
		if s.Revision == anyRevision || s.Charged > 0 || c.periodOf(s.Revision) <= p.ruling.Terms {
			return false
		}
		without := c.History[c.periodOf(s.Revision)].Standby
		if without == nil || without.Anchor != p.event.Anchor || c.basisOf(s.Revision).Room() == 0 {
			return false
		}
		had := p.event.under(c, s.Revision).had
		p.work += p.asCase.Template().Work.Settle
		owed, _ := p.owedOn(without.State, contract.Ruling{Terms: s.Revision}, had.Awarded) // Terms that fail owe nothing.
		return owed > max(had.Owed, had.Paid)
	})
}

// event returns the one that it would begin. Like an offered one, that is not sure to lend its terms.
func (s standing) event() event {
	return event{Anchor: s.Began, First: s.Began, Last: s.Began, Offered: true, Award: s.Award, Portions: []portion{{Revision: anyRevision, Had: inFull(s.Award)}}}
}

// standingAward returns the most that the network's own standing answers award an incident.
func (b *Books) standingAward(policy string, in contract.Incident) (most int64) {
	in.Within = 0 // Which event another beginning will be part of is not known yet.
	for _, s := range b.standingAround(policy, in) {
		most = max(most, s.Award)
	}
	return most
}

// IsWatched reports whether a policy asks for a watch.
func (b *Books) IsWatched(policy string) bool { return b.Peek(policy).Watch != nil }

// Stands takes an answer on a watched policy that has been accepted, or has overturned another. The ask must have its case.
func (b *Books) Stands(ask *Ask, found contract.Ruled) {
	c, template := b.Peek(ask.Contract), ask.Case.Template()
	if b.member(c.asNewest()) == nil {
		return
	}
	award := b.expected(c.ID, ask.Case, found).Award
	isKept := award > 0 && template.PaysByIncident()
	if isKept {
		s := standing{Began: found.Began.First}
		if ask.App == Watcher && !b.InDoubt(c.ID, ask.Case, found) {
			s.Award = award
		}
		b.put(standingKey(ask, s.Began), s)
	}
	if _, m := b.claimant(ask); m != nil && !m.isContent(ask.Case, found, award) {
		b.claimEnded(ask, answered)
	}
	if isKept {
		b.reconsiderWhere(c, (*member).mayBeDueMore)
	}
}

// isContent reports whether the answer to a member's claim leaves nothing more to ask while it stands.
func (m *member) isContent(asCase *contract.Case, found contract.Ruled, award int64) bool {
	template := asCase.Template()
	if template.Sole() { // One that awards nothing may have been opened to close a market.
		return award > 0 || m.Award == 0 && !template.Spans() && found.Ruling.Decides() && asCase.Resolve(found.Answer).Inconclusive() == ""
	}
	claimed := standing{Began: found.Began.First}.event()
	return m.Plain && award >= m.Award && claimed.includes(template.IncidentAt(m.Began))
}

// Fell takes the news that an answer which gave some beginning stands no longer: its question has ended, or has another.
func (b *Books) Fell(ask *Ask, began int64) {
	key := standingKey(ask, began)
	if b.host.Shelf.Get(key) == nil {
		return
	}
	b.host.Shelf.Delete(key)
	b.reconsiderWhere(b.Peek(ask.Contract), (*member).mayBeDueMore)
}
