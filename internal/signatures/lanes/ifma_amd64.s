#include "textflag.h"

// Each register holds one limb of eight elements. See field.go.

#define LOAD(from, r0, r1, r2, r3, r4) \
	VMOVDQU64 0(from), r0   \
	VMOVDQU64 64(from), r1  \
	VMOVDQU64 128(from), r2 \
	VMOVDQU64 192(from), r3 \
	VMOVDQU64 256(from), r4

#define CLEAR(r0, r1, r2) \
	VPXORQ r0, r0, r0 \
	VPXORQ r1, r1, r1 \
	VPXORQ r2, r2, r2

// CONSTANTS puts the mask of a limb in Z30, and 19 in Z31.
#define CONSTANTS \
	MOVQ         $0x7ffffffffffff, AX \
	VPBROADCASTQ AX, Z30              \
	MOVQ         $19, AX              \
	VPBROADCASTQ AX, Z31

// CARRY takes limbs of up to 64 bits, and leaves each under 2^51 + 2^18. What passes 2^255 comes back 19 times. It overwrites Z5 to Z9.
#define CARRY(r0, r1, r2, r3, r4) \
	VPSRLQ      $51, r0, Z5 \
	VPSRLQ      $51, r1, Z6 \
	VPSRLQ      $51, r2, Z7 \
	VPSRLQ      $51, r3, Z8 \
	VPSRLQ      $51, r4, Z9 \
	VPANDQ      Z30, r0, r0 \
	VPANDQ      Z30, r1, r1 \
	VPANDQ      Z30, r2, r2 \
	VPANDQ      Z30, r3, r3 \
	VPANDQ      Z30, r4, r4 \
	VPMADD52LUQ Z31, Z9, r0 \
	VPADDQ      Z5, r1, r1  \
	VPADDQ      Z6, r2, r2  \
	VPADDQ      Z7, r3, r3  \
	VPADDQ      Z8, r4, r4

#define STORE(to, r0, r1, r2, r3, r4) \
	VMOVDQU64 r0, 0(to)   \
	VMOVDQU64 r1, 64(to)  \
	VMOVDQU64 r2, 128(to) \
	VMOVDQU64 r3, 192(to) \
	VMOVDQU64 r4, 256(to)

// A product of limbs comes in two halves of 52 bits. The low halves of columns 0 to 8 are summed in Z10 to Z18. A high
// half belongs to the next column, where it counts twice, since a column has 51 bits. Those of columns 1 to 9 are in Z20 to Z28.
#define CLEAR_COLUMNS \
	CLEAR(Z10, Z11, Z12) \
	CLEAR(Z13, Z14, Z15) \
	CLEAR(Z16, Z17, Z18) \
	CLEAR(Z20, Z21, Z22) \
	CLEAR(Z23, Z24, Z25) \
	CLEAR(Z26, Z27, Z28)

#define PRODUCT(a, b, low, high) \
	VPMADD52LUQ a, b, low \
	VPMADD52HUQ a, b, high

#define ADD_TWICE(from, to) \
	VPADDQ from, from, from \
	VPADDQ from, to, to

// FOLD adds 19 times a column to the one that is five below it.
#define FOLD(from, to) \
	VPSLLQ $4, from, Z5 \
	VPADDQ from, to, to \
	ADD_TWICE(from, to) \
	VPADDQ Z5, to, to

// REDUCE leaves the product in Z10 to Z14. No column passes 15 * 2^52, so none passes 2^61 once it is folded.
#define REDUCE \
	ADD_TWICE(Z20, Z11) \
	ADD_TWICE(Z21, Z12) \
	ADD_TWICE(Z22, Z13) \
	ADD_TWICE(Z23, Z14) \
	ADD_TWICE(Z24, Z15) \
	ADD_TWICE(Z25, Z16) \
	ADD_TWICE(Z26, Z17) \
	ADD_TWICE(Z27, Z18) \
	VPADDQ Z28, Z28, Z28 \
	FOLD(Z15, Z10)      \
	FOLD(Z16, Z11)      \
	FOLD(Z17, Z12)      \
	FOLD(Z18, Z13)      \
	FOLD(Z28, Z14)      \
	CARRY(Z10, Z11, Z12, Z13, Z14)

// ROW adds the products of one limb with Z5 to Z9.
#define ROW(a, l0, l1, l2, l3, l4, h0, h1, h2, h3, h4) \
	PRODUCT(a, Z5, l0, h0) \
	PRODUCT(a, Z6, l1, h1) \
	PRODUCT(a, Z7, l2, h2) \
	PRODUCT(a, Z8, l3, h3) \
	PRODUCT(a, Z9, l4, h4)

// func multiplyIFMA(product, a, b *element)
TEXT ·multiplyIFMA(SB), NOSPLIT, $0-24
	MOVQ product+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	CONSTANTS
	LOAD(SI, Z0, Z1, Z2, Z3, Z4)
	LOAD(DX, Z5, Z6, Z7, Z8, Z9)
	CLEAR_COLUMNS
	ROW(Z0, Z10, Z11, Z12, Z13, Z14, Z20, Z21, Z22, Z23, Z24)
	ROW(Z1, Z11, Z12, Z13, Z14, Z15, Z21, Z22, Z23, Z24, Z25)
	ROW(Z2, Z12, Z13, Z14, Z15, Z16, Z22, Z23, Z24, Z25, Z26)
	ROW(Z3, Z13, Z14, Z15, Z16, Z17, Z23, Z24, Z25, Z26, Z27)
	ROW(Z4, Z14, Z15, Z16, Z17, Z18, Z24, Z25, Z26, Z27, Z28)
	REDUCE
	STORE(DI, Z10, Z11, Z12, Z13, Z14)
	VZEROUPPER
	RET

#define DOUBLE(low, high) \
	VPADDQ low, low, low \
	VPADDQ high, high, high

// func squareIFMA(power, a *element, times int)
TEXT ·squareIFMA(SB), NOSPLIT, $0-24
	MOVQ power+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ times+16(FP), CX
	CONSTANTS
	LOAD(SI, Z10, Z11, Z12, Z13, Z14)

again:
	VMOVDQA64 Z10, Z0
	VMOVDQA64 Z11, Z1
	VMOVDQA64 Z12, Z2
	VMOVDQA64 Z13, Z3
	VMOVDQA64 Z14, Z4
	CLEAR_COLUMNS

	// The product of two different limbs occurs twice.
	PRODUCT(Z0, Z1, Z11, Z21)
	PRODUCT(Z0, Z2, Z12, Z22)
	PRODUCT(Z0, Z3, Z13, Z23)
	PRODUCT(Z0, Z4, Z14, Z24)
	PRODUCT(Z1, Z2, Z13, Z23)
	PRODUCT(Z1, Z3, Z14, Z24)
	PRODUCT(Z1, Z4, Z15, Z25)
	PRODUCT(Z2, Z3, Z15, Z25)
	PRODUCT(Z2, Z4, Z16, Z26)
	PRODUCT(Z3, Z4, Z17, Z27)
	DOUBLE(Z11, Z21)
	DOUBLE(Z12, Z22)
	DOUBLE(Z13, Z23)
	DOUBLE(Z14, Z24)
	DOUBLE(Z15, Z25)
	DOUBLE(Z16, Z26)
	DOUBLE(Z17, Z27)
	PRODUCT(Z0, Z0, Z10, Z20)
	PRODUCT(Z1, Z1, Z12, Z22)
	PRODUCT(Z2, Z2, Z14, Z24)
	PRODUCT(Z3, Z3, Z16, Z26)
	PRODUCT(Z4, Z4, Z18, Z28)
	REDUCE
	DECQ CX
	JG   again

	STORE(DI, Z10, Z11, Z12, Z13, Z14)
	VZEROUPPER
	RET

// BOTH adds a limb of 2p before it subtracts, so that no difference is negative.
#define BOTH(a, b, ofTwoP, sum, difference) \
	VPADDQ a, b, sum             \
	VPADDQ a, ofTwoP, difference \
	VPSUBQ b, difference, difference

// func addAndSubtractIFMA(sum, difference, a, b *element)
TEXT ·addAndSubtractIFMA(SB), NOSPLIT, $0-32
	MOVQ sum+0(FP), DI
	MOVQ difference+8(FP), BX
	MOVQ a+16(FP), SI
	MOVQ b+24(FP), DX
	CONSTANTS
	LOAD(SI, Z0, Z1, Z2, Z3, Z4)
	LOAD(DX, Z5, Z6, Z7, Z8, Z9)
	MOVQ         $0xfffffffffffda, AX
	VPBROADCASTQ AX, Z28
	VPADDQ       Z30, Z30, Z29
	BOTH(Z0, Z5, Z28, Z10, Z20)
	BOTH(Z1, Z6, Z29, Z11, Z21)
	BOTH(Z2, Z7, Z29, Z12, Z22)
	BOTH(Z3, Z8, Z29, Z13, Z23)
	BOTH(Z4, Z9, Z29, Z14, Z24)
	CARRY(Z10, Z11, Z12, Z13, Z14)
	CARRY(Z20, Z21, Z22, Z23, Z24)
	STORE(DI, Z10, Z11, Z12, Z13, Z14)
	STORE(BX, Z20, Z21, Z22, Z23, Z24)
	VZEROUPPER
	RET
