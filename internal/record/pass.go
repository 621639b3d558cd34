package record

import (
	"crypto/sha512"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// A Pass shows one validator that its bearer holds a signed [Call], and is no good at any other.
// The call itself would be, so a node that hands it on would let that validator read as its signer.
//
// An Ed25519 signature is a point R and a number s, where anyone can work out sB from R, the key and the message.
// So s can serve as a secret key, and a pass is R with a Schnorr signature by s of the validator's number.
// That is Galindo and Garcia's identity-based signature, with the call as the identity.
type Pass struct {
	_          struct{} `cbor:",toarray"`
	Call       Call     // of its signature, only R
	Commitment []byte
	Response   []byte
}

const pointSize = curve.CompressedPointSize

// PassTo returns the call's pass for one validator. It is false if the call is.
func (c Call) PassTo(v Validator) *Pass {
	var signature [pointSize + scalar.ScalarSize]byte
	copy(signature[:], c.Signature)
	c.Signature = slices.Clone(signature[:pointSize])
	s := must(scalar.NewFromBytesModOrder(signature[pointSize:]))
	seed := Hash("pass nonce", signature[:], c.Key, Number(v))
	nonce := widely(seed[:])

	p := &Pass{Call: c, Commitment: must(timesBase(nonce).MarshalBinary())}
	response := scalar.New().Mul(p.challenge(timesBase(s), v), s)
	p.Response = must(response.Add(response, nonce).MarshalBinary())
	return p
}

// Genuine reports whether the pass was made for v, from a call that the holder of its key signed for network.
func (p *Pass) Genuine(network Network, v Validator) bool {
	key, r, commitment := expand(p.Call.Key), readPoint(p.Call.Signature), readPoint(p.Commitment)
	response, err := scalar.NewFromCanonicalBytes(p.Response)
	if key == nil || r == nil || commitment == nil || err != nil {
		return false
	}
	message := p.Call.message(network)
	public := curve.NewEdwardsPoint().Mul(&key.point, widely(p.Call.Signature, p.Call.Key, message[:]))
	public.Add(public, r)

	due := curve.NewEdwardsPoint().Mul(public, p.challenge(public, v))
	due.Add(due, commitment)
	return due.Sub(due, timesBase(response)).IsSmallOrder()
}

// challenge leaves out any small part of sB, as the rules of ZIP 215 do.
func (p *Pass) challenge(public *curve.EdwardsPoint, v Validator) *scalar.Scalar {
	cleared := must(curve.NewEdwardsPoint().MulByCofactor(public).MarshalBinary())
	hash := Hash("pass", cleared, p.Call.Signature, p.Call.Key, p.Commitment, Number(v))
	return widely(hash[:])
}

// widely hashes to a number as Ed25519 does.
func widely(parts ...[]byte) *scalar.Scalar {
	hash := sha512.Sum512(slices.Concat(parts...))
	return must(scalar.NewFromBytesModOrderWide(hash[:]))
}

func timesBase(n *scalar.Scalar) *curve.EdwardsPoint {
	return curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, n)
}

// readPoint returns nil for what is no point of the curve.
func readPoint(encoded []byte) *curve.EdwardsPoint {
	compressed, err := curve.NewCompressedEdwardsYFromBytes(encoded)
	if err != nil {
		return nil
	}
	point, _ := curve.NewEdwardsPoint().SetCompressedY(compressed)
	return point
}
