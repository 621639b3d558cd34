package accounts

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/rules/payout"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// An offered edition may read its payer's own site. What it awards counts as paid. But a beginning that it gives could be
// invented, to give a true loss cheaper terms, or to lie between two true losses and make them one. So such
// a beginning never costs a claimant anything under another edition, beyond the money that was paid for it.

// onlyOffers reports whether a question's edition judges an incident by its payer's choice alone, while a claimant may prefer another.
func (c *Contract) onlyOffers(ask *Ask, in contract.Incident) bool {
	if ask.Edition.Moves == 0 || in.Sole || len(c.claimants()) == 0 {
		return false
	}
	move, ahead := c.Moves[ask.Edition.Moves-1], slices.Max(ask.Case.Template().BeginningsAt(0))
	overlaps := move.Earlier == record.Offer || move.Earlier == record.Keep && move.From < move.Ends()
	return overlaps && (in.Began-ahead)*1000 < move.Ends()
}

// An offer is a beginning that an offered edition has settled as part of an event, with what that added to it.
type offer struct {
	_        struct{} `cbor:",toarray"`
	Span     contract.Span
	Revision int
	Had      payout.Tally
}

// mostOffers bounds those of one event. Any further one widens the nearest.
const mostOffers = 16

// gap returns the time between an offer and a span, which is negative if they overlap.
func (o offer) gap(span contract.Span) int64 {
	return max(span.First-o.Span.Last, o.Span.First-span.Last)
}

func (e *event) noteOffer(o offer) { e.Offers = withOffer(e.Offers, o) }

func withOffer(offers []offer, o offer) []offer {
	offers = slices.Clone(offers)
	i := slices.IndexFunc(offers, func(known offer) bool { return known.Span == o.Span && known.Revision == o.Revision })
	if i < 0 && len(offers) < mostOffers {
		return append(offers, o)
	} else if i < 0 {
		i = slices.Index(offers, slices.MinFunc(offers, func(x, y offer) int { return cmp.Compare(x.gap(o.Span), y.gap(o.Span)) }))
	}
	known := &offers[i]
	known.Span = contract.Span{First: min(known.Span.First, o.Span.First), Last: max(known.Span.Last, o.Span.Last)}
	known.Had = known.Had.Plus(o.Had)
	return offers
}

// confirm takes what a trusted claim is worth. So much has been counted against this loss, and no offer may take it away to another.
func (e *event) confirm(worth payout.Tally) {
	e.Offers = slices.Clone(e.Offers)
	for i, o := range e.Offers {
		e.Offers[i].Had = o.Had.UpTo(e.had.Beyond(worth))
	}
}

// near reports whether an incident cannot be told from an offer.
func (o offer) near(in contract.Incident) bool {
	return o.gap(contract.Span{First: in.Began, Last: in.Began}) <= in.Tolerance
}

func (e *event) hasOfferNear(in contract.Incident) bool {
	return slices.ContainsFunc(e.Offers, func(o offer) bool { return o.near(in) })
}

// giveUp returns the event that an incident just outside this one would begin, with what it brings along. What offers added
// must count only once, so if any of that goes, the new event notes what is left of this one.
func (e event) giveUp(in contract.Incident) event {
	heir := newEvent(in)
	if e.near(in) {
		heir.portion(anyRevision).Had = *e.edge(in)
	}
	e.Offers = slices.Clone(e.Offers)
	for i, o := range e.Offers {
		middle := contract.Incident{Began: (o.Span.First + o.Span.Last) / 2}
		isAtEdge := e.edge(middle) == e.edge(in) && e.distance(middle) > in.Within-in.Tolerance
		if o.near(in) || e.near(in) && isAtEdge {
			_, charges := e.deduct(o)
			heir.absorb(append(charges, portion{Revision: anyRevision, Had: portable(o.Had)})...)
			heir.noteOffer(offer{Span: contract.Span{First: in.Began, Last: in.Began}, Revision: anyRevision, Had: portable(o.Had)})
			heir.left, e.Offers[i].Had = &e, payout.Tally{}
		}
	}
	return heir
}

// deduct takes what an offer added out of the event's portions, as far as they still have it. It returns that, and the charges for its money.
func (e *event) deduct(o offer) (taken payout.Tally, charges []portion) {
	had := &e.portion(o.Revision).Had
	taken = o.Had.UpTo(*had)
	*had = had.Beyond(taken)
	rest := taken.Paid
	for i, s := range e.Portions {
		if charge := min(rest, s.Charged-s.Had.Paid); charge > 0 {
			charges = append(charges, portion{Revision: s.Revision, Charged: charge})
			e.Portions[i].Charged, rest = s.Charged-charge, rest-charge
		}
	}
	return taken, charges
}

func (b *Books) eventAt(policy string, anchor int64) *event {
	return shelving.Decode[event](b.host.Shelf.Get(eventKey(policy, anchor)))
}

// betterByOffer returns an answer's ruling as a later part of an incident that began after a move, if that would be paid more than another.
func (b *Books) betterByOffer(policy string, asCase *contract.Case, found contract.Ruled, other contract.Ruling) contract.Ruling {
	c, in := b.Peek(policy), asCase.Template().IncidentOf(found)
	for _, e := range b.eventsAround(policy, in) {
		if !e.Offered || !e.includes(in) || !e.lendsTerms(in) || asCase.BeganBefore(e.Late.First, time.UnixMilli(c.Moves[e.Moves-1].From)) {
			continue
		}
		r := asCase.RulingFrom([]int64{e.Early.First}, found)
		isSure := r == asCase.RulingFrom([]int64{e.Late.First}, found)
		if isSure && min(r.Award, plus(c.basisOf(r.Terms).Room(), e.under(c, r.Terms).had.Paid)) > other.Award {
			other = r
		}
	}
	return other
}
