package lanes

import "golang.org/x/sys/cpu"

// Available reports whether this processor has the instructions. Nothing else here may be called without them.
var Available = cpu.X86.HasAVX2

// Wide reports whether they are those of AVX-512 IFMA, which are about three times as quick.
var Wide = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA

// In each of these, a result may be in the place of an operand.

func multiply(product, a, b *element) {
	if Wide {
		multiplyIFMA(product, a, b)
		return
	}
	for _, lane := range [...]int{0, width / 2} {
		multiplyAVX2((*[4]uint64)(product[0][lane:]), (*[4]uint64)(a[0][lane:]), (*[4]uint64)(b[0][lane:]))
	}
}

// square squares a at least once.
func square(power, a *element, times int) {
	if Wide {
		squareIFMA(power, a, times)
	} else {
		squareAVX2(power, a, times)
	}
}

func addAndSubtract(sum, difference, a, b *element) {
	if Wide {
		addAndSubtractIFMA(sum, difference, a, b)
	} else {
		addAndSubtractAVX2(sum, difference, a, b)
	}
}

//go:noescape
func multiplyIFMA(product, a, b *element)

//go:noescape
func squareIFMA(power, a *element, times int)

//go:noescape
func addAndSubtractIFMA(sum, difference, a, b *element)

// multiplyAVX2 is given the first limbs of four lanes of each element.
//
//go:noescape
func multiplyAVX2(product, a, b *[4]uint64)

//go:noescape
func squareAVX2(power, a *element, times int)

//go:noescape
func addAndSubtractAVX2(sum, difference, a, b *element)
