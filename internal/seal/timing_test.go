package seal

import (
	"encoding/hex"
	"go/build"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tallyhall/tallyhall/internal/record"
)

// The time that these take follows the numbers, and gnark multiplies a point only by one of theirs.
func TestNoSecretCanReachArithmeticOfVariableTime(t *testing.T) {
	for _, dir := range []string{".", "../founding"} {
		p, err := build.ImportDir(dir, 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, variable := range []string{"math/big", "github.com/drand/kyber/group/mod"} {
			if slices.Contains(p.Imports, variable) {
				t.Errorf("%s imports %s", p.Name, variable)
			}
		}
	}
}

func TestKeysAndSharesAreThoseOfAnotherLibrary(t *testing.T) {
	_, secrets, _ := Deal(16, rand.NewChaCha8([32]byte{}))
	for _, s := range append(secrets, Secret{}, Secret{31: 1}) {
		n, point := new(big.Int).SetBytes(s[:]), message(record.Network{1}, 2, record.Digest{3})
		want := point.ScalarMultiplication(&point, n).Bytes()
		if Signature(s.Sign(record.Network{1}, 2, record.Digest{3}).Signature) != want || s.Public() != new(bls.G2Affine).ScalarMultiplicationBase(n).Bytes() {
			t.Errorf("they differ for %x", s[:])
		}
	}
	if damaged := (Secret{0: 0xff}); damaged.Public().Check() == nil {
		t.Error("a secret that is out of range has a key")
	}
}

// These should take the same time.
func BenchmarkSignBySecret(b *testing.B) {
	_, secrets, _ := Deal(1, rand.NewChaCha8([32]byte{}))
	for _, s := range append(secrets, Secret{31: 1}) {
		b.Run(hex.EncodeToString(s[28:]), func(b *testing.B) {
			for b.Loop() {
				s.Sign(record.Network{}, 1, record.Digest{})
			}
		})
	}
}
