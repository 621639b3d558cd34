package accounts

import (
	"errors"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/rules/payout"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// Rules before 4 kept an incident's highest award, but not what it was paid, or under which terms. Its results say that.
// Where they cannot, all that no limit is known to have withheld counts as paid. That is right for as long as it keeps its terms.

var errUntraced = errors.New("this incident was settled before an upgrade, perhaps under other terms, and the earlier rules kept no note of what it was paid; " +
	"the parties must settle any rest between themselves")

// checkTraced refuses a claim whose payment would turn on what an upgrade could not find out.
func (p *placement) checkTraced() error {
	if p.ruling.Award > 0 && slices.ContainsFunc(p.event.Untraced, func(revision int) bool { return revision != p.ruling.Terms }) {
		return errUntraced
	}
	return nil
}

// formerReach returns the widest that a policy's incidents had before the moves of rules 3, which could narrow it.
func (b *Books) formerReach(c *Contract) (reach int64) {
	for _, m := range c.Moves {
		if m.Carried {
			reach = max(reach, b.Template(m.Template).parsed.IncidentAt(0).Reach())
		}
	}
	return reach
}

func (b *Books) loadEvents(c *Contract, p *stream.Policy) {
	if len(p.Incidents) > 0 && p.Incidents[0].Payments != nil {
		for _, in := range p.Incidents {
			b.keepEvent(c, eventAsKept(in))
		}
		return
	}
	for _, in := range b.traceIncidents(p) {
		e := event{
			Anchor: in.Anchor, First: in.First, Last: in.Last, Edges: [2]payout.Tally{inFull(in.Edges[0]), inFull(in.Edges[1])},
			Early: boundsOf(in.Early), Late: boundsOf(in.Late), Doubted: in.Doubted, Offered: in.Offered, Moves: in.Moves, Loose: in.Loose,
			Carried: true, Portions: b.portionsOf(c, in), Extent: max(in.Last-in.Anchor, in.Anchor-in.First),
		}
		if e.Portions == nil {
			had := inFull(in.Award)
			for _, w := range in.Withheld {
				had.Paid -= w.Sum
			}
			e.portion(anyRevision).Had = had
		}
		for _, r := range in.results {
			if in.unsure && !slices.Contains(e.Untraced, r.Revision) {
				e.Untraced = append(e.Untraced, r.Revision)
			}
		}
		if e.Offered { // Which of its beginnings had the money is not known, so each counts all of it.
			for _, s := range e.Portions {
				e.noteOffer(offer{Span: contract.Span{First: e.First, Last: e.Last}, Revision: s.Revision, Had: s.Had})
			}
		}
		b.keepEvent(c, e)
	}
}

// eventAsKept returns an incident whose rules kept its payments.
func eventAsKept(in stream.Incident) event {
	was := in.Payments
	e := event{
		Anchor: in.Anchor, First: in.First, Last: in.Last, Early: boundsOf(in.Early), Late: boundsOf(in.Late), Doubted: in.Doubted,
		Edges: [2]payout.Tally{tallyOf(was.Edges[0]), tallyOf(was.Edges[1])}, IsPartial: was.IsPartial, Filled: contract.Span{First: was.Filled[0], Last: was.Filled[1]},
		Offered: in.Offered, Moves: in.Moves, Carried: was.Carried, Loose: in.Loose, Extent: was.Extent, Untraced: was.Untraced,
	}
	for _, s := range was.Portions {
		e.Portions = append(e.Portions, portion{Revision: s.Revision, Had: tallyOf(s.Had), Charged: s.Charged, Met: s.Met})
	}
	for _, o := range was.Offers {
		e.Offers = append(e.Offers, offer{Span: contract.Span{First: o.Began[0], Last: o.Began[1]}, Revision: o.Revision, Had: tallyOf(o.Had)})
	}
	return e
}

func tallyOf(t stream.Tally) payout.Tally {
	return payout.Tally{Awarded: t.Awarded, Owed: t.Owed, Paid: t.Paid}
}

func boundsOf(b stream.Beginnings) bounds {
	return bounds{Anchor: b.Anchor, First: b.First, Last: b.Last}
}

// portionsOf returns what an incident has had under each revision, or nil if its results do not account for its whole award.
func (b *Books) portionsOf(c *Contract, in *trace) []portion {
	results := in.results
	if in.unsure || len(results) == 0 || strings.Contains(results[0].Note, payout.Difference) {
		return nil
	}
	keepsBack := slices.ContainsFunc(results, func(r stream.Result) bool { return b.Template(r.Template).parsed.PaysLessThanAwards() })
	var e event
	var highest int64
	for _, r := range results {
		uncounted := r.Award - e.under(c, r.Revision).had.Awarded
		had := payout.Tally{Awarded: max(r.Award-highest, min(r.Paid, uncounted), 0), Owed: r.Paid, Paid: r.Paid}
		if !keepsBack {
			had.Owed = had.Awarded
		}
		own := e.portion(r.Revision)
		own.Had, own.Charged, highest = own.Had.Plus(had), own.Charged+r.Paid, max(highest, r.Award)
	}
	last := &e.portion(results[len(results)-1].Revision).Had
	last.Paid += in.arrears
	if keepsBack {
		last.Owed += in.arrears
	}
	for _, w := range in.Withheld {
		if keepsBack {
			e.portion(w.Revision).Had.Owed += w.Sum
		}
	}
	if highest < in.Award {
		return nil
	}
	return e.Portions
}
