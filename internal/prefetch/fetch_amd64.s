#include "go_asm.h"
#include "textflag.h"

// func fetch(from unsafe.Pointer, size uintptr)
TEXT ·fetch(SB), NOSPLIT, $0-16
	MOVQ    from+0(FP), AX
	MOVQ    size+8(FP), CX
	TESTQ   CX, CX
	JZ      done
	MOVQ    $const_mostBytes, DX
	CMPQ    CX, DX
	CMOVQHI DX, CX
	ADDQ    AX, CX
	ANDQ    $-const_lineBytes, AX

line:
	PREFETCHT0 (AX)
	ADDQ       $const_lineBytes, AX
	CMPQ       AX, CX
	JB         line

done:
	RET
