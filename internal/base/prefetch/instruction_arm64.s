#include "textflag.h"

// func loadRange(address, sizeBytes uintptr)
TEXT ·loadRange(SB), NOSPLIT, $0-16
	MOVD address+0(FP), R0
	MOVD sizeBytes+8(FP), R1
	ADD  R0, R1
	AND  $-64, R0

next:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  next
	RET

// func loadRanges(ranges *uintptr, count int)
TEXT ·loadRanges(SB), NOSPLIT, $0-16
	MOVD ranges+0(FP), R2
	MOVD count+8(FP), R3

nextRange:
	LDP.P 16(R2), (R0, R1)
	ADD   R0, R1
	AND   $-64, R0

nextLine:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  nextLine
	SUBS $1, R3
	BNE  nextRange
	RET
