// Package sha is SHA-256 for short messages. A node hashes some fifty for each question, most of them of one or two
// blocks, and for those the standard library takes as long again to set up and copy its state as to hash.
package sha

import (
	"crypto/sha256"
	"encoding/binary"
)

// Room is the spare capacity that lets [Sum] pad a head where it lies.
const Room = 3 * sha256.BlockSize

// Sum returns the SHA-256 of a head and a tail, joined. It may overwrite the head's spare capacity.
func Sum(head, tail []byte) (sum [sha256.Size]byte) {
	if !hasInstructions {
		return sumPortably(head, tail)
	}
	const block = sha256.BlockSize
	s, size := start, uint64(len(head)+len(tail))
	if lacks := -len(head) & (block - 1); len(tail) >= lacks+block {
		if head = append(head, tail[:lacks]...); len(head) > 0 {
			compress(&s, head)
		}
		whole := len(tail) - (len(tail)-lacks)%block
		compress(&s, tail[lacks:whole])
		head, tail = head[len(head):], tail[whole:]
	}
	head = append(append(head, tail...), 0x80)
	head = append(head, make([]byte, -(len(head)+8)&(block-1))...)
	compress(&s, binary.BigEndian.AppendUint64(head, 8*size))
	for i, place := range places {
		binary.BigEndian.PutUint32(sum[4*i:], s[place])
	}
	return sum
}

// A state has the eight words as the processor wants them.
type state [8]uint32

var (
	start  = state{0x9b05688c, 0x510e527f, 0xbb67ae85, 0x6a09e667, 0x5be0cd19, 0x1f83d9ab, 0xa54ff53a, 0x3c6ef372}
	places = [...]uint8{3, 2, 7, 6, 1, 0, 5, 4} // of the first word, the second and so on
)

func sumPortably(head, tail []byte) (sum [sha256.Size]byte) {
	h := sha256.New()
	h.Write(head)
	h.Write(tail)
	h.Sum(sum[:0])
	return sum
}
