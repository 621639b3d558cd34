#include "textflag.h"

// AVX2 multiplies only 32 bits by 32, in four lanes. So each half of an element is worked on by itself, with every
// limb split in two: ten limbs of 26 and 25 bits by turns. Y0 to Y9 hold those of a result, and Y14 and Y15 their masks.

// BX points to a table of an operand's ten limbs. Just below them lie 19 times each, for the products that pass 2^255.
#define LIMB(i) (32*(i))(BX)
#define TIMES_19(i) (32*(i)-320)(BX)
#define TABLE_BYTES 640

DATA nineteen<>+0(SB)/8, $19
GLOBL nineteen<>(SB), RODATA|NOPTR, $8

// BEGIN sets the masks, and points BX to a table in the frame that straddles no cache line.
#define BEGIN \
	VPCMPEQQ Y14, Y14, Y14 \
	VPSRLQ   $39, Y14, Y15 \
	VPSRLQ   $38, Y14, Y14 \
	LEAQ     352(SP), BX   \
	ANDQ     $-32, BX

#define SPLIT_ONE(from, low, high) \
	VMOVDQU from, low      \
	VPSRLQ  $26, low, high \
	VPAND   Y14, low, low

#define SPLIT(from) \
	SPLIT_ONE(0(from), Y0, Y1)   \
	SPLIT_ONE(64(from), Y2, Y3)  \
	SPLIT_ONE(128(from), Y4, Y5) \
	SPLIT_ONE(192(from), Y6, Y7) \
	SPLIT_ONE(256(from), Y8, Y9)

#define JOIN_ONE(to, low, high) \
	VPSLLQ  $26, high, high \
	VPADDQ  high, low, low  \
	VMOVDQU low, to

#define JOIN(to) \
	JOIN_ONE(0(to), Y0, Y1)   \
	JOIN_ONE(64(to), Y2, Y3)  \
	JOIN_ONE(128(to), Y4, Y5) \
	JOIN_ONE(192(to), Y6, Y7) \
	JOIN_ONE(256(to), Y8, Y9)

#define ENTER(i, limb) \
	VMOVDQU  limb, LIMB(i)  \
	VPMULUDQ limb, Y13, Y10 \
	VMOVDQU  Y10, TIMES_19(i)

// TABULATE fills the table with a result. A square needs 19 times only its upper five limbs.
#define TABULATE_FOR_SQUARE \
	VPBROADCASTQ nineteen<>(SB), Y13 \
	VMOVDQU      Y0, LIMB(0)         \
	VMOVDQU      Y1, LIMB(1)         \
	VMOVDQU      Y2, LIMB(2)         \
	VMOVDQU      Y3, LIMB(3)         \
	VMOVDQU      Y4, LIMB(4)         \
	ENTER(5, Y5)                     \
	ENTER(6, Y6)                     \
	ENTER(7, Y7)                     \
	ENTER(8, Y8)                     \
	ENTER(9, Y9)

#define TABULATE \
	TABULATE_FOR_SQUARE \
	ENTER(1, Y1)        \
	ENTER(2, Y2)        \
	ENTER(3, Y3)        \
	ENTER(4, Y4)

#define PRODUCT(a, b, sum) \
	VPMULUDQ a, b, Y13 \
	VPADDQ   Y13, sum, sum

#define CARRY_ONE(bits, mask, from, to) \
	VPSRLQ bits, from, Y10  \
	VPAND  mask, from, from \
	VPADDQ Y10, to, to

// CARRY takes sums of under 2^62, in two chains side by side. Limbs 1 and 5 may then pass their 25 bits by up to 2^16.
#define CARRY \
	CARRY_ONE($26, Y14, Y0, Y1) \
	CARRY_ONE($26, Y14, Y4, Y5) \
	CARRY_ONE($25, Y15, Y1, Y2) \
	CARRY_ONE($25, Y15, Y5, Y6) \
	CARRY_ONE($26, Y14, Y2, Y3) \
	CARRY_ONE($26, Y14, Y6, Y7) \
	CARRY_ONE($25, Y15, Y3, Y4) \
	CARRY_ONE($25, Y15, Y7, Y8) \
	CARRY_ONE($26, Y14, Y4, Y5) \
	CARRY_ONE($26, Y14, Y8, Y9) \
	CARRY_ONE($25, Y15, Y9, Y0) \
	VPSLLQ $4, Y10, Y11         \
	VPADDQ Y10, Y10, Y10        \
	VPADDQ Y10, Y0, Y0          \
	VPADDQ Y11, Y0, Y0          \
	CARRY_ONE($26, Y14, Y0, Y1)

// ROW adds the products of one limb with the table. The product of two odd limbs counts twice, since each is half a bit out of place.
#define ROW(forEven, forOdd) \
	PRODUCT(LIMB(0), forEven, Y0) \
	PRODUCT(LIMB(1), forOdd, Y1)  \
	PRODUCT(LIMB(2), forEven, Y2) \
	PRODUCT(LIMB(3), forOdd, Y3)  \
	PRODUCT(LIMB(4), forEven, Y4) \
	PRODUCT(LIMB(5), forOdd, Y5)  \
	PRODUCT(LIMB(6), forEven, Y6) \
	PRODUCT(LIMB(7), forOdd, Y7)  \
	PRODUCT(LIMB(8), forEven, Y8) \
	PRODUCT(LIMB(9), forOdd, Y9)  \
	SUBQ $32, BX

// func multiplyAVX2(product, a, b *[4]uint64)
TEXT ·multiplyAVX2(SB), 0, $672-24
	MOVQ product+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	BEGIN
	SPLIT(DX)
	TABULATE
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1
	VPXOR Y2, Y2, Y2
	VPXOR Y3, Y3, Y3
	VPXOR Y4, Y4, Y4
	VPXOR Y5, Y5, Y5
	VPXOR Y6, Y6, Y6
	VPXOR Y7, Y7, Y7
	VPXOR Y8, Y8, Y8
	VPXOR Y9, Y9, Y9
	MOVQ $5, CX

limb:
	SPLIT_ONE((SI), Y10, Y11)
	VPADDQ Y11, Y11, Y12
	ROW(Y10, Y10)
	ROW(Y12, Y11)
	ADDQ   $64, SI
	DECQ   CX
	JG     limb

	CARRY
	JOIN(DI)
	VZEROUPPER
	RET

// The halves take turns, so that one's products are worked out while the other's carries are awaited. DX points to the other table.
//
// func squareAVX2(power, a *element, times int)
TEXT ·squareAVX2(SB), 0, $1312-24
	MOVQ power+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ times+16(FP), CX
	ADDQ CX, CX
	BEGIN
	LEAQ TABLE_BYTES(BX), DX
	SPLIT(SI)
	TABULATE_FOR_SQUARE
	XCHGQ BX, DX
	ADDQ $32, SI
	SPLIT(SI)

again:
	TABULATE_FOR_SQUARE
	XCHGQ BX, DX

	// Y10 is each limb in turn, Y11 twice that, and Y12 four times. The product of two different limbs occurs twice.
	VMOVDQU LIMB(0), Y10
	VPADDQ  Y10, Y10, Y11
	VPMULUDQ LIMB(0), Y10, Y0
	VPMULUDQ LIMB(1), Y11, Y1
	VPMULUDQ LIMB(2), Y11, Y2
	VPMULUDQ LIMB(3), Y11, Y3
	VPMULUDQ LIMB(4), Y11, Y4
	VPMULUDQ LIMB(5), Y11, Y5
	VPMULUDQ LIMB(6), Y11, Y6
	VPMULUDQ LIMB(7), Y11, Y7
	VPMULUDQ LIMB(8), Y11, Y8
	VPMULUDQ LIMB(9), Y11, Y9

	VMOVDQU LIMB(1), Y10
	VPADDQ  Y10, Y10, Y11
	VPADDQ  Y11, Y11, Y12
	PRODUCT(LIMB(1), Y11, Y2)
	PRODUCT(LIMB(2), Y11, Y3)
	PRODUCT(LIMB(3), Y12, Y4)
	PRODUCT(LIMB(4), Y11, Y5)
	PRODUCT(LIMB(5), Y12, Y6)
	PRODUCT(LIMB(6), Y11, Y7)
	PRODUCT(LIMB(7), Y12, Y8)
	PRODUCT(LIMB(8), Y11, Y9)
	PRODUCT(TIMES_19(9), Y12, Y0)

	VMOVDQU LIMB(2), Y10
	VPADDQ  Y10, Y10, Y11
	PRODUCT(LIMB(2), Y10, Y4)
	PRODUCT(LIMB(3), Y11, Y5)
	PRODUCT(LIMB(4), Y11, Y6)
	PRODUCT(LIMB(5), Y11, Y7)
	PRODUCT(LIMB(6), Y11, Y8)
	PRODUCT(LIMB(7), Y11, Y9)
	PRODUCT(TIMES_19(8), Y11, Y0)
	PRODUCT(TIMES_19(9), Y11, Y1)

	VMOVDQU LIMB(3), Y10
	VPADDQ  Y10, Y10, Y11
	VPADDQ  Y11, Y11, Y12
	PRODUCT(LIMB(3), Y11, Y6)
	PRODUCT(LIMB(4), Y11, Y7)
	PRODUCT(LIMB(5), Y12, Y8)
	PRODUCT(LIMB(6), Y11, Y9)
	PRODUCT(TIMES_19(7), Y12, Y0)
	PRODUCT(TIMES_19(8), Y11, Y1)
	PRODUCT(TIMES_19(9), Y12, Y2)

	VMOVDQU LIMB(4), Y10
	VPADDQ  Y10, Y10, Y11
	PRODUCT(LIMB(4), Y10, Y8)
	PRODUCT(LIMB(5), Y11, Y9)
	PRODUCT(TIMES_19(6), Y11, Y0)
	PRODUCT(TIMES_19(7), Y11, Y1)
	PRODUCT(TIMES_19(8), Y11, Y2)
	PRODUCT(TIMES_19(9), Y11, Y3)

	VMOVDQU LIMB(5), Y10
	VPADDQ  Y10, Y10, Y11
	VPADDQ  Y11, Y11, Y12
	PRODUCT(TIMES_19(5), Y11, Y0)
	PRODUCT(TIMES_19(6), Y11, Y1)
	PRODUCT(TIMES_19(7), Y12, Y2)
	PRODUCT(TIMES_19(8), Y11, Y3)
	PRODUCT(TIMES_19(9), Y12, Y4)

	VMOVDQU LIMB(6), Y10
	VPADDQ  Y10, Y10, Y11
	PRODUCT(TIMES_19(6), Y10, Y2)
	PRODUCT(TIMES_19(7), Y11, Y3)
	PRODUCT(TIMES_19(8), Y11, Y4)
	PRODUCT(TIMES_19(9), Y11, Y5)

	VMOVDQU LIMB(7), Y10
	VPADDQ  Y10, Y10, Y11
	VPADDQ  Y11, Y11, Y12
	PRODUCT(TIMES_19(7), Y11, Y4)
	PRODUCT(TIMES_19(8), Y11, Y5)
	PRODUCT(TIMES_19(9), Y12, Y6)

	VMOVDQU LIMB(8), Y10
	VPADDQ  Y10, Y10, Y11
	PRODUCT(TIMES_19(8), Y10, Y6)
	PRODUCT(TIMES_19(9), Y11, Y7)

	VMOVDQU LIMB(9), Y10
	VPADDQ  Y10, Y10, Y11
	PRODUCT(TIMES_19(9), Y11, Y8)
	CARRY
	DECQ CX
	CMPQ CX, $1
	JG   again

	JOIN(DI)
	ADDQ  $32, DI
	TESTQ CX, CX
	JG    again

	VZEROUPPER
	RET

// BOTH adds a limb of 2p before it subtracts, so that no difference is negative.
#define BOTH(at, ofTwoP, sum, difference) \
	VMOVDQU at(SI), difference             \
	VPADDQ  at(DX), difference, sum        \
	VPADDQ  ofTwoP, difference, difference \
	VPSUBQ  at(DX), difference, difference

// KEEP stores a limb of 51 bits, whose mask is in Y15, with the carry in Y10. It leaves the limb's own carry there.
#define KEEP(limb, to) \
	VPAND   Y15, limb, Y11 \
	VPADDQ  Y10, Y11, Y11  \
	VMOVDQU Y11, to        \
	VPSRLQ  $51, limb, Y10

#define KEEP_ALL(to, r0, r1, r2, r3, r4) \
	VPSRLQ   $51, r4, Y10  \
	VPMULUDQ Y14, Y10, Y10 \
	KEEP(r0, 0(to))        \
	KEEP(r1, 64(to))       \
	KEEP(r2, 128(to))      \
	KEEP(r3, 192(to))      \
	KEEP(r4, 256(to))

// func addAndSubtractAVX2(sum, difference, a, b *element)
TEXT ·addAndSubtractAVX2(SB), NOSPLIT, $0-32
	MOVQ         sum+0(FP), DI
	MOVQ         difference+8(FP), BX
	MOVQ         a+16(FP), SI
	MOVQ         b+24(FP), DX
	VPCMPEQQ     Y15, Y15, Y15
	VPSRLQ       $13, Y15, Y15
	VPBROADCASTQ nineteen<>(SB), Y14
	VPADDQ       Y15, Y15, Y13
	MOVQ         $0xfffffffffffda, AX
	VMOVQ        AX, X12
	VPBROADCASTQ X12, Y12
	MOVQ         $2, CX

half:
	BOTH(0, Y12, Y0, Y5)
	BOTH(64, Y13, Y1, Y6)
	BOTH(128, Y13, Y2, Y7)
	BOTH(192, Y13, Y3, Y8)
	BOTH(256, Y13, Y4, Y9)
	KEEP_ALL(DI, Y0, Y1, Y2, Y3, Y4)
	KEEP_ALL(BX, Y5, Y6, Y7, Y8, Y9)
	ADDQ $32, DI
	ADDQ $32, BX
	ADDQ $32, SI
	ADDQ $32, DX
	DECQ CX
	JG   half

	VZEROUPPER
	RET
