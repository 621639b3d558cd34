package lanes

import (
	"slices"
	"sync"
	"unsafe"
)

// A factor is written in base 16, with digits from -8 to 8.
const (
	digitBits    = 4
	places       = 256 / digitBits
	largestDigit = 1 << (digitBits - 1)
)

// A workspace is large, so it begins on a page, and each element on a cache line.
type workspace struct {
	scratch
	sums      [places]point              // in each lane and place, of every point times its factor's digit there
	multiples [2*largestDigit + 1]addend // of the points at hand, from -8 to 8
	multiple  point
	picked    addend
	words     [places][width]int32 // where each digit's multiple is, from multiples[largestDigit], which is the same in every lane
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// SumIsSmall reports whether all the points are on the curve, and eight times the sum of the terms is zero.
// A term with a short factor costs less, if its neighbours have short ones too.
func SumIsSmall(terms []Term) bool {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	for place := range w.sums {
		w.sums[place] = identity
	}
	for group := range slices.Chunk(terms, width) {
		if !w.take(group) {
			return false
		}
	}
	total := w.total()
	w.double(total, 3)
	return total.x.isZero(0) && total.y.get(0) == total.z.get(0) && !total.z.isZero(0)
}

// take adds up to eight terms to the sums.
func (w *workspace) take(group []Term) (onCurve bool) {
	p := &w.multiple
	if !w.solve(p, group) {
		return false
	}
	used := 0
	clear(w.words[:])
	for lane := range group {
		used = max(used, w.spell(lane, &group[lane].Factor, p.isOpposite(lane, &group[lane])))
	}
	w.tabulate()
	for place := range used {
		gather(&w.picked, &w.multiples[largestDigit], &w.words[place])
		w.add(&w.sums[place], &w.picked)
	}
	return true
}

// spell notes the digits of a factor, or of its negative, and returns how many places they take.
func (w *workspace) spell(lane int, factor *[32]byte, negated bool) (used int) {
	step := int32(unsafe.Sizeof(addend{}) / unsafe.Sizeof(uint64(0)))
	if negated {
		step = -step
	}
	for used = len(factor); used > 0 && factor[used-1] == 0; used-- {
	}
	used *= 8 / digitBits
	var carry int32
	for place := 0; place < used || carry > 0; place++ {
		digit := int32(factor[place/2]>>(place%2*digitBits)&0xf) + carry
		carry = (digit + largestDigit - 1) >> digitBits
		w.words[place][lane] = (digit-carry<<digitBits)*step + int32(lane)
		used = max(used, place+1)
	}
	return used
}

// tabulate works out the multiples of the points at hand.
func (w *workspace) tabulate() {
	positive := w.multiples[largestDigit:]
	w.prepare(&positive[0], &identity)
	for digit := 1; digit <= largestDigit; digit++ {
		if digit > 1 {
			w.add(&w.multiple, &positive[1])
		}
		w.prepare(&positive[digit], &w.multiple)
		w.negate(&w.multiples[largestDigit-digit], &positive[digit])
	}
}

// total returns the sum of all places and lanes, in the first lane.
func (w *workspace) total() *point {
	total := &w.sums[places-1]
	for place := places - 2; place >= 0; place-- {
		w.double(total, digitBits)
		w.prepare(&w.picked, &w.sums[place])
		w.add(total, &w.picked)
	}
	for half := width / 2; half > 0; half /= 2 {
		var partners [width]int32
		for lane := range partners {
			partners[lane] = int32(lane ^ half)
		}
		w.prepare(&w.multiples[0], total)
		gather(&w.picked, &w.multiples[0], &partners)
		w.add(total, &w.picked)
	}
	return total
}

func (w *workspace) double(p *point, times int) {
	for range times {
		w.prepare(&w.picked, p)
		w.add(p, &w.picked)
	}
}
