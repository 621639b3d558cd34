package ballot

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTheBarsOfTheFullNetwork(t *testing.T) {
	l := LaddersFor(Population{Validators: 400, Committee: 5}, Strictness{Nines: 9})
	got := fmt.Sprint(l.Plain[:4], l.Sure[:4], l.Split, l.Sure.Top(), l.Backing)
	want := "[{5 5} {8 7} {11 9} {14 11}] [{21 21} {25 24} {29 27} {32 29}] [{208 100} {250 114} {303 131} {400 158}] {400 240} 175"
	if got != want {
		t.Errorf("every node must reach these bars, on any machine:\n got %s\nwant %s", got, want)
	}
}

func populations(yield func(Population) bool) {
	for _, n := range []int{4, 5, 7, 10, 16, 40, 55, 100, 400} {
		for _, last := range []int{0, 1, Liars(n) / 2, Liars(n)} {
			for _, committee := range []int{1, 5, 11} {
				if !yield(Population{n, last, committee}) {
					return
				}
			}
		}
	}
}

func TestNoBarIsUnderTheFloorAndTheLastIsEveryone(t *testing.T) {
	for p := range populations {
		for share, s := range map[*big.Rat]Strictness{big.NewRat(3, 5): {Nines: 9}, big.NewRat(2, 3): {Nines: 2, TwoThirds: true}} {
			l := reckoner.Ladders(p, s)
			for _, ladder := range []Ladder{l.Plain, l.Sure} {
				for i, r := range ladder {
					top := i == len(ladder)-1
					if big.NewRat(int64(r.Bar), int64(r.Seats)).Cmp(share) < 0 || r.Bar > r.Seats || i > 0 && r.Seats <= ladder[i-1].Seats ||
						top != (r.Seats == p.Validators) || !top && (r.Seats < p.Committee || r.Seats > p.pool()) {
						t.Fatalf("%v, %v: %v", p, s, ladder)
					}
				}
			}
			if p.Validators-Liars(p.Validators) < l.Sure.Top().Bar {
				t.Errorf("%v, %v: the honest cannot reach %v", p, s, l.Sure.Top())
			}
		}
	}
}

// chanceOfPassing follows every number of liars and of false answers, seat by seat. It shares no code or method with [odds].
func chanceOfPassing(p Population, l Ladder, rate float64) (passed float64) {
	liars := Liars(p.Validators)
	open := map[[2]int]float64{{0, 0}: 1}
	for seats := 1; seats <= p.Validators; seats++ {
		next := map[[2]int]float64{}
		for at, chance := range open {
			lying := 0.0
			if seats <= p.pool() {
				lying = float64(liars-at[0]) / float64(p.pool()-seats+1)
			}
			if lying > 0 {
				next[[2]int{at[0] + 1, at[1] + 1}] += chance * lying
			}
			if lying < 1 {
				next[[2]int{at[0], at[1] + 1}] += chance * (1 - lying) * rate
				next[at] += chance * (1 - lying) * (1 - rate)
			}
		}
		i := slices.IndexFunc(l, func(r Rung) bool { return r.Seats == seats })
		for at, chance := range next {
			if i >= 0 && at[1] >= l[i].Bar {
				passed += chance
				delete(next, at)
			} else if chance < 1e-25 {
				delete(next, at)
			}
		}
		open = next
	}
	return passed
}

func TestLiarsPassWithinTheRisk(t *testing.T) {
	for p := range populations {
		if p.Committee != 5 {
			continue
		}
		l, again := reckoner.Ladders(p, Strictness{Nines: 9}), reckoner.Ladders(p, Strictness{Nines: 12})
		plain, sure := chanceOfPassing(p, l.Plain, errorRate), chanceOfPassing(p, l.Sure, errorRate)
		if plain > l.PlainRisk*1.000001 || sure > l.SureRisk*1.000001 || plain < l.PlainRisk/2 {
			t.Errorf("%v: liars pass with %g and %g, and the ladders say %g and %g", p, plain, sure, l.PlainRisk, l.SureRisk)
		}
		if p.Validators >= 100 && (l.PlainRisk > OrdinaryRisk || l.SureRisk+11*again.SureRisk > 1e-9) {
			t.Errorf("%v: the risks are %g, and %g with %g for each repeat", p, l.PlainRisk, l.SureRisk, again.SureRisk)
		}
		backed := chanceOfPassing(p, Ladder{{p.Validators, l.Backing}}, errorRate)
		if top := l.Sure.Top(); l.Backing+top.Bar <= p.Validators || l.Backing != top.Bar && backed > 1e-10 {
			t.Errorf("%v: %d seats bear an answer out, which liars reach with %g", p, l.Backing, backed)
		}
		if split := chanceOfPassing(p, l.Split, clearErrorRate); split > splitRisk*float64(len(l.Split)) {
			t.Errorf("%v: a clear question splits with %g", p, split)
		}
	}
}

// However often a contract is asked, appealed and read again, all of its draws together stay within its risk.
func TestAllOfAContractsDrawsShareItsRisk(t *testing.T) {
	const stages, repeats = 25, 11 // more than any network allows
	total, whole := 0.0, Strictness{Nines: 9}
	for group := range 63 {
		first, last := uint64(1)<<group-1, uint64(2)<<group-2
		for stage := range stages {
			share := whole.For(first, stage)
			if share != whole.For(last, stage) {
				t.Fatalf("questions %d and %d have different shares", first+1, last+1)
			}
			total += float64(last-first+1) * share.risk() * (1 + backingShare) * (1 + repeats/1000.0)
		}
		if group > 0 { // It may also join any hearing of the network. Those are numbered from 1.
			total += float64(last-first+1) * whole.For(first, 0).risk() * (1 + repeats/1000.0)
		}
	}
	if total > whole.risk() {
		t.Errorf("they take %g", total)
	}
	for earlier, want := range map[uint64]Rung{0: {22, 22}, 9: {27, 27}, 999: {32, 32}} {
		s := whole.For(earlier, 0)
		p := Population{Validators: 400, Committee: 5}
		if l := reckoner.Ladders(p, s); l.Sure[0] != want || chanceOfPassing(p, l.Sure, errorRate) > s.risk() {
			t.Errorf("after %d questions the first sure rung is %v, and the risk %g", earlier, l.Sure[0], l.SureRisk)
		}
	}
}

func TestRisksRoundDown(t *testing.T) {
	for risk, want := range map[float64]int{0.02: 2, 0.01: 2, 5e-4: 4, 1e-9: 9, 9.9e-10: 10, 1e-300: maxNines} {
		if got := NinesOf(risk); got != want {
			t.Errorf("%g: got %d", risk, got)
		}
	}
}

func TestADrawIsEvenAndKeepsItsOrder(t *testing.T) {
	const validators, draws = 20, 20_000
	last := SetOf(validators, func(v int) bool { return v%4 == 1 })
	random, first := rand.NewChaCha8([32]byte{}), make([]int, validators)
	for range draws {
		var seed [32]byte
		random.Read(seed[:])
		order := Order[uint16](seed, validators, last, validators)
		first[order[0]]++
		for i, v := range order {
			if last.Has(int(v)) != (i >= validators-last.Len()) || slices.Index(order, v) != i {
				t.Fatalf("got %v", order)
			}
		}
		if short := Order[uint16](seed, validators, last, 7); !slices.Equal(short, order[:7]) {
			t.Fatalf("%v does not begin %v", short, order)
		}
	}
	for v, n := range first {
		if even := draws / (validators - last.Len()); !last.Has(v) && (n < even*9/10 || n > even*11/10) {
			t.Errorf("validator %d came first %d times in %d", v, n, draws)
		}
	}
}

func TestAWordHasABitForEachOfItsNumbers(t *testing.T) {
	for size := range 200 {
		s := SetOf(size, func(v int) bool { return v%3 == 0 || v%7 == 0 })
		for v := range 256 {
			if has := s.Word(v/64)>>(v%64)&1 != 0; has != s.Has(v) {
				t.Fatalf("in a set of numbers under %d, the bit for %d is %v", size, v, has)
			}
		}
	}
}

var reckoner = new(Reckoner)
