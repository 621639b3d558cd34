package record

import (
	"encoding/binary"
	"math/bits"
)

// A bitWriter fills each byte from its lowest bit.
type bitWriter struct {
	full    []byte
	pending uint64
	held    int // how many bits are pending, under 8
}

// widest is how many bits may be written or read at once.
const widest = 56

func (w *bitWriter) write(n uint64, width int) {
	if width > widest {
		w.write(n, widest)
		n, width = n>>widest, width-widest
	}
	w.pending |= n & (1<<width - 1) << w.held
	for w.held += width; w.held >= 8; w.held -= 8 {
		w.full, w.pending = append(w.full, byte(w.pending)), w.pending>>8
	}
}

func (w *bitWriter) size() int { return 8*len(w.full) + w.held }

// flag returns what it has written, so that a caller can write what follows only if that is set.
func (w *bitWriter) flag(set bool) bool {
	var bit uint64
	if set {
		bit = 1
	}
	w.write(bit, 1)
	return set
}

// small writes a number that is expected to have about so many bits, in a code like Elias's gamma. It gives in unary how many
// more the number has, and then its bits, but for a top one that is thus known. If none are expected, 0 takes one bit, 1 two, and 2 four.
func (w *bitWriter) small(n uint64, expected int) {
	more := bits.Len64(n >> expected)
	w.write(0, more)
	w.write(1, 1)
	w.write(n, expected+max(more-1, 0))
}

func smallSize(n uint64, expected int) int {
	return expected + max(2*bits.Len64(n>>expected), 1)
}

// bestFit returns how many bits to expect of some numbers, so that they take the fewest.
func bestFit(numbers []uint64) (expected int) {
	size := func(expected int) (sum int) {
		for _, n := range numbers {
			sum += smallSize(n, expected)
		}
		return sum
	}
	for least := size(0); expected < mostExpected; expected++ {
		next := size(expected + 1)
		if next > least {
			break
		}
		least = next
	}
	return expected
}

const (
	expectedBits = 5
	mostExpected = 1<<expectedBits - 1
)

// A bitReader reads zeros past its end.
type bitReader struct {
	data  []byte
	taken int // bits
}

// peek returns at least the next [widest] bits.
func (r *bitReader) peek() uint64 {
	if at := r.taken / 8; at+8 <= len(r.data) {
		return binary.LittleEndian.Uint64(r.data[at:]) >> (r.taken % 8)
	}
	return r.peekNearEnd()
}

func (r *bitReader) peekNearEnd() uint64 {
	var last [8]byte
	copy(last[:], r.data[min(r.taken/8, len(r.data)):])
	return binary.LittleEndian.Uint64(last[:]) >> (r.taken % 8)
}

func (r *bitReader) read(width int) uint64 {
	if width > widest {
		return r.read(widest) | r.read(width-widest)<<widest
	}
	n := r.peek() & (1<<width - 1)
	r.taken += width
	return n
}

func (r *bitReader) flag() bool { return r.read(1) != 0 }

func (r *bitReader) small(expected int) uint64 {
	more := bits.TrailingZeros64(r.peek())
	if more < widest {
		r.taken += more + 1
	} else {
		for more = 0; !r.flag() && more <= 64; more++ {
		}
	}
	if more == 0 {
		return r.read(expected)
	} else if expected+more > 64 {
		r.overrun()
		return 0
	}
	return 1<<(expected+more-1) | r.read(expected+more-1)
}

func (r *bitReader) overrun()        { r.taken = 8*len(r.data) + 1 }
func (r *bitReader) isOverrun() bool { return r.taken > 8*len(r.data) }

// zigzag numbers 0, -1, 1, -2 and so on from 0.
func zigzag(n int64) uint64   { return uint64(n<<1) ^ uint64(n>>63) }
func unzigzag(n uint64) int64 { return int64(n>>1) ^ -int64(n&1) }
