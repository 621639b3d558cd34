package ballot

import (
	"math"
	"math/big"
	"slices"
)

// Liars returns the most faulty validators that a network tolerates.
func Liars(validators int) int { return (validators - 1) / 3 }

// A Population is what seats are drawn from.
type Population struct {
	Pool      int // those drawn first: all but the leader and those drawn last
	Everyone  int // all but the leader
	Liars     int // all assumed to be in the pool, so having the honest drawn last gains them nothing
	Committee int // seats on the first rung
}

// PopulationOf describes a network in which some validators are drawn last.
func PopulationOf(validators, last, committee int) Population {
	return Population{Pool: validators - 1 - last, Everyone: validators - 1, Liars: Liars(validators), Committee: committee}
}

// sizes doubles the committee and adds one, as far as the pool goes, and ends
// with everyone. One more rung follows the third, since that is about where an
// audit can first pass with a few seats silent.
func (p Population) sizes() []int {
	var sizes []int
	for n := p.Committee; n <= p.Pool; n = 2*n + 1 {
		if sizes = append(sizes, n); len(sizes) == 3 {
			sizes = append(sizes, n+n/3+1)
		}
	}
	// A rung that holds nearly everyone would save few seats and cost a step.
	sizes = slices.DeleteFunc(sizes, func(n int) bool {
		return n > p.Pool || n >= p.Everyone || n > p.Committee && 10*n > 9*p.Everyone
	})
	return append(sizes, p.Everyone)
}

// Strictness is a contract's say in a ladder.
type Strictness struct {
	Risk      float64 // that liars pass a false proposal
	TwoThirds bool    // no bar is under two thirds of its seats; otherwise 60%
}

func (s Strictness) floor(seats int) int {
	if s.TwoThirds {
		return (2*seats + 2) / 3
	}
	return (3*seats + 4) / 5
}

// A Table computes and remembers the ladders of one population. It is not
// safe for concurrent use.
type Table struct {
	Population
	rungs   []odds       // the whole ones
	halves  map[int]odds // by seats
	ladders map[Strictness]Ladder
}

// NewTable does the costly part once: a few milliseconds for 400 validators.
func NewTable(p Population) *Table {
	t := &Table{Population: p, halves: make(map[int]odds), ladders: make(map[Strictness]Ladder)}
	for _, seats := range p.sizes() {
		t.rungs = append(t.rungs, oddsOf(seats, max(p.Pool, seats), p.Liars))
	}
	// With many drawn last, even a unanimous committee is not enough. A seat or
	// two more usually is, which is far cheaper than starting on the second rung.
	for first, more := t.rungs[0].seats, 1; more <= 2 && len(t.rungs) > 1 && !t.rungs[0].canBeFirst(); more++ {
		if seats := first + more; seats < t.rungs[1].seats && seats <= p.Pool {
			if wider := oddsOf(seats, p.Pool, p.Liars); wider.canBeFirst() {
				t.rungs[0] = wider
			}
		}
	}
	return t
}

func (o odds) canBeFirst() bool { return o.least(1, exactly(OrdinaryRisk/2)) > 0 }

// Ladder returns the ladder for a strictness. Passing takes its risk; falling
// always takes the ordinary one, or liars could use up a question's rounds.
func (t *Table) Ladder(strictness Strictness) Ladder {
	if l, ok := t.ladders[strictness]; ok {
		return l
	}
	pass, fall := t.bars(strictness), t.bars(Strictness{OrdinaryRisk, strictness.TwoThirds})
	l := make(Ladder, len(t.rungs))
	for i, o := range t.rungs {
		l[i] = Rung{Seats: o.seats, Pass: pass[i], Fall: fall[i], Rare: o.rare()}
	}
	l = t.withHalves(l, strictness)
	t.ladders[strictness] = l
	return l
}

// bars gives each rung that can pass half of the risk that is left, so that
// all of them together stay within it. The last rung's bar is the floor
// whatever its risk: a higher one would let a third block every answer. So an
// audit sets its share aside first, unless the network is too small for the risk anyway.
func (t *Table) bars(strictness Strictness) []int {
	bars := make([]int, len(t.rungs))
	left := exactly(strictness.Risk)
	last := len(bars) - 1
	bars[last] = strictness.floor(t.Everyone)
	if top := t.rungs[last].chance(bars[last]); strictness.Risk < OrdinaryRisk && top.Cmp(left) <= 0 {
		left.Sub(left, top)
	}
	for i, o := range t.rungs[:last] {
		half := new(big.Rat).Quo(left, big.NewRat(2, 1))
		if bars[i] = o.least(strictness.floor(o.seats), half); bars[i] > 0 {
			left = half
		}
	}
	return bars
}

// Chance returns how likely liars are to reach a rung's bar to pass. Like
// Bound, it is for people, and decides nothing.
func (t *Table) Chance(r Rung) float64 {
	if r.Pass == 0 {
		return 0
	}
	chance, _ := t.oddsAt(r.Seats).chance(r.Pass).Float64()
	return chance
}

// oddsAt returns the odds of a rung, whole or half.
func (t *Table) oddsAt(seats int) odds {
	if i := slices.IndexFunc(t.rungs, func(o odds) bool { return o.seats == seats }); i >= 0 {
		return t.rungs[i]
	}
	if _, known := t.halves[seats]; !known {
		t.halves[seats] = oddsOf(seats, t.Pool, t.Liars)
	}
	return t.halves[seats]
}

// Bound returns the most that liars' chance of passing a false proposal can
// be, over the whole ladder. In a small network it may exceed the risk asked for.
func (t *Table) Bound(l Ladder) float64 {
	units, _ := t.risk(l).Float64()
	return math.Ldexp(units, -unitBits)
}

// Reach returns the least risk that a network of this size can offer: that of
// asking everyone.
func Reach(validators, committee int) float64 {
	t := NewTable(PopulationOf(validators, 0, committee))
	return t.Chance(t.Ladder(Strictness{Risk: OrdinaryRisk}).Top())
}
