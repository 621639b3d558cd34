package ballot_test

import (
	"math"
	"testing"

	"github.com/tallyhall/tallyhall/internal/ballot"
)

// dealtChance deals the seats one by one, and returns the chance that liars and slips reach some bar. It shares nothing with odds.go.
func dealtChance(l ballot.Ladder, validators, last int, slip float64) (reached float64) {
	liars, pool := ballot.Liars(validators), validators-last
	bars := map[int]int{}
	for _, r := range l {
		bars[r.Seats] = r.Bar
	}
	grid := func() [][]float64 { // by liars dealt, and honest slips
		g := make([][]float64, liars+2)
		for i := range g {
			g[i] = make([]float64, validators-liars+2)
		}
		return g
	}
	now, next := grid(), grid()
	now[0][0] = 1
	for seat := 1; seat <= validators; seat++ {
		for dealt := range liars + 1 {
			liar := 0.0
			if seat <= pool {
				liar = float64(liars-dealt) / float64(pool-seat+1)
			}
			for slips, p := range now[dealt] {
				if p > 0 {
					next[dealt+1][slips] += p * liar
					next[dealt][slips+1] += p * (1 - liar) * slip
					next[dealt][slips] += p * (1 - liar) * (1 - slip)
				}
			}
			clear(now[dealt])
		}
		now, next = next, now
		if bar, isRung := bars[seat]; isRung {
			for dealt := range now {
				for slips := max(bar-dealt, 0); slips < len(now[dealt]); slips++ {
					reached, now[dealt][slips] = reached+now[dealt][slips], 0
				}
			}
		}
	}
	return reached
}

func laddersOf(validators, last, nines int) *ballot.Ladders {
	return reckoner.Ladders(ballot.Population{Validators: validators, Last: last, Committee: 5}, ballot.Strictness{Nines: nines})
}

// This passes. It is the control: for one hearing, the ladders and PROTOCOL.md's figures are right.
func TestTheOddsOfOneHearing(t *testing.T) {
	for _, n := range []int{7, 16, 40, 100, 250, 400} {
		worstPlain, worstSure := 0.0, 0.0
		for last := 0; last <= ballot.Liars(n); last += max(1, (ballot.Liars(n)-last)/8) {
			l := laddersOf(n, last, 9)
			plain, sure := dealtChance(l.Plain, n, last, 0.05), dealtChance(l.Sure, n, last, 0.05)
			if plain > l.PlainRisk*1.000001 || sure > l.SureRisk*1.000001 || plain > 0.02 || n >= 100 && sure > 1e-9 {
				t.Errorf("%d validators, %d last: %g and %g, where the ladders say %g and %g", n, last, plain, sure, l.PlainRisk, l.SureRisk)
			}
			worstPlain, worstSure = math.Max(worstPlain, plain), math.Max(worstSure, sure)
		}
		l := laddersOf(n, 0, 9)
		short := dealtChance(ballot.Ladder{{Seats: n, Bar: n - l.Sure.Top().Bar + 1}}, n, 0, 0.025)
		t.Logf("%3d: false payout %.3g (worst %.3g), wrong no %.4f (worst %.4f), short %.3g, split %.3g, repeat %.3g", n,
			dealtChance(l.Sure, n, 0, 0.05), worstSure, dealtChance(l.Plain, n, 0, 0.05), worstPlain, short, dealtChance(l.Split, n, 0, 0.025), dealtChance(laddersOf(n, 0, 12).Sure, n, 0, 0.05))
	}
}

var reckoner = new(ballot.Reckoner)
