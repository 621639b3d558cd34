package count

import (
	"slices"
	"sort"

	"github.com/tallyhall/tallyhall/internal/ballot"
)

// A Span is the earliest and the latest that an incident began. Both are included.
//
// A beginning decides which terms apply, and whether the incident has been paid for
// already. Liars are most of a sure count about one time in twenty, and could then move
// it within its tolerance. So a count gives a span, and a claim is settled only if it
// comes to the same throughout.
//
// Invariant: a count's span begins no later than some honest seat's, and ends no earlier
// than some honest seat's. So it holds any span that all the honest share. Liars can
// widen it while honest seats are missing, but cannot move it.
type Span struct{ First, Last int64 }

func (s Span) hull(o Span) Span { return Span{First: min(s.First, o.First), Last: max(s.Last, o.Last)} }

// date gives its span to a count that has passed a vote. The count waits until a sure bar of seats give one span, or the
// missing could not narrow it. To stop at any span that is narrow would let liars widen it, and so void the claim on the next incident.
// The vote does not pass after all if it was ruled on under other terms than those of the span's start.
func (h *Hearing) date(t Tally, vote *Vote) Tally {
	span, unsettled := h.span(vote)
	if h.hasEdge(min(span.First, vote.Began.First), max(span.First, vote.Began.First)) {
		return h.open(t.Agreed, true)
	}
	t.Began = span
	narrowest := h.everyone() && !h.couldNarrow(span)
	if unsettled != nil && !narrowest {
		t.Await(Dating, unsettled)
		t.NeedsSure, t.Needs = true, h.Ladders.Sure
		t.waitFor(1)
	}
	return t
}

// span returns when the seats say that a vote's incident began. If more seats could
// change that, it also returns those that are nearest to settling it.
func (h *Hearing) span(vote *Vote) (_ Span, unsettled ballot.Set) {
	dated := h.dating(func(Span) bool { return true })
	if vote.Began == (Span{}) || dated == nil || h.indifferent(h.hullOf(dated), vote) {
		return vote.Began, nil
	}
	span, sharing := h.commonest(dated)
	if !h.vouch(sharing) {
		span, unsettled = h.vouchedSpan(dated), sharing
	}
	if h.indifferent(span, vote) {
		return vote.Began, nil
	}
	return span, unsettled
}

// couldNarrow reports whether the seats that have not voted could move either end of a span inward.
func (h *Hearing) couldNarrow(span Span) bool {
	missing := ballot.SetOf(len(h.Seats), func(seat int) bool { return h.Seats[seat] == 0 })
	later := h.dating(func(s Span) bool { return s.First > span.First })
	earlier := h.dating(func(s Span) bool { return s.Last < span.Last })
	if missing == nil || span.First == span.Last {
		return false
	}
	return h.vouch(later.Union(missing)) || h.vouch(earlier.Union(missing))
}

// indifferent reports whether nothing turns on whether a vote's incident began when it says, or anywhere in a span.
func (h *Hearing) indifferent(span Span, vote *Vote) bool {
	both := span.hull(vote.Began)
	return !vote.Kept && !h.hasEdge(both.First, both.Last)
}

// hasEdge reports whether two beginnings, of which the first is no later, fall under different terms.
func (h *Hearing) hasEdge(first, last int64) bool {
	return slices.ContainsFunc(h.Edges, func(edge int64) bool { return first < edge && edge <= last })
}

// allows reports whether a seat's span is no correction of a vote's.
func (h *Hearing) allows(span Span, vote *Vote) bool {
	overlaps := span.First <= vote.Began.Last && vote.Began.First <= span.Last
	return overlaps || h.indifferent(span, vote)
}

func (h *Hearing) hullOf(dated ballot.Set) Span {
	hull := h.voteOf(dated.First()).Began
	for seat := range dated.All {
		hull = hull.hull(h.voteOf(seat).Began)
	}
	return hull
}

// commonest returns the span that most of some seats give, and those seats.
func (h *Hearing) commonest(dated ballot.Set) (commonest Span, _ ballot.Set) {
	first := h.voteOf(dated.First()).Began
	if sharing := h.dating(func(s Span) bool { return s == first }); 2*sharing.Len() > dated.Len() {
		return first, sharing
	}
	given := map[Span]int{}
	for seat := range dated.All {
		span := h.voteOf(seat).Began
		given[span]++
		if given[span] > given[commonest] {
			commonest = span
		}
	}
	return commonest, h.dating(func(s Span) bool { return s == commonest })
}

// vouchedSpan runs from the latest moment that enough seats put the beginning at or after, to the earliest that enough put it
// at or before. Every seat that dates the incident has a say, whatever else it found. If the ends cross, honest
// seats are on both sides, and the median is taken, kept between them.
func (h *Hearing) vouchedSpan(dated ballot.Set) Span {
	var firsts, lasts []int64
	for seat := range dated.All {
		firsts, lasts = append(firsts, h.voteOf(seat).Began.First), append(lasts, h.voteOf(seat).Began.Last)
	}
	slices.Sort(firsts)
	slices.Sort(lasts)
	inner := len(firsts) - 1 // If nothing narrower is vouched for, the span holds them all.
	first := firsts[sort.Search(inner, func(i int) bool {
		return !h.vouch(h.dating(func(s Span) bool { return s.First >= firsts[i+1] }))
	})]
	last := lasts[sort.Search(inner, func(i int) bool {
		return h.vouch(h.dating(func(s Span) bool { return s.Last <= lasts[i] }))
	})]
	if first > last {
		first = min(max(firsts[inner/2], last), first)
		last = first
	}
	return Span{First: first, Last: last}
}

// dating returns the seats that give a beginning, and whose spans are of a kind.
func (h *Hearing) dating(is func(Span) bool) ballot.Set {
	return h.seats(func(v *Vote) bool { return !v.Waits && v.Began != Span{} && is(v.Began) })
}
