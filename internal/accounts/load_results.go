package accounts

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/rules/payout"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// A trace is a carried incident, with the results that were settled as part of it. No result names its incident, so they are matched again, in order.
type trace struct {
	stream.Incident
	results []stream.Result
	arrears int64 // that were its own, paid or not
	unsure  bool  // some of those results may be another's, or some arrears its own
}

func (t *trace) highest() (award int64) {
	for _, r := range t.results {
		award = max(award, r.Award)
	}
	return award
}

func (t *trace) shortfall() int64 {
	short := t.Award
	for _, r := range t.results {
		short -= r.Paid
	}
	return short
}

func (b *Books) traceIncidents(p *stream.Policy) []*trace {
	traces := make([]*trace, len(p.Incidents))
	for i, in := range p.Incidents {
		traces[i] = &trace{Incident: in}
	}
	arrears := p.Arrears
	for _, r := range p.Results {
		if strings.Contains(r.Note, "paid_arrears") { // It does not say how much was its own.
			arrears, r.Paid = plus(arrears, r.Paid), 0
		}
		if r.Award == 0 {
			continue
		}
		among := incidentsOf(b.Template(r.Template).parsed, r, traces)
		for _, t := range among {
			t.results, t.unsure = append(t.results, r), t.unsure || len(among) > 1 || r.Revision < 0 || r.Revision >= len(p.History)
		}
	}
	shareOut(arrears, traces)
	return traces
}

// shareOut gives a policy's arrears to the incident that was paid short. Rules 2 kept one sum, so of several nobody can tell whose it was.
func shareOut(arrears int64, traces []*trace) {
	if arrears == 0 {
		return
	}
	short := those(traces, func(t *trace) bool { return t.unsure || t.shortfall() > 0 })
	for _, t := range short {
		t.arrears, t.unsure = min(arrears, t.shortfall()), t.unsure || len(short) > 1
	}
}

func those(traces []*trace, wanted func(*trace) bool) []*trace {
	return slices.DeleteFunc(slices.Clone(traces), func(t *trace) bool { return !wanted(t) })
}

// incidentsOf returns those that a result may have been settled as part of, given the results before it.
func incidentsOf(template *contract.Template, r stream.Result, traces []*trace) []*trace {
	answer, err := template.ParseResult(r.Answer)
	if err != nil || len(traces) <= 1 {
		return traces
	}
	span := template.Span(answer)
	in := template.IncidentAt(span.First)
	byAnchor := func(t *trace, at int64) int { return cmp.Compare(t.Anchor, at) }
	from, _ := slices.BinarySearchFunc(traces, span.First-in.Reach()-in.Tolerance, byAnchor)
	to, _ := slices.BinarySearchFunc(traces, span.Last+in.Reach()+in.Tolerance+1, byAnchor)
	around := traces[from:to]
	meets := func(first, last, slack int64) bool { return first-slack <= span.Last && span.First <= last+slack }
	begun := those(around, func(t *trace) bool { return (t.results == nil || t.unsure) && meets(t.Anchor, t.Anchor, in.Tolerance) })
	joined := those(around, func(t *trace) bool {
		return t.results != nil && t.Award >= r.Award && meets(t.First, t.Last, 2*in.Tolerance)
	})
	switch {
	case len(joined) > 0 && strings.Contains(r.Note, payout.Difference):
		return chosen(joined, begun, span, in.Within)
	case len(begun) > 0:
		return begun
	case len(around) > 0: // An offered edition's beginning leaves no mark on an incident.
		return around
	}
	return traces
}

// chosen returns the incident that a later result joined: the one that had had the most, or under rules 1 the nearest.
// Past that one's hours, it may instead have joined another, or have begun its own.
func chosen(joined, begun []*trace, span contract.Span, within int64) []*trace {
	distance := func(t *trace) int64 { return max(span.Last-t.Anchor, t.Anchor-span.First) }
	best := slices.MaxFunc(joined, func(a, b *trace) int {
		if a.Loose {
			return cmp.Compare(distance(b), distance(a))
		}
		return cmp.Compare(a.highest(), b.highest())
	})
	if distance(best) <= within && !slices.ContainsFunc(joined, func(t *trace) bool { return t.unsure }) {
		return []*trace{best}
	}
	if own := those(begun, func(t *trace) bool { return t.results == nil && distance(t) == 0 }); len(own) > 0 && distance(best) > within {
		return own
	}
	return append(joined, those(begun, func(t *trace) bool { return !slices.Contains(joined, t) })...)
}
