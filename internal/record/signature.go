package record

import (
	"crypto/ed25519"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/oasisprotocol/curve25519-voi/curve"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Ed25519 leaves some signatures open to dispute, and a signer can make one on
// purpose. Under the rules of ZIP 215, checking one alone and checking it among
// others give the same verdict, so nodes agree however they group their work.
var zip215 = &voi.Options{Verify: voi.VerifyOptionsZIP_215}

// expanded spares decoding the same few keys again and again. It holds nil for
// a key that is not sound.
var expanded = must(lru.New[[ed25519.PublicKeySize]byte, *voi.ExpandedPublicKey](4096))

// SoundKey reports whether key is a point of the curve, and not one of the few
// for which anybody can sign. Nothing counts as signed by any other key.
func SoundKey(key ed25519.PublicKey) bool { return expand(key) != nil }

func expand(key ed25519.PublicKey) *voi.ExpandedPublicKey {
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
		known = must(voi.NewExpandedPublicKey(voi.PublicKey(key)))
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

// Genuine reports whether the holder of the key signed the message.
func (s Signing) Genuine() bool {
	key := expand(s.key)
	return key != nil && voi.VerifyExpandedWithOptions(key, s.message[:], s.signature, zip215)
}

// Signed reports whether the holder of key signed a digest.
func Signed(key ed25519.PublicKey, digest Digest, signature []byte) bool {
	return Signing{key, digest, signature}.Genuine()
}

// Genuine gives the verdict of [Signing.Genuine] on each. Hundreds cost about a
// third as much together; if one is forged, all are then checked alone as well.
func Genuine(signings []Signing) []bool {
	verdicts := make([]bool, len(signings))
	together := voi.NewBatchVerifierWithCapacity(len(signings))
	var places []int
	for i := range signings {
		s := &signings[i]
		if key := expand(s.key); key != nil {
			together.AddExpandedWithOptions(key, s.message[:], s.signature, zip215)
			places = append(places, i)
		}
	}
	_, valid := together.Verify(nil)
	for i, place := range places {
		verdicts[place] = valid[i]
	}
	return verdicts
}
