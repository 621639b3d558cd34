// Package dice is the lab's randomness. Every draw is a hash of a seed and of
// what the draw is about, never the next number of a shared stream, so that
// copies of the world agree whatever they are asked and in whatever order.
// It is not for secrets.
package dice

import (
	"math/bits"
	"math/rand/v2"
	"time"
)

// A Roll is 64 random bits. Reading it does not change it: derive another with For or Nth.
type Roll uint64

// New returns the root of all of a seed's rolls.
func New(seed int64) Roll { return Roll(0).With(uint64(seed)) }

// With derives an independent roll for each n, by the SplitMix64 finaliser.
func (r Roll) With(n uint64) Roll {
	x := uint64(r) + (n+1)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return Roll(x ^ x>>31)
}

// Nth derives an independent roll for each index.
func (r Roll) Nth(i int) Roll { return r.With(uint64(i)) }

// For derives an independent roll for each name.
func (r Roll) For(name string) Roll {
	h := uint64(r)
	for i := range len(name) {
		h = (h ^ uint64(name[i])) * 0x100000001b3
	}
	return Roll(h).With(uint64(r) + uint64(len(name)))
}

// Float is uniform in [0, 1).
func (r Roll) Float() float64 { return float64(r>>11) / (1 << 53) }

// Chance is true with probability p.
func (r Roll) Chance(p float64) bool { return r.Float() < p }

// Below is uniform in [0, n), and 0 if n is.
func (r Roll) Below(n int) int {
	high, _ := bits.Mul64(uint64(r), uint64(n))
	return int(high)
}

// Between is uniform in [low, high].
func (r Roll) Between(low, high int) int { return low + r.Below(high-low+1) }

// Within is uniform in [0, d).
func (r Roll) Within(d time.Duration) time.Duration { return time.Duration(r.Float() * float64(d)) }

// Stream returns a generator for draws that are made in one fixed order.
func (r Roll) Stream() *rand.Rand { return rand.New(rand.NewPCG(uint64(r), uint64(r.With(0)))) }

// Slug spells the roll in twelve lower-case letters and digits.
func (r Roll) Slug() string {
	const alphabet = "abcdefghijkmnpqrstuvwxyz23456789"
	var slug [12]byte
	for i := range slug {
		slug[i] = alphabet[r>>(5*i)&31]
	}
	return string(slug[:])
}
