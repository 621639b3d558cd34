package lanes

import "encoding/binary"

const (
	width    = 8 // lanes
	limbBits = 51
	limbMask = 1<<limbBits - 1
)

// An element is eight numbers modulo p = 2^255 - 19, one in each lane. A number is five limbs of 51 bits, the lowest first.
//
// Invariant: each limb is under 2^51 + 2^43. IFMA reads only 52 bits of it.
type element [5][width]uint64

type limbs [5]uint64

var (
	zero, one = everywhere(limbs{}), everywhere(limbs{1})
	half      = everywhere(limbs{0x7fffffffffff7, 0x7ffffffffffff, 0x7ffffffffffff, 0x7ffffffffffff, 0x3ffffffffffff})
	// The curve is -x² + y² = 1 + d·x²·y², where d = -121665/121666.
	curveD         = everywhere(limbs{0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff})
	twiceD         = everywhere(limbs{0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff})
	rootOfMinusOne = everywhere(limbs{0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d})
)

func everywhere(n limbs) (e element) {
	for lane := range width {
		e.set(lane, n)
	}
	return e
}

func (e *element) set(lane int, n limbs) {
	for i := range e {
		e[i][lane] = n[i]
	}
}

func (e *element) raw(lane int) (n limbs) {
	for i := range e {
		n[i] = e[i][lane]
	}
	return n
}

// limbsOf reads the low 255 bits of a little-endian number, which may be p or more.
func limbsOf(b *[32]byte) limbs {
	word := binary.LittleEndian.Uint64
	return limbs{word(b[0:]) & limbMask, word(b[6:]) >> 3 & limbMask, word(b[12:]) >> 6 & limbMask, word(b[19:]) >> 1 & limbMask, word(b[24:]) >> 12 & limbMask}
}

// get returns the number in a lane, reduced to under p.
func (e *element) get(lane int) (n limbs) {
	excess := uint64(19) // The number is under 2p. It is p or more just if adding 19 carries past 2^255.
	for i := range e {
		excess = (e[i][lane] + excess) >> limbBits
	}
	carry := 19 * excess
	for i := range e {
		carry += e[i][lane]
		n[i], carry = carry&limbMask, carry>>limbBits
	}
	return n
}

func (e *element) isZero(lane int) bool { return e.get(lane) == limbs{} }

// raise sets power to a^((p-5)/8), which is a^(2^252 - 3). It overwrites the spare elements.
func raise(power, a *element, spare *[3]element) {
	// Call a^(2^n - 1) a run of n. Squaring a run of n by m places, times a run of m, gives a run of n + m.
	lengthen := func(to, run *element, places int, by *element) {
		square(&spare[2], run, places)
		multiply(to, &spare[2], by)
	}
	ten, fifty := &spare[0], &spare[1]
	lengthen(power, a, 1, a)
	lengthen(power, power, 2, power)
	lengthen(power, power, 1, a)
	lengthen(ten, power, 5, power)
	lengthen(power, ten, 10, ten)
	lengthen(power, power, 20, power)
	lengthen(fifty, power, 10, ten)
	lengthen(power, fifty, 50, fifty)
	lengthen(power, power, 100, power)
	lengthen(power, power, 50, fifty)
	lengthen(power, power, 2, a) // from the run of 250
}
