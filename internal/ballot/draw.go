package ballot

import (
	"math/bits"
	"math/rand/v2"
	"slices"
)

// A Bench is the set of validators that are drawn last. Benches are shared,
// and never change; nil is the empty one.
type Bench []byte

// BenchOf returns the bench of those among validators for which benched holds.
func BenchOf(validators int, benched func(v int) bool) Bench {
	var b Bench
	for v := range validators {
		if benched(v) {
			b = append(b, make(Bench, v/8+1-len(b))...)
			b[v/8] |= 1 << (v % 8)
		}
	}
	return b
}

// Has reports whether v is benched.
func (b Bench) Has(v int) bool { return v/8 < len(b) && b[v/8]&(1<<(v%8)) != 0 }

// With returns a bench of all who are on either.
func (b Bench) With(other Bench) Bench {
	both := make(Bench, max(len(b), len(other)))
	copy(both, b)
	for i, eight := range other {
		both[i] |= eight
	}
	return both
}

// Len counts the benched.
func (b Bench) Len() (n int) {
	for _, eight := range b {
		n += bits.OnesCount8(eight)
	}
	return n
}

// Order returns the first count validators of the order that seed gives, in
// which the benched come last. A longer order begins with every shorter one.
func Order[V ~uint16](seed [32]byte, validators int, benched Bench, count int) []V {
	var room [512]V // spares the heap, at the usual sizes
	order := append(room[:0], make([]V, validators)...)
	pool := validators - benched.Len()
	// Every question draws twice or more, so the bench is read eight at a time.
	v, back := 0, pool
	fillTo := func(end int) {
		run := order[v-(back-pool) : end-(back-pool)]
		for i := range run {
			run[i] = V(v + i)
		}
	}
	for i, eight := range benched {
		for ; eight != 0; eight &= eight - 1 {
			last := 8*i + bits.TrailingZeros8(eight)
			fillTo(last)
			order[back], v, back = V(last), last+1, back+1
		}
	}
	fillTo(validators)
	count = min(count, validators)
	random := rand.NewChaCha8(seed) // its stream is fixed by a published specification
	for i := range count {
		end := pool
		if i >= pool {
			end = validators
		}
		j := i + int(random.Uint64()%uint64(end-i)) // the bias is under 2⁻⁵⁰
		order[i], order[j] = order[j], order[i]
	}
	return slices.Clone(order[:count])
}
