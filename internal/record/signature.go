package record

import (
	"bytes"
	"crypto/ed25519"

	"github.com/tallyhall/tallyhall/internal/signatures"
)

// SoundKey reports whether key is a point of the curve, and not one of the few
// for which anybody can sign. Nothing counts as signed by any other key.
func SoundKey(key ed25519.PublicKey) bool { return signatures.SoundKey(key) }

// A Signing is a signature of a digest that is yet to be checked. The zero value is forged.
type Signing struct {
	key       ed25519.PublicKey
	message   Digest
	signature []byte
}

// NewSigning returns that of a message which has been worked out already.
func NewSigning(key ed25519.PublicKey, message Digest, signature []byte) Signing {
	return Signing{key, message, signature}
}

// Equal reports whether two have the same key, message and signature.
func (s *Signing) Equal(other *Signing) bool {
	return s.message == other.message && bytes.Equal(s.key, other.key) && bytes.Equal(s.signature, other.signature)
}

func (s *Signing) claim() signatures.Claim {
	return signatures.Claim{Key: s.key, Message: s.message[:], Signature: s.signature}
}

// Genuine reports whether the holder of the key signed the message.
func (s Signing) Genuine() bool { return s.claim().Genuine() }

// Genuine is [Signing.Genuine] for each, at a small part of the cost.
func Genuine(signings []Signing) []bool {
	claims := make([]signatures.Claim, len(signings))
	for i := range signings {
		claims[i] = signings[i].claim()
	}
	return signatures.Genuine(claims)
}

// Signed reports whether the holder of key signed a digest.
func Signed(key ed25519.PublicKey, digest Digest, signature []byte) bool {
	return Signing{key, digest, signature}.Genuine()
}
