package ballot

import "slices"

// Every node must reach the same bars. Go rounds each of these operations alike
// on all machines, as long as no product is fused with a sum, and converting
// each product to float64 forbids that.

// odds follows a draw seat by seat, supposing that every liar gives the same
// false answer, and that each honest seat does so by mistake at some rate.
type odds struct {
	among [][]float64 // among[s][k] is the chance that k of the first s seats give it
	// Given k such seats so far, they are equally likely to have come in any
	// order. unspent[k] is the share of those orders that reached no lower bar.
	unspent []float64
	highest int // beyond which all of those are 0
}

func (t *tables) newOdds(pool, liars int, rate float64) *odds {
	return &odds{among: t.tableFor(tableKey{pool, liars, rate}), unspent: []float64{1}}
}

type tableKey struct {
	pool, liars int
	rate        float64
}

// A table has the chances of one pool. It serves all the contracts' ladders for a number who are drawn last, and is most of their cost.
type table struct {
	tableKey
	among [][]float64
	room  []float64
}

// tables are the latest, and the oldest gives its memory to the next.
type tables [8]table

func (t *tables) tableFor(key tableKey) [][]float64 {
	i := slices.IndexFunc(t[:], func(kept table) bool { return kept.tableKey == key && kept.among != nil })
	if i < 0 {
		i = len(t) - 1
		t[i].fill(key)
	}
	found := t[i]
	copy(t[1:], t[:i])
	t[0] = found
	return found.among
}

func (t *table) fill(key tableKey) {
	pool := key.pool
	t.tableKey, t.among, t.room = key, make([][]float64, pool+1), slices.Grow(t.room, pool*(pool+1)/2)
	among := t.among
	among[pool] = newChances(pool, key.liars, key.rate)
	for s := pool - 1; s >= 0; s-- { // take away one seat at random
		among[s] = t.room[s*(s+1)/2 : (s+1)*(s+2)/2]
		for k := range among[s] {
			among[s][k] = (float64(among[s+1][k]*float64(s+1-k)) + float64(among[s+1][k+1]*float64(k+1))) / float64(s+1)
		}
	}
}

// falseAmong returns the chance of each number of false answers in a whole pool.
func (t *tables) falseAmong(pool, liars int, rate float64) []float64 {
	return t.tableFor(tableKey{pool, liars, rate})[pool]
}

func newChances(pool, liars int, rate float64) []float64 {
	chances := make([]float64, pool+1)
	chances[liars] = 1
	for honest := 1; honest <= pool-liars; honest++ {
		for k := liars + honest; k > liars; k-- {
			chances[k] = float64(chances[k]*(1-rate)) + float64(chances[k-1]*rate)
		}
		chances[liars] *= 1 - rate
	}
	return chances
}

func (o *odds) addSeat() {
	seats := len(o.unspent)
	o.unspent = append(o.unspent, 0)
	o.highest++
	for k := o.highest; k > 0; k-- {
		o.unspent[k] = (float64(o.unspent[k-1]*float64(k)) + float64(o.unspent[k]*float64(seats-k))) / float64(seats)
	}
}

// first returns the chance that the seats so far reach this bar, and reached none before.
func (o *odds) first(bar int) (chance float64) {
	seats := len(o.unspent) - 1
	for k := bar; k <= seats; k++ {
		chance += float64(o.among[seats][k] * o.unspent[k])
	}
	return chance
}

// spend makes this a bar, and returns the risk that it adds.
func (o *odds) spend(bar int) float64 {
	chance := o.first(bar)
	clear(o.unspent[bar:])
	o.highest = min(o.highest, bar-1)
	return chance
}

func sum(chances []float64) (total float64) {
	for _, chance := range chances {
		total += chance
	}
	return total
}
