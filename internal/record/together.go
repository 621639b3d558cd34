package record

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"
	"math/rand/v2"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// Genuine is [Signing.Genuine] for each. Hundreds cost about a
// quarter as much together; if one is forged, all are then checked alone as well.
func Genuine(signings []Signing) []bool {
	genuine := make([]bool, len(signings))
	equations := make([]equation, 0, len(signings))
	for i := range signings {
		var e equation
		if genuine[i] = e.read(&signings[i]); genuine[i] {
			equations = append(equations, e)
		}
	}
	if len(equations) < 2 || !allHold(equations) {
		for i := range signings {
			genuine[i] = genuine[i] && signings[i].Genuine()
		}
	}
	return genuine
}

// An equation is a signature as ZIP 215 reads it: that 8·(R + k·A − s·B) is zero.
type equation struct {
	key  *soundKey // A
	r    curve.EdwardsPoint
	k, s scalar.Scalar
}

// read reports whether the signature is well formed.
func (e *equation) read(signing *Signing) bool {
	signature := signing.signature
	if e.key = expand(signing.key); e.key == nil || len(signature) != ed25519.SignatureSize {
		return false
	}
	if _, err := e.s.SetCanonicalBytes(signature[32:]); err != nil {
		return false
	}
	if _, err := e.r.SetCompressedY(new(curve.CompressedEdwardsY(signature[:32]))); err != nil {
		return false
	}
	var room [96]byte
	k := sha512.Sum512(append(append(append(room[:0], signature[:32]...), signing.key...), signing.message[:]...))
	must(e.k.SetBytesModOrderWide(k[:]))
	return true
}

// allHold checks one weighted sum of the equations. The weights have 128 bits and
// are a hash of all the equations, so no forger can make errors cancel.
//
// Libraries do the same, but give each equation a summand of its own for its key. A
// block has few keys and many signatures, and one summand a key saves half the work.
func allHold(equations []equation) bool {
	transcript := sha256.New()
	for i := range equations {
		var both [2 * scalar.ScalarSize]byte // k covers R, A and the message
		equations[i].k.ToBytes(both[:scalar.ScalarSize])
		equations[i].s.ToBytes(both[scalar.ScalarSize:])
		transcript.Write(both[:])
	}
	random := rand.NewChaCha8([32]byte(transcript.Sum(nil)))

	ofBase, ofKey := scalar.New(), map[*soundKey]*scalar.Scalar{}
	factors, points := []*scalar.Scalar{ofBase}, []*curve.EdwardsPoint{curve.ED25519_BASEPOINT_POINT}
	factors, points = slices.Grow(factors, 2*len(equations)), slices.Grow(points, 2*len(equations))
	weights := make([]scalar.Scalar, len(equations))
	for i := range equations {
		e, weight := &equations[i], &weights[i]
		var drawn [scalar.ScalarSize]byte
		random.Read(drawn[:16])
		must(weight.SetBits(drawn[:]))
		factors, points = append(factors, weight), append(points, &e.r)
		if ofKey[e.key] == nil {
			ofKey[e.key] = scalar.New()
			factors, points = append(factors, ofKey[e.key]), append(points, &e.key.point)
		}
		var product scalar.Scalar
		ofKey[e.key].Add(ofKey[e.key], product.Mul(weight, &e.k))
		ofBase.Sub(ofBase, product.Mul(weight, &e.s))
	}
	return new(curve.EdwardsPoint).MultiscalarMulVartime(factors, points).IsSmallOrder()
}
