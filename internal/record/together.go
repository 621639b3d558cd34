package record

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"
	"math/rand/v2"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// Genuine gives the verdict of [Signing.Genuine] on each. Hundreds cost about a
// quarter as much together; if one is forged, all are then checked alone as well.
func Genuine(signings []Signing) []bool {
	verdicts := make([]bool, len(signings))
	claims := make([]claim, 0, len(signings))
	for i := range signings {
		var c claim
		if verdicts[i] = c.read(&signings[i]); verdicts[i] {
			claims = append(claims, c)
		}
	}
	if len(claims) < 2 || !allHold(claims) {
		for i := range signings {
			verdicts[i] = verdicts[i] && signings[i].Genuine()
		}
	}
	return verdicts
}

// A claim is a signature as ZIP 215 reads it: that 8·(R + k·A − s·B) is zero.
type claim struct {
	key  *soundKey // A
	r    curve.EdwardsPoint
	k, s scalar.Scalar
}

// read reports whether the signature is well formed.
func (c *claim) read(signing *Signing) bool {
	signature := signing.signature
	if c.key = expand(signing.key); c.key == nil || len(signature) != ed25519.SignatureSize {
		return false
	}
	if _, err := c.s.SetCanonicalBytes(signature[32:]); err != nil {
		return false
	}
	if _, err := c.r.SetCompressedY(new(curve.CompressedEdwardsY(signature[:32]))); err != nil {
		return false
	}
	var room [96]byte
	k := sha512.Sum512(append(append(append(room[:0], signature[:32]...), signing.key...), signing.message[:]...))
	must(c.k.SetBytesModOrderWide(k[:]))
	return true
}

// allHold checks one weighted sum of the claims. The weights have 128 bits and
// are a hash of all the claims, so no forger can make errors cancel.
//
// Libraries do the same, but give each claim a term of its own for its key. A
// block has few keys and many signatures, and one term a key saves half the work.
func allHold(claims []claim) bool {
	transcript := sha256.New()
	for i := range claims {
		var both [2 * scalar.ScalarSize]byte // k covers R, A and the message
		claims[i].k.ToBytes(both[:scalar.ScalarSize])
		claims[i].s.ToBytes(both[scalar.ScalarSize:])
		transcript.Write(both[:])
	}
	random := rand.NewChaCha8([32]byte(transcript.Sum(nil)))

	ofBase, ofKey := scalar.New(), map[*soundKey]*scalar.Scalar{}
	factors, points := []*scalar.Scalar{ofBase}, []*curve.EdwardsPoint{curve.ED25519_BASEPOINT_POINT}
	weights := make([]scalar.Scalar, len(claims))
	for i := range claims {
		c, weight := &claims[i], &weights[i]
		var drawn [scalar.ScalarSize]byte
		random.Read(drawn[:16])
		must(weight.SetBits(drawn[:]))
		factors, points = append(factors, weight), append(points, &c.r)
		if ofKey[c.key] == nil {
			ofKey[c.key] = scalar.New()
			factors, points = append(factors, ofKey[c.key]), append(points, &c.key.point)
		}
		var product scalar.Scalar
		ofKey[c.key].Add(ofKey[c.key], product.Mul(weight, &c.k))
		ofBase.Sub(ofBase, product.Mul(weight, &c.s))
	}
	return new(curve.EdwardsPoint).MultiscalarMulVartime(factors, points).IsSmallOrder()
}
