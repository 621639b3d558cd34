package founding

import (
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/drand/kyber"
	"github.com/drand/kyber/group/mod"

	"github.com/tallyhall/tallyhall/internal/seal"
)

func TestScalarsAreThoseOfKyber(t *testing.T) {
	work := func(s kyber.Scalar, seed int) seal.Secret {
		stream, data := g2{}.XOF([]byte{byte(seed)}), make([]byte, seed)
		stream.XORKeyStream(data, data)
		drawn, read, small := s.Clone().Pick(stream), s.Clone().SetBytes(data), s.Clone().SetInt64(int64(seed-40))
		s.Add(s.Mul(drawn, small), read)
		return secretOf(s.Sub(s.Div(s.Neg(s), drawn), s.Clone().One()))
	}
	for seed := range 80 {
		if got, want := work(new(scalar), seed), work(mod.NewInt64(0, fr.Modulus()), seed); got != want {
			t.Errorf("seed %d gives %x, want %x", seed, got[:], want[:])
		}
	}
}
