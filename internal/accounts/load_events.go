package accounts

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/rules/payout"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// Earlier rules kept an incident's highest award, but not what it was paid, or under which terms. Its results say
// that. Wherever they leave any doubt, all that no limit is known to have withheld counts as paid, so nothing is paid twice.

func (b *Books) loadEvents(c *Contract, p *stream.Policy) {
	results := b.resultsByIncident(c, p)
	for i, in := range p.Incidents {
		e := event{
			Anchor: in.Anchor, First: in.First, Last: in.Last, Edges: [2]payout.Tally{paidInFull(in.Edges[0]), paidInFull(in.Edges[1])},
			Early: boundsOf(in.Early), Late: boundsOf(in.Late), Doubted: in.Doubted, Offered: in.Offered, Moves: in.Moves,
			Portions: b.portionsOf(c, in, results[i]),
		}
		if e.Portions == nil {
			had := paidInFull(in.Award)
			for _, w := range in.Withheld {
				had.Paid -= w.Sum
			}
			e.portion(anyRevision).Had = had
		}
		b.keepEvent(c, e)
	}
}

func paidInFull(award int64) payout.Tally {
	return payout.Tally{Awarded: award, Owed: award, Paid: award}
}

func boundsOf(b stream.Beginnings) bounds {
	return bounds{Anchor: b.Anchor, First: b.First, Last: b.Last}
}

// resultsByIncident returns the results of each of a policy's incidents, or none for one that may have others too.
func (b *Books) resultsByIncident(c *Contract, p *stream.Policy) map[int][]stream.Result {
	results, doubted := map[int][]stream.Result{}, []int(nil)
	for _, r := range p.Results {
		among := b.incidentsOf(c, r, p.Incidents)
		switch {
		case len(among) == 0, p.Arrears > 0, strings.Contains(r.Note, "paid_arrears"): // Those were no one incident's.
			return nil
		case len(among) > 1:
			doubted = append(doubted, among...)
		default:
			results[among[0]] = append(results[among[0]], r)
		}
	}
	for _, i := range doubted {
		delete(results, i)
	}
	return results
}

// incidentsOf returns the places of those that a result may have been settled as part of.
func (b *Books) incidentsOf(c *Contract, r stream.Result, incidents []stream.Incident) (among []int) {
	template := b.Template(r.Template).parsed
	answer, err := template.ParseResult(r.Answer)
	if err != nil || len(incidents) == 0 || r.Revision < 0 || r.Revision >= len(c.History) {
		return nil
	} else if template.Sole() {
		return onlyTheFirst
	}
	span := template.Span(answer)
	reach := template.IncidentAt(span.First).Reach()
	i, _ := slices.BinarySearchFunc(incidents, span.First-reach, func(in stream.Incident, from int64) int { return cmp.Compare(in.Anchor, from) })
	for ; i < len(incidents) && incidents[i].Anchor <= span.Last+reach; i++ {
		first, last := incidents[i].First, incidents[i].Last
		if !strings.Contains(r.Note, payout.Difference) { // It began its incident.
			first, last = incidents[i].Anchor, incidents[i].Anchor
		}
		if slack := template.IncidentAt(first).Tolerance; first-slack <= span.Last && span.First <= last+slack {
			among = append(among, i)
		}
	}
	return among
}

// portionsOf returns what an incident has had under each revision, or nil if its results do not account for its whole award.
func (b *Books) portionsOf(c *Contract, in stream.Incident, results []stream.Result) []portion {
	if len(results) == 0 || strings.Contains(results[0].Note, payout.Difference) {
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
