package record

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// UsualKeepers is how many validators keep a text, unless its application names others.
const UsualKeepers = 3

// Keepers are the validators that keep the texts on one application's contracts.
type Keepers struct {
	_   struct{} `cbor:",toarray"`
	All []Validator
	// Divide says that each question's texts go to [UsualKeepers] of them. Keepers that an application named each keep every text.
	Divide bool
}

// Of returns the keepers of one question's texts. It ranks them by a hash of each with the question,
// so a keeper that joins or leaves moves only its own share of the texts.
func (k Keepers) Of(id QuestionID) []Validator {
	if !k.Divide || len(k.All) <= UsualKeepers {
		return k.All
	}
	const golden = 0x9e3779b97f4a7c15
	rank := func(v Validator) uint64 {
		mixed := (binary.BigEndian.Uint64(id[:]) ^ uint64(v)*golden) * golden
		return (mixed ^ mixed>>32) * golden
	}
	return slices.SortedFunc(slices.Values(k.All), func(a, b Validator) int { return cmp.Compare(rank(a), rank(b)) })[:UsualKeepers]
}

// Equal reports whether both give every question the same keepers, in the same order.
func (k Keepers) Equal(other Keepers) bool {
	return k.Divide == other.Divide && slices.Equal(k.All, other.All)
}
