package record

import (
	"crypto/ed25519"
	"crypto/sha512"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/tallyhall/tallyhall/internal/signatures"
)

// A Pass shows one validator that its bearer holds a signed [Call], and is no good at any other.
// The call itself would be, so a node that hands it on would let that validator read as its signer.
//
// An Ed25519 signature is a point R and a number s, where anyone can work out sB from R, the key and the message.
// So s can serve as a secret key, and a pass is R with a plain Ed25519 signature, by s, of the validator's number.
// That is Galindo and Garcia's identity-based signature, with the call as the identity.
//
// Both keys are multiplied by the cofactor, since under the rules of ZIP 215 a true call fixes sB only up to a small point.
type Pass struct {
	_         struct{} `cbor:",toarray"`
	Call      Call     // of its signature, only R
	Signature []byte
}

const pointSize, cofactor = curve.CompressedPointSize, 8

// PassTo returns the call's pass for one validator. Only whoever knows a true call's s can make one that holds.
func (c Call) PassTo(v Validator) *Pass {
	var signature [ed25519.SignatureSize]byte
	copy(signature[:], c.Signature)
	c.Signature = slices.Clone(signature[:pointSize])
	secret := must(scalar.NewFromBytesModOrder(signature[pointSize:]))
	secret.Mul(secret, scalar.NewFromUint64(cofactor))
	return &Pass{Call: c, Signature: signWith(secret, c.passMessage(v))}
}

// Genuine reports whether the pass was made for v, from a call that the holder of its key signed for network.
func (p *Pass) Genuine(network Network, v Validator) bool {
	key, r := readPoint(p.Call.Key), readPoint(p.Call.Signature)
	if !SoundKey(p.Call.Key) || r == nil {
		return false
	}
	call, message := p.Call.message(network), p.Call.passMessage(v)
	public := curve.NewEdwardsPoint().Mul(key, widely(p.Call.Signature, p.Call.Key, call[:]))
	public.MulByCofactor(public.Add(public, r))
	return !public.IsIdentity() && signatures.Claim{Key: must(public.MarshalBinary()), Message: message[:], Signature: p.Signature}.GenuineOnce()
}

func (c *Call) passMessage(v Validator) Digest { return Hash("pass", c.Signature, c.Key, Number(v)) }

// signWith signs as RFC 8032 does, for a secret number that has no seed. No library takes one.
// The nonce follows from the secret and the message, as the challenge does, so no nonce meets two challenges.
func signWith(secret *scalar.Scalar, message Digest) []byte {
	prefix := Hash("pass nonce", must(secret.MarshalBinary()))
	nonce := widely(prefix[:], message[:])
	r := timesBase(nonce)
	s := scalar.New().Mul(widely(r, timesBase(secret), message[:]), secret)
	return slices.Concat(r, must(s.Add(s, nonce).MarshalBinary()))
}

// widely hashes to a number as Ed25519 does.
func widely(parts ...[]byte) *scalar.Scalar {
	hash := sha512.Sum512(slices.Concat(parts...))
	return must(scalar.NewFromBytesModOrderWide(hash[:]))
}

func timesBase(n *scalar.Scalar) []byte {
	return must(curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, n).MarshalBinary())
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
