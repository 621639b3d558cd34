package ballot

import (
	"math/big"
	"slices"
)

// Whole rungs leave some of a ladder's risk unspent: their bars are whole
// numbers, and most of the draws in which liars win one rung would win the one
// below as well. Half rungs spend some of the rest. They let a ballot that is
// one seat short call three more and not six, and they move no other bar.

// narrow is the most seats whose orders can be counted in 64 bits. No wider
// half rung can pass a proposal.
const narrow = 62

// withHalves adds to a ladder of whole rungs the half rungs that it can afford.
func (t *Table) withHalves(whole Ladder, strictness Strictness) Ladder {
	l := slices.Clone(whole)
	allowed := inUnits(exactly(strictness.Risk).Num(), exactly(strictness.Risk).Denom())
	for i, below := range whole[:len(whole)-1] {
		above := whole[i+1]
		halfway, at := (below.Seats+above.Seats+1)/2, slices.Index(l, above)
		switch {
		case halfway > t.Pool || halfway >= above.Seats:
		case below.showsSplits() && above.Seats-halfway > narrow:
			// A split that only just fails to show need not be put to everyone.
			l = slices.Insert(l, at, Rung{Seats: halfway, Rare: t.oddsAt(halfway).rare(), Half: true})
		case below.Pass > 0 && above.Seats <= narrow:
			// It forgives about halfway too, with the fewest seats that the risk allows.
			forgiven := max((below.forgives()+above.forgives())/2, below.forgives()+1, halfway/slowOneIn)
			for seats := halfway; seats < min(above.Seats, t.Pool+1); seats++ {
				half := Rung{Seats: seats, Pass: max(seats-forgiven, strictness.floor(seats)), Half: true}
				if finer := slices.Insert(slices.Clone(l), at, half); t.risk(finer).Cmp(allowed) < 0 {
					l = finer
					break
				}
			}
		}
	}
	return l
}

// A rung is slow unless it can do without one seat in so many.
const slowOneIn = 13

// risk returns the chance that liars pass a false proposal at any rung, in units, rounded up.
//
// Given how many of the first seats endorse a false proposal, they are equally
// likely to come in any order. So on narrow rungs it counts only the orders that
// have reached no lower bar. Wider ones, and the last, are simply added.
func (t *Table) risk(l Ladder) *big.Int {
	sum := new(big.Int)
	fresh, all := []uint64{1}, []uint64{1} // orders, by how many endorse it
	for _, r := range l {
		if r.Pass == 0 {
			continue
		}
		o := t.oddsAt(r.Seats)
		if o.seats > narrow || o.seats == t.Everyone {
			sum.Add(sum, inUnits(o.atLeast[r.Pass], o.atLeast[0]))
			continue
		}
		for len(all) <= o.seats {
			fresh, all = oneMoreSeat(fresh), oneMoreSeat(all)
		}
		for k := r.Pass; k <= o.seats; k++ {
			sum.Add(sum, inUnits(times(o.ways(k), fresh[k]), times(o.atLeast[0], all[k])))
			fresh[k] = 0
		}
	}
	return sum
}

func oneMoreSeat(orders []uint64) []uint64 {
	orders = append(orders, 0)
	for k := len(orders) - 1; k > 0; k-- {
		orders[k] += orders[k-1]
	}
	return orders
}

// unitBits makes a unit of risk far smaller than any that a contract would ask for.
const unitBits = 256

// inUnits rounds a fraction up.
func inUnits(part, whole *big.Int) *big.Int {
	units := new(big.Int).Lsh(part, unitBits)
	return units.Add(units, whole).Sub(units, big.NewInt(1)).Quo(units, whole)
}

func times(n *big.Int, by uint64) *big.Int { return new(big.Int).Mul(n, new(big.Int).SetUint64(by)) }
