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

// func loadLines(addresses []uintptr)
TEXT ·loadLines(SB), NOSPLIT, $0-24
	MOVQ addresses_base+0(FP), AX
	MOVQ addresses_len+8(FP), BX

next:
	DECQ       BX
	JS         done
	MOVQ       (AX), CX
	PREFETCHT0 (CX)
	ADDQ       $8, AX
	JMP        next

done:
	RET
