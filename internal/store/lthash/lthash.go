// Package lthash hashes a set, so that a member can be put in or taken out without reading the others.
package lthash

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"sync"
)

// A Sum is the LtHash of a set (Bellare and Micciancio 1997, with the sizes of Lewi and others 2019):
// each member is stretched to 1,024 numbers of 16 bits, and these are added. That of the empty set is zero.
// Finding two sets with one sum is a lattice problem of some 200 bits, whereas for
// an XOR of hashes it is only a system of linear equations.
type Sum [2048]byte

var (
	stretches = sync.Pool{New: func() any { return new(Sum) }}
	zeros     Sum
)

// Add puts in the member that has this digest.
func (s *Sum) Add(member [sha256.Size]byte) { s.add(&member, 1) }

// Remove takes it out again.
func (s *Sum) Remove(member [sha256.Size]byte) { s.add(&member, -1) }

// Join puts in all the members of another set.
func (s *Sum) Join(other *Sum) {
	for i := 0; i < len(s); i += 8 {
		s.addWord(i, binary.LittleEndian.Uint64(other[i:]), 0)
	}
}

// addPortably adds a member 1 or -1 times. It stretches the digest by AES in counter mode, since processors do that quickly.
func (s *Sum) addPortably(member [sha256.Size]byte, times int) {
	invert := uint64(min(times, 0))
	stretched := stretches.Get().(*Sum)
	defer stretches.Put(stretched)
	block, _ := aes.NewCipher(member[:]) // fails only for a key of another size
	cipher.NewCTR(block, zeros[:aes.BlockSize]).XORKeyStream(stretched[:], zeros[:])

	for i := 0; i < len(s); i += 8 {
		s.addWord(i, binary.LittleEndian.Uint64(stretched[i:]), invert)
	}
}

// addWord adds four numbers at once. Their top bits are left out, so that no carry crosses over.
// To subtract, the sum is inverted before and after: a - b = ^(^a + b).
func (s *Sum) addWord(at int, b, invert uint64) {
	const tops = 0x8000_8000_8000_8000
	a := binary.LittleEndian.Uint64(s[at:]) ^ invert
	binary.LittleEndian.PutUint64(s[at:], (a&^tops+b&^tops)^(a^b)&tops^invert)
}
