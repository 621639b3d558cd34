#include "textflag.h"

// EXPAND works out the next round key of AES-256 over the one before last, and stores it. The word picks the part of the last that goes into it.
#define EXPAND(constant, word, last, older, round) \
	AESKEYGENASSIST constant, last, X2 \
	PSHUFD          word, X2, X2       \
	MOVO            older, X3          \
	PSLLDQ          $4, X3             \
	PXOR            X3, older          \
	MOVO            older, X3          \
	PSLLDQ          $8, X3             \
	PXOR            X3, older          \
	PXOR            X2, older          \
	MOVUPS          older, (16*(round))(SP)

#define EXPAND_TWO(constant, round) \
	EXPAND(constant, $0xff, X1, X0, round) \
	EXPAND($0, $0xaa, X0, X1, round+1)

// EACH does something to eight blocks, whose rounds then overlap.
#define EACH(do) \
	do(X0, 0) \
	do(X1, 1) \
	do(X2, 2) \
	do(X3, 3) \
	do(X4, 4) \
	do(X5, 5) \
	do(X6, 6) \
	do(X7, 7)

// X8 is a round key, X9 the counter, and X10 its step. All 128 counts fit in the last byte.
#define BEGIN(block, place) \
	MOVO  X9, block \
	PXOR  X8, block \
	PADDB X10, X9

#define ROUND(block, place) AESENC X8, block

#define FINISH(block, place) \
	AESENCLAST X8, block             \
	PMULLW     X11, block            \
	MOVUPS     (16*(place))(DI), X12 \
	PADDW      X12, block            \
	MOVUPS     block, (16*(place))(DI)

// func addWithAESNI(sum *Sum, member *[32]byte, times int)
TEXT ·addWithAESNI(SB), NOSPLIT, $240-24
	MOVQ   sum+0(FP), DI
	MOVQ   member+8(FP), SI
	MOVUPS (SI), X0
	MOVUPS 16(SI), X1
	MOVUPS X0, (SP)
	MOVUPS X1, 16(SP)
	EXPAND_TWO($0x01, 2)
	EXPAND_TWO($0x02, 4)
	EXPAND_TWO($0x04, 6)
	EXPAND_TWO($0x08, 8)
	EXPAND_TWO($0x10, 10)
	EXPAND_TWO($0x20, 12)
	EXPAND($0x40, $0xff, X1, X0, 14)

	PXOR    X9, X9
	MOVQ    $1, AX
	MOVQ    AX, X10
	PSLLDQ  $15, X10
	MOVQ    times+16(FP), AX
	MOVQ    AX, X11
	PSHUFLW $0, X11, X11
	PSHUFD  $0, X11, X11
	MOVQ    $16, CX

eight:
	MOVUPS (SP), X8
	EACH(BEGIN)
	MOVQ   $16, AX

round:
	MOVUPS (SP)(AX*1), X8
	EACH(ROUND)
	ADDQ   $16, AX
	CMPQ   AX, $224
	JL     round

	MOVUPS 224(SP), X8
	EACH(FINISH)
	ADDQ   $128, DI
	DECQ   CX
	JG     eight
	RET
