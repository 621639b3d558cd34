// Package seal lets a network sign as one.
//
// Each validator holds a share of a threshold BLS key on BLS12-381, and signs
// (network, height, root) with it. Any majority of those shares combine into
// the same signature, the seal of that height. Nobody can choose a seal, or
// know it before honest validators have signed, so it seeds draws. With a
// Merkle path it also proves a statement to anyone who has the public key.
package seal

import (
	"encoding/hex"
	"fmt"
	"io"

	circl "github.com/cloudflare/circl/ecc/bls12381"
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tallyhall/tallyhall/internal/record"
)

// suite names the standard scheme with short signatures, so that any BLS
// library can check a seal.
const suite = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"

// A PublicKey is a compressed point of G2. As text it is hexadecimal.
type PublicKey [bls.SizeOfG2AffineCompressed]byte

// A Signature is a compressed point of G1. As text it is hexadecimal.
type Signature [bls.SizeOfG1AffineCompressed]byte

// A Secret is one validator's share of the network's key.
type Secret [fr.Bytes]byte

// A Group is the public side of a shared key.
type Group struct {
	Key     PublicKey   `json:"key"`     // checks seals
	Members []PublicKey `json:"members"` // check each validator's shares; zero for a number that has none
}

// Holds reports whether a validator has a share.
func (g Group) Holds(v record.Validator) bool {
	return int(v) < len(g.Members) && g.Members[v] != PublicKey{}
}

// Size counts the validators that have shares.
func (g Group) Size() (size int) {
	for v := range g.Members {
		if g.Holds(record.Validator(v)) {
			size++
		}
	}
	return size
}

// Threshold is how many of a network's validators make a seal: over half.
func Threshold(validators int) int { return validators/2 + 1 }

// Deal makes a key and splits it among validators. The dealer could foresee
// every draw and forge any proof, so everyone must trust it to forget.
func Deal(validators int, random io.Reader) (Group, []Secret, error) {
	polynomial := make([]fr.Element, Threshold(validators))
	for i := range polynomial {
		var wide [2 * fr.Bytes]byte // so that reducing it leaves no bias
		if _, err := io.ReadFull(random, wide[:]); err != nil {
			return Group{}, nil, fmt.Errorf("deal the seal key: %w", err)
		}
		polynomial[i].SetBytes(wide[:])
	}
	group := Group{Key: Secret(polynomial[0].Bytes()).Public()}
	secrets := make([]Secret, validators)
	for v := range secrets {
		x, y := abscissa(record.Validator(v)), fr.Element{}
		for i := len(polynomial) - 1; i >= 0; i-- {
			y.Mul(&y, &x).Add(&y, &polynomial[i])
		}
		secrets[v] = y.Bytes()
		group.Members = append(group.Members, secrets[v].Public())
	}
	return group, secrets, nil
}

// abscissa is where a validator's share lies on the polynomial. The key is at 0.
func abscissa(v record.Validator) fr.Element { return fr.NewElement(uint64(v) + 1) }

// scalar is the secret for circl, whose arithmetic takes the same time for any number. Gnark's is quicker,
// and serves for all that is public. A secret that is out of range, as only a damaged one is, counts as zero, which has no key.
func (s Secret) scalar() *circl.Scalar {
	n := new(circl.Scalar)
	_ = n.UnmarshalBinary(s[:]) // See above.
	return n
}

// Public returns the key that checks this secret's shares.
func (s Secret) Public() PublicKey {
	key := circl.G2Generator()
	key.ScalarMult(s.scalar(), key)
	return PublicKey(key.BytesCompressed())
}

// Sign returns this validator's share of the seal of a height. The same root
// always gives the same share, so signing again after a restart is harmless.
func (s Secret) Sign(network record.Network, height uint64, root record.Digest) record.Share {
	point := new(circl.G1)
	point.Hash(signed(network, height, root), []byte(suite))
	point.ScalarMult(s.scalar(), point)
	return record.Share{Height: height, Signature: point.BytesCompressed()}
}

// Seed is the randomness that a seal gives.
func (s Signature) Seed() record.Digest { return record.Hash("seed", s[:]) }

// signed covers the height, or else a quiet block would repeat the last seal.
func signed(network record.Network, height uint64, root record.Digest) []byte {
	digest := record.Hash("seal", network[:], record.Number(height), root[:])
	return digest[:]
}

func message(network record.Network, height uint64, root record.Digest) bls.G1Affine {
	point, err := bls.HashToG1(signed(network, height, root), []byte(suite))
	if err != nil {
		panic(fmt.Sprintf("seal: a digest must hash to the curve: %v", err))
	}
	return point
}

var negatedGenerator = func() bls.G2Affine {
	_, _, _, generator := bls.Generators()
	return *generator.Neg(&generator)
}()

// signs reports whether signature is key's signature of message. Points outside
// the subgroup are refused, since they would give one seal several encodings.
func signs(signature, message *bls.G1Affine, key *bls.G2Affine) bool {
	if !signature.IsInSubGroup() {
		return false
	}
	ok, err := bls.PairingCheck([]bls.G1Affine{*signature, *message}, []bls.G2Affine{negatedGenerator, *key})
	return ok && err == nil
}

// Check reports why k cannot be a key.
func (k PublicKey) Check() error {
	_, err := k.point()
	return err
}

func (k PublicKey) point() (bls.G2Affine, error) {
	var point bls.G2Affine
	if _, err := point.SetBytes(k[:]); err != nil || point.IsInfinity() {
		return point, fmt.Errorf("%.16s… is not a BLS12-381 public key", k)
	}
	return point, nil
}

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

func (k PublicKey) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, k[:]), nil }
func (k *PublicKey) UnmarshalText(text []byte) error { return unhex(k[:], text) }
func (s Signature) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, s[:]), nil }
func (s *Signature) UnmarshalText(text []byte) error { return unhex(s[:], text) }
func (s Secret) MarshalText() ([]byte, error)        { return hex.AppendEncode(nil, s[:]), nil }
func (s *Secret) UnmarshalText(text []byte) error    { return unhex(s[:], text) }

func unhex(into, text []byte) error {
	if len(text) != 2*len(into) {
		return fmt.Errorf("got %d characters; want %d hexadecimal digits", len(text), 2*len(into))
	}
	_, err := hex.Decode(into, text)
	return err
}
