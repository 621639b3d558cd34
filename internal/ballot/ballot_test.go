package ballot

import (
	"math"
	"slices"
	"strings"
	"testing"
)

// The table in docs/PROTOCOL.md, for 133 liars, and the same with a third benched.
// A 0 is a rung that cannot pass.
func TestBarsMatchTheDocuments(t *testing.T) {
	for _, row := range []struct {
		pool int
		risk float64
		want []int // at 5, 11, 23, 31, 47, 95 and 191 seats
	}{
		{400, 0.02, []int{5, 9, 16, 20, 29, 57, 115}},
		{400, 1e-9, []int{0, 0, 23, 28, 38, 63, 115}},
		{267, 0.02, []int{0, 10, 19, 24, 35, 64, 115}},
		{267, 1e-9, []int{0, 0, 0, 31, 44, 76, 128}},
	} {
		var seats, bars []int
		for _, r := range NewTable(Population{Pool: row.pool, Everyone: 400, Liars: 133, Committee: 5}).Ladder(Strictness{Risk: row.risk}) {
			if !r.Half {
				seats, bars = append(seats, r.Seats), append(bars, r.Pass)
			}
		}
		if want := []int{5, 11, 23, 31, 47, 95, 191, 400}; !slices.Equal(seats, want) {
			t.Errorf("pool %d: rungs %v, want %v", row.pool, seats, want)
		}
		if want := append(row.want, 240); !slices.Equal(bars, want) {
			t.Errorf("pool %d, risk %g: bars %v, want %v", row.pool, row.risk, bars, want)
		}
	}
}

func TestLaddersHoldAtEverySize(t *testing.T) {
	sizes := []int{100, 199, 400, 1000}
	for n := 4; n <= 70; n++ {
		sizes = append(sizes, n)
	}
	for _, n := range sizes {
		for _, benched := range []int{0, Liars(n) / 2, Liars(n)} {
			table := NewTable(PopulationOf(n, benched, 5))
			for _, risk := range []float64{OrdinaryRisk, 1e-9} {
				l := table.Ladder(Strictness{Risk: risk})
				if top := l.Top(); top.Seats != n-1 || top.Pass > n-1-Liars(n) {
					t.Errorf("%d validators: the honest alone cannot pass the last rung %+v", n, top)
				}
				for _, r := range l {
					if r.Pass > 0 && 5*r.Pass < 3*r.Seats || r.Fall > 0 && 5*r.Fall < 3*r.Seats {
						t.Errorf("%d validators: %+v has a bar under 60%%", n, r)
					}
				}
				if bound := table.Bound(l[:len(l)-1]); bound > risk {
					t.Errorf("%d validators, %d benched: the lower rungs risk %g, over %g", n, benched, bound, risk)
				}
				if bound := table.Bound(l); n > 50 && bound > risk {
					t.Errorf("%d validators, %d benched: the ladder risks %g, over %g", n, benched, bound, risk)
				}
			}
		}
	}
}

func TestOddsAgreeWithDirectSummation(t *testing.T) {
	choose := func(n, k int) float64 {
		if k < 0 || k > n {
			return 0
		}
		return math.Round(math.Gamma(float64(n+1)) / math.Gamma(float64(k+1)) / math.Gamma(float64(n-k+1)))
	}
	const pool, liars, seats, bar = 39, 13, 11, 8
	want := 0.0
	for l := 0; l <= seats; l++ {
		for fooled := max(bar-l, 0); fooled <= seats-l; fooled++ {
			want += choose(liars, l) * choose(pool-liars, seats-l) / choose(pool, seats) *
				choose(seats-l, fooled) * math.Pow(0.05, float64(fooled)) * math.Pow(0.95, float64(seats-l-fooled))
		}
	}
	if got := NewTable(PopulationOf(40, 0, 5)).Chance(Rung{Seats: seats, Pass: bar}); math.Abs(got/want-1) > 1e-9 {
		t.Errorf("got %g, want %g", got, want)
	}
}

func TestOrderIsEvenAndPutsTheBenchedLast(t *testing.T) {
	const n, draws = 20, 20_000
	bench := SetOf(n, func(v int) bool { return v%5 == 0 })
	var led [n]int
	for i := range draws {
		seed := [32]byte{byte(i), byte(i >> 8)}
		all := Order[uint16](seed, n, bench, n)
		if !slices.Equal(Order[uint16](seed, n, bench, 5), all[:5]) {
			t.Fatal("a short order is not the start of a long one")
		}
		for place, v := range all {
			if bench.Has(int(v)) != (place >= n-bench.Len()) {
				t.Fatalf("validator %d is at place %d of %v", v, place, all)
			}
		}
		led[all[0]]++
	}
	for v, times := range led {
		if want := draws / (n - bench.Len()); !bench.Has(v) && (times < want*85/100 || times > want*115/100) {
			t.Errorf("validator %d came first %d times, want about %d", v, times, want)
		}
	}
}

// tallyOf reads seats written as y (agreed), n (dissented), h (hidden),
// ? (awaited), . (silent) and x (away).
func tallyOf(seats string) (t Tally) {
	for _, seat := range seats {
		t = append(t, Stance(strings.IndexRune("?h.xyn", seat)))
	}
	return t
}

func TestSilenceHelpsNeitherSide(t *testing.T) {
	l := NewTable(PopulationOf(400, 0, 5)).Ladder(Strictness{Risk: OrdinaryRisk})
	for seats, want := range map[string]Verdict{
		"yyyyy": Passed, "yyyy.": Open, "yyyyx": Open, "nnnnn": Fell, "nnnn.": Open,
		"yyyy.yyy": Passed, "yyyy.yy.": Open, "yyyy.yy.yyy": Passed, "yyyy.yy.yy.": Open, "....yyyyyyy": Open,
		strings.Repeat("yn", 95) + ".":  Split,
		strings.Repeat("nyy", 7) + "nn": Open, // as a third of liars would make it look
	} {
		if got, _ := l.Decide(tallyOf(seats)); got != want {
			t.Errorf("%s: %v, want %v", seats, got, want)
		}
	}
}

func TestClimbsAreFewAndWide(t *testing.T) {
	l := NewTable(PopulationOf(400, 0, 5)).Ladder(Strictness{Risk: OrdinaryRisk})
	f := Forecast{Miss: Certain / 50, Caution: 5}
	for seats, want := range map[string]int{"": 5, "yyyyx": 8, "yyyyn": 11, strings.Repeat("yn", 15) + "y": 191} {
		if got := f.Next(l, tallyOf(seats)); got < want || got > 2*want+17 {
			t.Errorf("after %q it calls %d seats, want about %d", seats, got, want)
		}
	}
	if !f.Enough(l, tallyOf("hh???")) || f.Enough(l, tallyOf("hhx??")) || f.Covered(l, tallyOf("hhhh?")) || !f.Covered(l, tallyOf("hhhhh")) {
		t.Error("five seats are enough, and covered, only if all five can vote")
	}
}

func TestASixthSeatSparesTheSecondRung(t *testing.T) {
	for drawnLast, want := range map[int]int{0: 5, 30: 5, 40: 6, 90: 6} {
		table := NewTable(PopulationOf(400, drawnLast, 5))
		ladder := table.Ladder(Strictness{Risk: OrdinaryRisk})
		if first := ladder[0]; first.Seats != want || first.Pass != want || table.Bound(ladder) > OrdinaryRisk {
			t.Errorf("with %d drawn last, the ladder is %v at risk %v", drawnLast, ladder, table.Bound(ladder))
		}
	}
}
