package certificate

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
)

// An incident's beginning decides whether it has been paid for already, which no ruling can know. Liars
// are most of a sure count about one time in twenty, and could then move it within its tolerance. So a
// count that pays is held open until its beginning is sure too, or honest validators are seen to differ on it.

// beginnings returns each seat's, if it agrees with a paying answer, and otherwise 0. Then it returns those that are not 0, in order.
func (k *Counter) beginnings(agreed ballot.Set) (bySeat, sorted []int64) {
	for seat := range agreed.All {
		if p := &k.votes[k.h.Seats[seat].Vote-1]; p.began != 0 {
			bySeat = append(bySeat, make([]int64, len(k.h.Seats)-len(bySeat))...)
			bySeat[seat], sorted = p.began, append(sorted, p.began)
		}
	}
	slices.Sort(sorted)
	return bySeat, sorted
}

// Firm is [Counter.Tally], except that a count is still open while liars could have chosen its
// beginning. It only delays: the count has passed, and is taken if the hearing is given up.
func (k *Counter) Firm() Tally {
	t := k.Tally()
	if t.Verdict != Passed || t.Upholds {
		return t
	}
	bySeat, sorted := k.beginnings(t.Agreed)
	if len(sorted) == 0 || sorted[0] == sorted[len(sorted)-1] {
		return t
	}
	beyondLiars := func(seats ballot.Set, l ballot.Ladder) bool {
		return seats.Len() > ballot.Liars(k.roster.Size()) || slices.ContainsFunc(l, func(r ballot.Rung) bool { return seats.Below(r.Seats) >= r.Bar })
	}
	given, commonest := map[int64]int{}, sorted[0]
	for _, began := range sorted {
		given[began]++
		if given[began] > given[commonest] {
			commonest = began
		}
	}
	same := ballot.SetOf(len(bySeat), func(seat int) bool { return bySeat[seat] == bySeat[t.Leader] })
	others := ballot.SetOf(len(bySeat), func(seat int) bool { return bySeat[seat] != 0 && bySeat[seat] != commonest })
	if !beyondLiars(same, k.ladders.Sure) && !beyondLiars(others, k.ladders.Sure) && !beyondLiars(others, k.ladders.Split) {
		nearer := slices.MaxFunc([]ballot.Set{same, others}, func(a, b ballot.Set) int { return a.Len() - b.Len() })
		t.Count, t.Hopeless = Count{Agreed: nearer}, false
	}
	return t
}
