package lanes

import "slices"

// FactorBits bounds a factor. It is one short of whole digits, since a digit may carry into the next.
const FactorBits = 127

// A Term is a point times a factor.
type Term struct {
	Point  *Point
	Factor [16]byte // little-endian, and under 2^FactorBits
}

// This is Pippenger's bucket method. Factors are written in signed digits, and each lane sums one column of those at a time.
const (
	narrowDigit, wideDigit = 4, 8 // bits
	leastForWide           = 150  // terms; fewer would not pay for so many buckets
	mostBuckets            = 1 << (wideDigit - 1)
	laneBits               = 128 / width // of every factor, whose columns one lane sums
)

// SumIsSmall reports whether eight times the sum of the terms is zero.
func SumIsSmall(terms []Term) bool {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	digitBits := narrowDigit
	if len(terms) >= leastForWide {
		digitBits = wideDigit
	}
	total := &w.total
	*total = identity
	for offset := laneBits - digitBits; offset >= 0; offset -= digitBits {
		for lane := range w.columns {
			w.columns[lane].sort(terms, lane*laneBits+offset, digitBits)
		}
		w.sumColumns(terms, 1<<(digitBits-1))
		if offset > 0 {
			w.double(total, digitBits)
		}
	}
	for away := 1; away < width; away *= 2 { // Each lane takes in another that is so far above it.
		w.other = identity
		for lane := range width - away {
			w.other.copyLane(lane, total, lane+away)
		}
		w.double(&w.other, away*laneBits)
		w.add(total, &w.other, &w.addend)
	}
	w.double(total, 3)
	return total.x.isZero(0) && total.y.get(0) == total.z.get(0) && !total.z.isZero(0)
}

// A column is one digit of every factor.
type column struct {
	digits  []int16
	order   []int32              // the terms whose digits are not zero, the largest in size first
	atLeast [mostBuckets + 2]int // how many digits have each size, or a greater
}

// digitAt returns a signed digit, which is at most half the base either way. Its own top bit counts against it, and for the next.
func (t *Term) digitAt(bit, digitBits int) int {
	digit := int(t.Factor[bit/8]>>(bit%8)) & (1<<digitBits - 1)
	digit -= digit >> (digitBits - 1) << digitBits
	if bit > 0 {
		digit += int(t.Factor[(bit-1)/8] >> ((bit - 1) % 8) & 1)
	}
	return digit
}

func (c *column) sort(terms []Term, bit, digitBits int) {
	c.digits, c.order = slices.Grow(c.digits[:0], len(terms))[:len(terms)], slices.Grow(c.order[:0], len(terms))[:len(terms)]
	clear(c.atLeast[:])
	for i := range terms {
		digit := terms[i].digitAt(bit, digitBits)
		c.digits[i] = int16(digit)
		c.atLeast[max(digit, -digit)]++
	}
	for size := mostBuckets; size >= 0; size-- {
		c.atLeast[size] += c.atLeast[size+1]
	}
	next := c.atLeast
	for i, digit := range c.digits {
		place := &next[max(digit, -digit)+1]
		c.order[*place] = int32(i)
		*place++
	}
	c.order = c.order[:c.atLeast[1]]
}

// sumColumns adds to each lane of the total its column's points, times their digits.
//
// A lane keeps a running sum of the points, from the largest digit down, and notes what that is at the end of each size. A point whose digit
// is 3 is in the sums noted for 3, 2 and 1. So those add up to what is wanted, and each point has been added only once.
func (w *workspace) sumColumns(terms []Term, buckets int) {
	w.running = identity
	var sizes [width]int // that each lane has come to
	steps := 0
	for lane := range w.columns {
		sizes[lane], steps = buckets, max(steps, len(w.columns[lane].order))
	}
	for step := 0; ; step++ {
		for lane := range w.columns {
			for c, size := &w.columns[lane], &sizes[lane]; *size > 0 && c.atLeast[*size] == step; *size-- {
				w.atBucket[*size-1].copyLane(lane, &w.running, lane)
			}
		}
		if step == steps {
			break
		}
		for lane := range w.columns {
			p, isNegative := &nothing, false
			if c := &w.columns[lane]; step < len(c.order) {
				p, isNegative = terms[c.order[step]].Point, c.digits[c.order[step]] < 0
			}
			w.addend.set(lane, p, isNegative)
		}
		w.finishAdding(&w.running, &w.addend, &w.running.z)
	}
	for i := range buckets {
		w.add(&w.total, &w.atBucket[i], &w.addend)
	}
}
