package contract

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

// Twins reports whether some bytes are a vote that differs from a known one only in which sites were heard. No ruling
// can tell those apart, unless one site is the primary. It finds only the usual twins, whose sites all said the same or were
// skipped. It unpacks nothing, and a third of a hearing's distinct votes are such twins.
func (t *Template) Twins(known Vote, knownPacked, packed []byte) bool {
	if len(packed) != len(knownPacked) || packed[0] != knownPacked[0] || packed[0] == deflatedMark || t.primary != nil {
		return false
	}
	knownHead, size := binary.Uvarint(knownPacked[1:])
	if size <= 0 || !bytes.Equal(packed[1+size:], knownPacked[1+size:]) {
		return false
	}
	head, _ := binary.Uvarint(packed[1:])
	sites, heard := head>>tagBits, bits.OnesCount64(knownHead>>tagBits)
	isCanonical := bytes.Equal(binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64), head), packed[1:1+size])
	hasSameTag := (head^knownHead)&(1<<tagBits-1) == 0
	if !isCanonical || !hasSameTag || sites>>len(known.Voices) != 0 || bits.OnesCount64(sites) != heard {
		return false
	}
	for site, voice := range known.Voices {
		wasSkipped := voice.Kind == Unheard && voice.Cause == skipped
		if knownHead>>tagBits>>site&1 == 0 && !wasSkipped {
			return false
		}
	}
	return !slices.ContainsFunc(known.Voices, func(v Voice) bool { return v.Without != NoLink })
}
