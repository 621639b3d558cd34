package sha

import (
	"math"
	"math/big"

	"github.com/klauspost/cpuid/v2"
)

var hasInstructions = cpuid.CPU.Supports(cpuid.SHA, cpuid.SSSE3)

// roundConstants are the first 32 bits of the fractions of the cube roots of the first primes.
var roundConstants = func() (constants [64]uint32) {
	found := constants[:0]
	for n := int64(2); len(found) < len(constants); n++ {
		if big.NewInt(n).ProbablyPrime(0) { // It is never wrong about a small number.
			found = append(found, uint32(uint64(math.Cbrt(float64(n))*(1<<32))))
		}
	}
	return constants
}()

// compress takes one or more whole blocks.
func compress(s *state, blocks []byte) { compressWith(&roundConstants, s, blocks) }

//go:noescape
func compressWith(constants *[64]uint32, s *state, blocks []byte)
