//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// SUM_QWORDS moves the sum of the four lanes of a vector, whose lower half is half, to AX.
#define SUM_QWORDS(vector, half) \
	VEXTRACTI128 $1, vector, X7 \
	VPADDQ       X7, half, X7   \
	VPSHUFD      $0x4e, X7, X8  \
	VPADDQ       X8, X7, X7     \
	VMOVQ        X7, AX

// func measureSumsAVX2(sums []int32) (dotProduct, low, high uint64)
// A product mod 2^64 is low*low + (low*high + high*low)<<32 for the 32-bit halves of its factors.
TEXT ·measureSumsAVX2(SB), NOSPLIT, $0-48
	MOVQ  sums_base+0(FP), SI
	LEAQ  ·offsetHashes(SB), DX
	VPXOR Y0, Y0, Y0 // products of the low halves
	VPXOR Y1, Y1, Y1 // cross products, in 32-bit lanes
	VPXOR Y2, Y2, Y2 // squares mod 2^64
	VPXOR Y3, Y3, Y3 // high halves of the squares
	XORL  AX, AX

loop:
	VPMOVSXDQ (SI)(AX*4), Y4
	VMOVDQU   (DX)(AX*8), Y5
	VPMULUDQ  Y4, Y5, Y6
	VPADDQ    Y6, Y0, Y0
	VPSHUFD   $0xb1, Y5, Y5
	VPMULLD   Y4, Y5, Y5
	VPADDD    Y5, Y1, Y1
	VPMULDQ   Y4, Y4, Y4
	VPADDQ    Y4, Y2, Y2
	VPSRLQ    $32, Y4, Y4
	VPADDQ    Y4, Y3, Y3
	ADDQ      $4, AX
	CMPQ      AX, $const_StripeLength
	JB        loop

	VPSRLQ $32, Y1, Y4
	VPADDD Y4, Y1, Y1
	VPSLLQ $32, Y1, Y1
	VPADDQ Y1, Y0, Y0
	VPSLLQ $32, Y3, Y4
	VPSUBQ Y4, Y2, Y2
	SUM_QWORDS(Y0, X0)
	MOVQ   AX, dotProduct+24(FP)
	SUM_QWORDS(Y2, X2)
	MOVQ   AX, low+32(FP)
	SUM_QWORDS(Y3, X3)
	MOVQ   AX, high+40(FP)
	VZEROUPPER
	RET
