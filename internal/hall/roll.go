package hall

import (
	"cmp"
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
)

// A roll is those who are drawn last, from some height on.
type roll struct {
	Height uint64
	Last   ballot.Set
}

// maxRolls are kept while seals are late. Past that, the last one stays in force.
const maxRolls = 64

// keepRoll notes who to draw last. One missing seat in five doubles a committee,
// and more seats make more work for those who are already behind. So those who
// are absent or trail are treated like the benched, and the bars assume them honest.
func (h *Hall) keepRoll() {
	room := ballot.Liars(h.validators()) - h.Bench.Len()
	if !h.cfg.Rules.Bench {
		room = 0 // Only newcomers are ever on the bench.
	}
	slow := h.slowest(max(room, 0))
	last := ballot.SetOf(len(h.Members), func(v int) bool { return h.Bench.Has(v) || slices.Contains(slow, v) })
	for len(h.Rolls) > 1 && h.Rolls[1].Height <= h.NewestSeal.Height {
		h.Rolls = h.Rolls[1:]
	}
	if len(h.Rolls) < maxRolls && !slices.Equal(last, h.drawnLast(h.At.Height)) {
		h.Rolls = append(h.Rolls, roll{h.At.Height, last})
	}
}

// slowest returns at most so many of those who would hold up a ballot, furthest
// behind first: one that only just trails may still vote in time.
func (h *Hall) slowest(most int) (slow []int) {
	for v := range h.Members {
		if s := &h.Members[v]; !s.Benched && !h.gone.Has(v) && (s.lags() || s.Idling.Rests) {
			slow = append(slow, v)
		}
	}
	slices.SortStableFunc(slow, func(a, b int) int { return cmp.Compare(h.Members[a].Heard, h.Members[b].Heard) })
	return slow[:min(len(slow), most)]
}

// drawnLast returns the roll for draws on the seal of that height. It was fixed
// before the seal could be known, so coming or going reshuffles nothing.
func (h *Hall) drawnLast(height uint64) ballot.Set {
	for _, r := range slices.Backward(h.Rolls) {
		if r.Height <= height {
			return r.Last
		}
	}
	return nil
}
