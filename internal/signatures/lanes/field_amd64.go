package lanes

import "golang.org/x/sys/cpu"

// These say which of the package's functions this processor has the instructions for. No other may be called.
var (
	CanDecompress = cpu.X86.HasAVX2
	CanSum        = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA
)

// In each of these, a result may be in the place of an operand.

func multiply(product, a, b *element) {
	if CanSum {
		multiplyIFMA(product, a, b)
		return
	}
	for _, lane := range [...]int{0, width / 2} {
		multiplyAVX2((*[4]uint64)(product[0][lane:]), (*[4]uint64)(a[0][lane:]), (*[4]uint64)(b[0][lane:]))
	}
}

// square squares a at least once.
func square(power, a *element, times int) {
	if CanSum {
		squareIFMA(power, a, times)
	} else {
		squareAVX2(power, a, times)
	}
}

func addAndSubtract(sum, difference, a, b *element) {
	if CanSum {
		addAndSubtractIFMA(sum, difference, a, b)
		return
	}
	twiceP := limbs{2 * (limbMask - 18), 2 * limbMask, 2 * limbMask, 2 * limbMask, 2 * limbMask}
	for lane := range width {
		var more, less limbs
		for i := range a {
			more[i], less[i] = a[i][lane]+b[i][lane], a[i][lane]+twiceP[i]-b[i][lane]
		}
		sum.set(lane, more.carried())
		difference.set(lane, less.carried())
	}
}

func (n limbs) carried() (c limbs) {
	carry := 19 * (n[len(n)-1] >> limbBits)
	for i, limb := range n {
		c[i], carry = limb&limbMask+carry, limb>>limbBits
	}
	return c
}

//go:noescape
func multiplyIFMA(product, a, b *element)

//go:noescape
func squareIFMA(power, a *element, times int)

//go:noescape
func addAndSubtractIFMA(sum, difference, a, b *element)

// gather fills each lane of picked from the addend whose first limb is so many words after that of table.
//
//go:noescape
func gather(picked, table *addend, words *[width]int32)

// multiplyAVX2 is given the first limbs of four lanes of each element.
//
//go:noescape
func multiplyAVX2(product, a, b *[4]uint64)

//go:noescape
func squareAVX2(power, a *element, times int)
