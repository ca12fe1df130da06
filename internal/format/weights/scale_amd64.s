//go:build !purego

#include "textflag.h"

// func addScaledAVX2(destination, source []float32, sums []int32, factor float32)
TEXT ·addScaledAVX2(SB), NOSPLIT, $0-76
	MOVQ         destination_base+0(FP), DI
	MOVQ         source_base+24(FP), SI
	MOVQ         sums_base+48(FP), DX
	MOVQ         sums_len+56(FP), CX
	VBROADCASTSS factor+72(FP), Y1
	XORL         AX, AX
	JMP          test

loop:
	// The calls cover consecutive ranges, so this fetches the next call's values too.
	PREFETCHT1 8192(SI)(AX*4)
	VCVTDQ2PS  (DX)(AX*4), Y0
	VMULPS     Y1, Y0, Y0
	VADDPS     (SI)(AX*4), Y0, Y0
	VMOVUPS    Y0, (DI)(AX*4)
	ADDQ       $8, AX

test:
	CMPQ AX, CX
	JB   loop
	VZEROUPPER
	RET
