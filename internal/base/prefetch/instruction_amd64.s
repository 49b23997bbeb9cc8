#include "textflag.h"

// func loadRange(address, sizeBytes uintptr)
TEXT ·loadRange(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ sizeBytes+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

next:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         next
	RET

// func loadRanges(ranges *uintptr, count int)
TEXT ·loadRanges(SB), NOSPLIT, $0-16
	MOVQ ranges+0(FP), SI
	MOVQ count+8(FP), CX
	SHLQ $4, CX
	ADDQ SI, CX
	MOVQ SI, DI

nextFirstLine:
	MOVQ       (DI), AX
	PREFETCHT0 (AX)
	ADDQ       $16, DI
	CMPQ       DI, CX
	JB         nextFirstLine

nextRange:
	MOVQ       (SI), AX
	MOVQ       8(SI), BX
	PREFETCHT0 -1(AX)(BX*1)
	JMP        testRest

nextLine:
	ADDQ       $64, AX
	PREFETCHT0 (AX)

testRest:
	SUBQ $64, BX
	JG   nextLine
	ADDQ $16, SI
	CMPQ SI, CX
	JB   nextRange
	RET
