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
