// Package signatures checks Ed25519 signatures, alone or in groups, with the same verdict either way.
package signatures

import (
	"crypto/ed25519"
	"fmt"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/oasisprotocol/curve25519-voi/curve"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/tallyhall/tallyhall/internal/signatures/lanes"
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

	encoded [ed25519.PublicKeySize]byte
	inLanes atomic.Pointer[[2]lanes.Point] // once a group has needed them: itself, and shifted for the upper half of a factor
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
		known = &soundKey{point: point, tables: must(voi.NewExpandedPublicKey(voi.PublicKey(key))), encoded: encoded}
	}
	expanded.Add(encoded, known)
	return known
}

// A Claim is a signature that is yet to be checked. The zero value is forged.
type Claim struct {
	Key                ed25519.PublicKey
	Message, Signature []byte
}

// Genuine reports whether the key is sound, and its holder signed the message.
func (c Claim) Genuine() bool {
	key := expand(c.Key)
	return key != nil && voi.VerifyExpandedWithOptions(key.tables, c.Message, c.Signature, zip215)
}

// GenuineOnce is [Claim.Genuine] for a key of the right size that will not be seen again. The caller must know that it is sound.
func (c Claim) GenuineOnce() bool {
	return voi.VerifyWithOptions(voi.PublicKey(c.Key), c.Message, c.Signature, zip215)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("signatures: an input that was checked is refused: %v", err))
	}
	return v
}
