#include "textflag.h"

DATA bigEndian<>+0(SB)/8, $0x0405060700010203
DATA bigEndian<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL bigEndian<>(SB), RODATA|NOPTR, $16

// X1 and X2 are the halves of the state. X3 to X6 are the last sixteen words of the schedule, four in each.
#define FOUR_ROUNDS(place, words) \
	MOVOU       (16*(place))(AX), X0 \
	PADDD       words, X0            \
	SHA256RNDS2 X0, X1, X2           \
	PSHUFD      $0x0e, X0, X0        \
	SHA256RNDS2 X0, X2, X1

#define READ(place, words) \
	MOVOU  (16*(place))(SI), words \
	PSHUFB X8, words               \
	FOUR_ROUNDS(place, words)

// SCHEDULE works out the next four words over the oldest.
#define SCHEDULE(place, oldest, second, third, newest) \
	SHA256MSG1 second, oldest \
	MOVO       newest, X7     \
	PALIGNR    $4, third, X7  \
	PADDD      X7, oldest     \
	SHA256MSG2 newest, oldest \
	FOUR_ROUNDS(place, oldest)

#define SIXTEEN_ROUNDS(place) \
	SCHEDULE(place, X3, X4, X5, X6)   \
	SCHEDULE(place+1, X4, X5, X6, X3) \
	SCHEDULE(place+2, X5, X6, X3, X4) \
	SCHEDULE(place+3, X6, X3, X4, X5)

// func compressWith(constants *[64]uint32, s *state, blocks []byte)
TEXT ·compressWith(SB), NOSPLIT, $0-40
	MOVQ  constants+0(FP), AX
	MOVQ  s+8(FP), DI
	MOVQ  blocks_base+16(FP), SI
	MOVQ  blocks_len+24(FP), CX
	MOVOU bigEndian<>(SB), X8
	MOVOU (DI), X1
	MOVOU 16(DI), X2

block:
	MOVO X1, X9
	MOVO X2, X10
	READ(0, X3)
	READ(1, X4)
	READ(2, X5)
	READ(3, X6)
	SIXTEEN_ROUNDS(4)
	SIXTEEN_ROUNDS(8)
	SIXTEEN_ROUNDS(12)
	PADDD X9, X1
	PADDD X10, X2
	ADDQ  $64, SI
	SUBQ  $64, CX
	JG    block

	MOVOU X1, (DI)
	MOVOU X2, 16(DI)
	RET
