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
	data  []byte // with eight zeros after the last byte, so that any place can be read in one load
	size  uint   // in bits, without those
	taken uint
}

// start copies the bytes to read.
func (r *bitReader) start(data []byte) {
	r.data, r.size, r.taken = append(append(r.data[:0], data...), make([]byte, 8)...), 8*uint(len(data)), 0
}

// peek returns at least the next [widest] bits.
func (r *bitReader) peek() uint64 {
	at := min(r.taken, r.size)
	return binary.LittleEndian.Uint64(r.data[at/8:]) >> (at % 8)
}

// read takes at most the [widest].
func (r *bitReader) read(width uint) uint64 {
	n := r.peek() & (1<<(width%64) - 1)
	r.taken += width
	return n
}

func (r *bitReader) flag() bool { return r.read(1) != 0 }

func (r *bitReader) small(expected uint) uint64 {
	next := r.peek()
	more := uint(bits.TrailingZeros64(next))
	top := min(more, 1)
	width := expected + more - top
	if more+1+width > widest {
		return r.large(expected)
	}
	r.taken += more + 1 + width
	return next>>((more+1)%64)&(1<<(width%64)-1) | uint64(top)<<(width%64)
}

// large is [bitReader.small] for a number whose code is too long to be read at once.
func (r *bitReader) large(expected uint) uint64 {
	width := expected
	for !r.flag() {
		if width++; width > 64 {
			r.overrun()
			return 0
		}
	}
	width--
	return 1<<width | r.read(width/2) | r.read(width-width/2)<<(width/2)
}

func (r *bitReader) overrun()        { r.taken = r.size + 1 }
func (r *bitReader) isOverrun() bool { return r.taken > r.size }

// zigzag numbers 0, -1, 1, -2 and so on from 0.
func zigzag(n int64) uint64   { return uint64(n<<1) ^ uint64(n>>63) }
func unzigzag(n uint64) int64 { return int64(n>>1) ^ -int64(n&1) }
