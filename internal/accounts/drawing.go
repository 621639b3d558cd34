package accounts

import (
	"cmp"
	"slices"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/rules/payout"
)

// A claim under an edition that the claimant trusts is placed as if there were no offered events. Only then does it draw on their money.
// An offer that is surely part of its incident moves there whole. One that only may be gives as much as the claim needs, and keeps the
// rest for another loss. So each sum counts against one true loss, and stays where a claim on its own beginning will find it.

// overlooks reports whether only offered editions have anchored an event, and a question's is one that the claimant trusts.
func (c *Contract) overlooks(ask *Ask, in contract.Incident, e event) bool {
	return e.Offered && !c.onlyOffers(ask, in) && (ask.Edition.Moves < len(c.Moves) || c.Withdrawn(c.Edition(e.Moves)))
}

// draw counts the offers of the events around a trusted claim toward its own.
func (c *Contract) draw(ask *Ask, p *placement, around []event) {
	anchor := cmp.Or(contract.Span{First: p.event.Early.Anchor, Last: p.event.Late.Anchor}, p.span)
	mayBeIt := func(o offer) bool { return o.gap(p.span) <= p.incident.Tolerance }
	mayBePart := func(o offer) bool { return mayBeIt(o) || o.gap(anchor) <= p.incident.Within }
	isPart := func(o offer) bool {
		both := o.Span.Join(anchor)
		return !p.event.IsPartial && both.Last-both.First <= p.incident.Within
	}
	hours := anchor
	if !isPart(offer{Span: p.span}) { // The claim may have hours of its own.
		hours = hours.Join(p.span)
	}
	hours.First, hours.Last = hours.First-p.incident.Reach(), hours.Last+p.incident.Reach()
	others := slices.DeleteFunc(around, func(e event) bool {
		isOwn := e.Anchor == p.event.Anchor && !c.overlooks(ask, p.incident, e)
		return isOwn || !slices.ContainsFunc(e.Offers, mayBePart)
	})
	nearer := func(x, y offer) int { return cmp.Compare(x.gap(p.span), y.gap(p.span)) }
	slices.SortStableFunc(others, func(x, y event) int {
		return nearer(slices.MinFunc(x.Offers, nearer), slices.MinFunc(y.Offers, nearer))
	})
	for _, e := range others {
		if left := p.event.left; left != nil && left.Anchor == e.Anchor {
			e, p.event.left = *left, nil
		}
		reaches := mayBeIt
		if c.overlooks(ask, p.incident, e) {
			reaches, p.event.Untraced = mayBePart, slices.Concat(p.event.Untraced, e.Untraced)
			p.event.Carried = p.event.Carried || e.Carried
			moved := e.handOver(&p.event, isPart)
			if slices.ContainsFunc(e.Offers, mayBePart) {
				e.noteLoan(hours, moved)
			}
		} else if !e.excludes(p.asCase.Template().IncidentAt(p.span.First), p.asCase.Template().IncidentAt(p.span.Last)) {
			continue // The claim has been held to all of its money.
		}
		for i, o := range e.Offers {
			if reaches(o) {
				e.noteLoan(hours, e.lend(&p.event, i, c.need(p)))
			}
		}
		p.event, p.drawn = p.event.under(c, p.ruling.Terms), append(p.drawn, e)
	}
}

// need returns what a claim would add to its event, but for the limit.
func (c *Contract) need(p *placement) payout.Tally {
	payment, _ := c.wouldPay(p, p.ruling.Terms) // Terms that fail need nothing.
	return payout.Tally{Awarded: payment.Due, Owed: payment.Owed, Paid: max(payment.Worth-p.event.under(c, p.ruling.Terms).had.Paid, 0)}
}

// handOver moves some of the event's offers to another, each with its money and the charge for that.
func (e *event) handOver(to *event, goes func(offer) bool) (moved payout.Tally) {
	for _, o := range e.Offers {
		if goes(o) {
			o.Had = e.transfer(to, o)
			to.noteOffer(o)
			moved = moved.Plus(o.Had)
		}
	}
	e.Offers = slices.DeleteFunc(slices.Clone(e.Offers), goes)
	return moved
}

func (e *event) transfer(to *event, o offer) payout.Tally {
	had, charges := e.deduct(o)
	if to.beside == nil && to.awarded() == 0 {
		to.portion(o.Revision).Met = e.portion(o.Revision).Met
	}
	to.absorb(append(charges, portion{Revision: o.Revision, Had: had})...)
	return had
}

// lend counts up to so much of an offer toward another event, for good.
func (e *event) lend(to *event, i int, most payout.Tally) (lent payout.Tally) {
	part := e.Offers[i]
	part.Had = part.Had.UpTo(most)
	if part.Had == (payout.Tally{}) {
		return lent
	}
	e.Offers = slices.Clone(e.Offers)
	e.Offers[i].Had = e.Offers[i].Had.Beyond(part.Had)
	return e.transfer(to, part)
}

// noteLoan has an offered event remember money that has gone to another, and the hours in which a part of that one may begin.
func (e *event) noteLoan(hours contract.Span, lent payout.Tally) {
	if e.Offered && lent != (payout.Tally{}) {
		e.Loans = withOffer(e.Loans, offer{Span: hours, Revision: anyRevision, Had: lent})
	}
}

// facing returns the event as a claim that began within a span finds it. A loan counts against one that may be part of the borrower,
// or an offer could be paid again. Against one that is surely apart it does not, or the same money would count against two incidents.
func (e event) facing(span contract.Span) event {
	e.lent = nil
	for _, loan := range e.Loans {
		if loan.gap(span) <= 0 {
			e.lent = append(e.lent, portion{Revision: loan.Revision, Had: loan.Had})
		}
	}
	return e
}

// keepDrawn stores what is left of the events that a claim has drawn on. One gives way if the claim's own has its anchor.
func (b *Books) keepDrawn(c *Contract, p *placement) (changed bool) {
	for _, e := range p.drawn {
		b.host.Shelf.Delete(eventKey(c.ID, e.Anchor))
		for e.Anchor == p.event.Anchor || b.eventAt(c.ID, e.Anchor) != nil {
			e.Anchor++
		}
		if len(e.Offers) > 0 || !e.Offered {
			changed = b.keepEvent(c, e) || changed
		}
	}
	return changed
}
