package seal

import (
	"fmt"
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A SignedRoot is a seal together with what it signs, so that a node can check it before it has applied that block.
type SignedRoot struct {
	Height    uint64
	Root      record.Digest
	Signature Signature
}

// Bytes returns the root and the signature.
func (s SignedRoot) Bytes() []byte { return slices.Concat(s.Root[:], s.Signature[:]) }

// Open reads what [SignedRoot.Bytes] wrote, if the network has signed that for this height.
func (v *Verifier) Open(height uint64, data []byte) (SignedRoot, error) {
	const rootBytes = len(record.Digest{})
	if len(data) != rootBytes+len(Signature{}) {
		return SignedRoot{}, fmt.Errorf("%w: a seal of %d bytes", ErrBadProof, len(data))
	}
	s := SignedRoot{height, record.Digest(data[:rootBytes]), Signature(data[rootBytes:])}
	if !v.sealed(s) {
		return SignedRoot{}, fmt.Errorf("%w: a false seal of height %d", ErrBadProof, height)
	}
	return s, nil
}
