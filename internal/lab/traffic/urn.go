package traffic

import (
	"sort"

	"github.com/tallyhall/tallyhall/internal/lab/dice"
)

// An urn draws indices by weight.
type urn struct {
	indices []int
	sums    []float64
}

func (u *urn) add(index int, weight float64) {
	if weight > 0 {
		u.indices, u.sums = append(u.indices, index), append(u.sums, u.total()+weight)
	}
}

func (u *urn) empty() bool { return len(u.sums) == 0 }

func (u *urn) total() float64 {
	if u.empty() {
		return 0
	}
	return u.sums[len(u.sums)-1]
}

func (u *urn) draw(roll dice.Roll) int {
	return u.indices[sort.SearchFloat64s(u.sums, roll.Float()*u.total())]
}
