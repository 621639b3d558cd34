package record

import (
	"crypto/ed25519"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/oasisprotocol/curve25519-voi/curve"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Ed25519 leaves some signatures open to dispute, and a signer can make one on
// purpose. Under the rules of ZIP 215, checking one alone and checking it among
// others give the same answer, so nodes agree however they group their work.
var zip215 = &voi.Options{Verify: voi.VerifyOptionsZIP_215}

// expanded spares decoding the same few keys again and again. It holds nil for
// a key that is not sound.
var expanded = must(lru.New[[ed25519.PublicKeySize]byte, *soundKey](4096))

type soundKey struct {
	point  curve.EdwardsPoint
	tables *voi.ExpandedPublicKey
}

// SoundKey reports whether key is a point of the curve, and not one of the few
// for which anybody can sign. Nothing counts as signed by any other key.
func SoundKey(key ed25519.PublicKey) bool { return expand(key) != nil }

func expand(key ed25519.PublicKey) *soundKey {
	if len(key) != ed25519.PublicKeySize {
		return nil
	}
	encoded := curve.CompressedEdwardsY(key)
	known, ok := expanded.Get(encoded)
	if ok {
		return known
	}
	var point curve.EdwardsPoint
	if _, err := point.SetCompressedY(&encoded); err == nil && !point.IsSmallOrder() {
		known = &soundKey{point, must(voi.NewExpandedPublicKey(voi.PublicKey(key)))}
	}
	expanded.Add(encoded, known)
	return known
}

// A Signing is a signature that is yet to be checked. The zero value is forged.
type Signing struct {
	key       ed25519.PublicKey
	message   Digest
	signature []byte
}

// NewSigning returns that of a message which has been worked out already.
func NewSigning(key ed25519.PublicKey, message Digest, signature []byte) Signing {
	return Signing{key, message, signature}
}

// Genuine reports whether the holder of the key signed the message.
func (s Signing) Genuine() bool {
	key := expand(s.key)
	return key != nil && voi.VerifyExpandedWithOptions(key.tables, s.message[:], s.signature, zip215)
}

// Signed reports whether the holder of key signed a digest.
func Signed(key ed25519.PublicKey, digest Digest, signature []byte) bool {
	return Signing{key, digest, signature}.Genuine()
}
