package count

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
)

// Sum returns an award on which the seats that passed an answer need not agree: the greatest that a sure bar of them reach.
// If the answer was under appeal, old is what stood, and that stays unless a sure bar put the award above it or below it.
// If more seats could change the sum, it also returns those that are nearest to settling it.
//
// So liars can neither raise the sum nor lower it, and terms that divide honest seats cost the claim only what is in dispute.
func (h *Hearing) Sum(agreed ballot.Set, sumOf func(vote int) int64, old int64) (sum int64, unsettled ballot.Set) {
	giving := func(is func(sum int64) bool) ballot.Set {
		return ballot.SetOf(len(h.Seats), func(seat int) bool { return agreed.Has(seat) && is(sumOf(int(h.Seats[seat])-1)) })
	}
	answered := h.seats(func(v *Vote) bool { return !v.Waits })
	isSure := func(is func(sum int64) bool) bool { return h.pass(giving(is), answered, true).State == Passed }
	var given []int64
	for seat := range agreed.All {
		given = append(given, sumOf(int(h.Seats[seat])-1))
	}
	slices.Sort(given)
	given, sum = slices.Compact(given), old
	for _, s := range given {
		if s > sum && isSure(func(o int64) bool { return o >= s }) || s < sum && isSure(func(o int64) bool { return o <= s }) {
			sum = s
		}
	}
	if slices.Equal(given, []int64{old}) || isSure(func(o int64) bool { return o == sum }) {
		return sum, nil
	}
	above, below := giving(func(o int64) bool { return o > sum }), giving(func(o int64) bool { return o < sum })
	missing := ballot.SetOf(len(h.Seats), func(seat int) bool { return h.Seats[seat] == 0 })
	mayMove := func(side ballot.Set) bool { return side != nil && h.couldPass(side.Union(missing)) }
	if h.everyone() && !mayMove(above) && !(old > 0 && mayMove(below)) {
		return sum, nil
	}
	return sum, above.Larger(below).Larger(giving(func(o int64) bool { return o == sum }))
}

// AwaitSum holds open a count that passes, for the sake of some seats that [Hearing.Sum] has called unsettled.
func (h *Hearing) AwaitSum(t *Tally, unsettled ballot.Set) {
	t.Await(Dating, unsettled)
	t.NeedsSure, t.Needs = true, h.Ladders.Sure.From(h.LeastSeats)
	t.waitFor(1)
}
