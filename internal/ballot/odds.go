package ballot

import (
	"math/big"
	"sort"
)

// oneIn is how rarely an honest validator is assumed to endorse a false proposal.
const oneIn = 20

// odds is the exact distribution of the seats that endorse a false proposal,
// when every liar does and each honest seat does one time in twenty.
type odds struct {
	seats   int
	atLeast []*big.Int // ways for k or more to endorse it; atLeast[0] is all the ways
}

// oddsOf expands, by Horner's rule, the polynomial whose k-th coefficient
// counts the ways for exactly k seats to endorse:
//
//	Σ over l of  C(liars, l) · C(pool−liars, seats−l) · (20x)^l · (19+x)^(seats−l)
func oddsOf(seats, pool, liars int) odds {
	ways := make([]*big.Int, seats+1)
	for k := range ways {
		ways[k] = new(big.Int)
	}
	ofLiars, ofHonest := binomials(liars, seats), binomials(pool-liars, seats)
	weight, product := big.NewInt(1), new(big.Int)
	refuse, either := big.NewInt(oneIn-1), big.NewInt(oneIn)
	for l := 0; l <= seats; l++ {
		for k := l; k >= 0; k-- {
			ways[k].Mul(ways[k], refuse)
			if k > 0 {
				ways[k].Add(ways[k], ways[k-1])
			}
		}
		ways[l].Add(ways[l], product.Mul(product.Mul(ofLiars[l], ofHonest[seats-l]), weight))
		weight.Mul(weight, either)
	}
	for k := seats - 1; k >= 0; k-- {
		ways[k].Add(ways[k], ways[k+1])
	}
	return odds{seats: seats, atLeast: ways}
}

// binomials returns C(n, 0) to C(n, upTo).
func binomials(n, upTo int) []*big.Int {
	row := []*big.Int{big.NewInt(1)}
	for k := 1; k <= upTo; k++ {
		next := new(big.Int).Mul(row[k-1], big.NewInt(int64(max(n-k+1, 0))))
		row = append(row, next.Quo(next, big.NewInt(int64(k))))
	}
	return row
}

// ways counts the ways for exactly k seats to endorse it.
func (o odds) ways(k int) *big.Int {
	if k == o.seats {
		return o.atLeast[k]
	}
	return new(big.Int).Sub(o.atLeast[k], o.atLeast[k+1])
}

// chance returns how likely it is that k or more endorse it.
func (o odds) chance(k int) *big.Rat { return new(big.Rat).SetFrac(o.atLeast[k], o.atLeast[0]) }

// rare returns the count that liars are too unlikely to give one side of a split.
func (o odds) rare() int { return o.least(1, exactly(splitRisk)) }

// least returns the least count, from floor up, that liars reach with at most
// that chance, or 0 if there is none.
func (o odds) least(floor int, chance *big.Rat) int {
	allowed := new(big.Int).Mul(o.atLeast[0], chance.Num())
	count := floor + sort.Search(o.seats+1-floor, func(i int) bool {
		return new(big.Int).Mul(o.atLeast[floor+i], chance.Denom()).Cmp(allowed) <= 0
	})
	if count > o.seats {
		return 0
	}
	return count
}

// exactly converts a float without rounding, so it is the same on every machine.
func exactly(chance float64) *big.Rat { return new(big.Rat).SetFloat64(chance) }
