//go:build !purego

// AVX2 versions of the kernels in matrix_rows.go. AX is the column and CX the column count.

#include "go_asm.h"
#include "textflag.h"
#include "broadcast_amd64.h"

#define NEXT_COLUMNS(count, loop) \
	ADDQ $count, AX \
	CMPQ AX, CX     \
	JB   loop

// SPLIT_PREDICTION is splitPrediction for 16 predictions; Y14 holds the rounding constant.
#define SPLIT_PREDICTION(predictions, sign, halves) \
	VMOVDQU (predictions)(AX*2), sign \
	VPABSW  sign, halves              \
	VPSRAW  $15, sign, sign           \
	VPADDW  Y14, halves, halves       \
	VPSRLW  $(const_coefficientBits-1), halves, halves

#define PREDICTION_ROUNDING $(1<<(const_coefficientBits-2))

// SUM_DWORDS moves the sum of the eight lanes of Y0 to result.
#define SUM_DWORDS(result) \
	VEXTRACTI128 $1, Y0, X1 \
	VPADDD       X1, X0, X0 \
	VPHADDD      X0, X0, X0 \
	VPHADDD      X0, X0, X0 \
	VMOVD        X0, result

// func narrowRowAVX2(values []int16, sums []int32)
TEXT ·narrowRowAVX2(SB), NOSPLIT, $0-48
	MOVQ values_base+0(FP), DI
	MOVQ sums_base+24(FP), SI
	MOVQ sums_len+32(FP), CX
	XORL AX, AX

loop:
	VMOVDQU   (SI)(AX*4), Y0
	VPACKSSDW 32(SI)(AX*4), Y0, Y0
	VPERMQ    $0xd8, Y0, Y0
	VMOVDQU   Y0, (DI)(AX*2)
	NEXT_COLUMNS(16, loop)
	VZEROUPPER
	RET

// func multiplyRowsAVX2(left, right []int16) (product int32)
TEXT ·multiplyRowsAVX2(SB), NOSPLIT, $0-52
	MOVQ  left_base+0(FP), DI
	MOVQ  left_len+8(FP), CX
	MOVQ  right_base+24(FP), SI
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1
	XORL  AX, AX

loop:
	VMOVDQU  (SI)(AX*2), Y2
	VMOVDQU  32(SI)(AX*2), Y3
	VPMADDWD (DI)(AX*2), Y2, Y2
	VPMADDWD 32(DI)(AX*2), Y3, Y3
	VPADDD   Y2, Y0, Y0
	VPADDD   Y3, Y1, Y1
	NEXT_COLUMNS(32, loop)
	VPADDD   Y1, Y0, Y0
	SUM_DWORDS(AX)
	MOVL     AX, product+48(FP)
	VZEROUPPER
	RET

// func predictRowAVX2(predictions, values []int16, stride int, coefficients []int16)
TEXT ·predictRowAVX2(SB), NOSPLIT, $0-80
	MOVQ predictions_base+0(FP), DI
	MOVQ predictions_len+8(FP), CX
	MOVQ values_base+24(FP), SI
	MOVQ stride+48(FP), R8
	MOVQ coefficients_base+56(FP), R9
	MOVQ coefficients_len+64(FP), R10
	XORL AX, AX

columns:
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1
	LEAQ  (SI)(AX*2), DX
	XORL  BX, BX
	JMP   test

row:
	VPBROADCASTW (R9)(BX*2), Y2
	VPMULLW      (DX), Y2, Y3
	VPMULLW      32(DX), Y2, Y2
	VPADDW       Y3, Y0, Y0
	VPADDW       Y2, Y1, Y1
	LEAQ         (DX)(R8*2), DX
	INCQ         BX

test:
	CMPQ    BX, R10
	JB      row
	VMOVDQU Y0, (DI)(AX*2)
	VMOVDQU Y1, 32(DI)(AX*2)
	NEXT_COLUMNS(32, columns)
	VZEROUPPER
	RET

// func tokenizeRowAVX2(symbols []uint16, values, predictions []int16)
TEXT ·tokenizeRowAVX2(SB), NOSPLIT, $0-72
	MOVQ symbols_base+0(FP), DI
	MOVQ values_base+24(FP), SI
	MOVQ predictions_base+48(FP), DX
	MOVQ predictions_len+56(FP), CX
	BROADCAST_WORD(PREDICTION_ROUNDING, Y14)
	BROADCAST_WORD($const_escapeToken, Y13)
	XORL AX, AX

loop:
	SPLIT_PREDICTION(DX, Y0, Y1)
	VPSRLW  $1, Y1, Y1
	VPXOR   (SI)(AX*2), Y0, Y2
	VPSUBW  Y0, Y2, Y2
	VPSUBW  Y1, Y2, Y2
	VPSRAW  $15, Y2, Y3
	VPADDW  Y2, Y2, Y2
	VPXOR   Y3, Y2, Y2
	VPMINUW Y13, Y2, Y2
	VMOVDQU Y2, (DI)(AX*2)
	NEXT_COLUMNS(16, loop)
	VZEROUPPER
	RET

// func reconstructRowAVX2(sums []int32, values []int16, symbols []uint16, predictions []int16)
TEXT ·reconstructRowAVX2(SB), NOSPLIT, $0-96
	MOVQ sums_base+0(FP), DI
	MOVQ values_base+24(FP), R8
	MOVQ symbols_base+48(FP), SI
	MOVQ predictions_base+72(FP), DX
	MOVQ predictions_len+80(FP), CX
	BROADCAST_WORD(PREDICTION_ROUNDING, Y14)
	BROADCAST_WORD($(const_tokenCount-1), Y13)
	XORL AX, AX

loop:
	SPLIT_PREDICTION(DX, Y0, Y1)
	VPSRLW       $1, Y1, Y1
	VPAND        (SI)(AX*2), Y13, Y2
	VPSLLW       $15, Y2, Y3
	VPSRAW       $15, Y3, Y3
	VPSRLW       $1, Y2, Y2
	VPXOR        Y3, Y2, Y2
	VPADDW       Y1, Y2, Y2
	VPXOR        Y0, Y2, Y2
	VPSUBW       Y0, Y2, Y2
	VMOVDQU      Y2, (R8)(AX*2)
	VEXTRACTI128 $1, Y2, X3
	VPMOVSXWD    X2, Y2
	VPMOVSXWD    X3, Y3
	VMOVDQU      Y2, (DI)(AX*4)
	VMOVDQU      Y3, 32(DI)(AX*4)
	NEXT_COLUMNS(16, loop)
	VZEROUPPER
	RET

// func selectContextsAVX2(symbols []uint16, predictions []int16, activities []uint16, scaleOffset int16)
TEXT ·selectContextsAVX2(SB), NOSPLIT, $0-74
	MOVQ    symbols_base+0(FP), DI
	MOVQ    predictions_base+24(FP), DX
	MOVQ    predictions_len+32(FP), CX
	MOVQ    activities_base+48(FP), SI
	MOVWLSX scaleOffset+72(FP), BX
	SUBL    $(127<<2), BX
	BROADCAST_WORD(BX, Y12)
	BROADCAST_WORD(PREDICTION_ROUNDING, Y14)
	BROADCAST_WORD($(const_tokenCount-1), Y13)
	BROADCAST_WORD($(const_scaleCount-1), Y11)
	BROADCAST_WORD($1, Y10)
	BROADCAST_WORD($6, Y9)
	VPXOR   Y8, Y8, Y8
	XORL    AX, AX

loop:
	SPLIT_PREDICTION(DX, Y0, Y1)
	VPAND      Y10, Y1, Y0
	VPOR       Y9, Y0, Y0
	VPMINUW    Y0, Y1, Y1 // prediction class
	VMOVDQU    (SI)(AX*2), Y2
	VPUNPCKHWD Y8, Y2, Y3
	VPUNPCKLWD Y8, Y2, Y2
	VCVTDQ2PS  Y2, Y2
	VCVTDQ2PS  Y3, Y3
	VPSRLD     $21, Y2, Y2
	VPSRLD     $21, Y3, Y3
	VPACKSSDW  Y3, Y2, Y2
	VPADDW     Y12, Y2, Y2
	VPSRAW     $1, Y2, Y2
	VPMAXSW    Y8, Y2, Y2
	VPMINSW    Y11, Y2, Y2 // scale
	VPSLLW     $const_predictionClassBits, Y2, Y2
	VPOR       Y1, Y2, Y2
	VPSLLW     $8, Y2, Y2
	VPAND      (DI)(AX*2), Y13, Y3
	VPOR       Y3, Y2, Y2
	VMOVDQU    Y2, (DI)(AX*2)
	NEXT_COLUMNS(16, loop)
	VZEROUPPER
	RET

// func addMagnitudesAVX2(activities, symbols []uint16) (total, escapeCount uint32)
TEXT ·addMagnitudesAVX2(SB), NOSPLIT, $0-56
	MOVQ  activities_base+0(FP), DI
	MOVQ  symbols_base+24(FP), SI
	MOVQ  symbols_len+32(FP), CX
	BROADCAST_WORD($(const_tokenCount-1), Y13)
	BROADCAST_WORD($1, Y12)
	VPXOR Y0, Y0, Y0 // total
	VPXOR Y4, Y4, Y4 // escapeCount
	XORL  AX, AX

loop:
	VPAND    (SI)(AX*2), Y13, Y1
	VPADDW   Y12, Y1, Y1
	VPSRLW   $8, Y1, Y2
	VPSRLW   $1, Y1, Y1
	VPSLLW   $const_activityBits, Y1, Y3
	VPADDUSW (DI)(AX*2), Y3, Y3
	VMOVDQU  Y3, (DI)(AX*2)
	VPMADDWD Y12, Y1, Y1
	VPMADDWD Y12, Y2, Y2
	VPADDD   Y1, Y0, Y0
	VPADDD   Y2, Y4, Y4
	NEXT_COLUMNS(16, loop)
	SUM_DWORDS(AX)
	MOVL     AX, total+48(FP)
	VMOVDQA  Y4, Y0
	SUM_DWORDS(AX)
	MOVL     AX, escapeCount+52(FP)
	VZEROUPPER
	RET

// TRANSPOSE_HALF reads four columns at offset of the eight source rows at SI (rows 0 to 3) and R13
// (rows 4 to 7), and writes four destination rows at DI, which it advances by four rows.
#define TRANSPOSE_HALF(offset) \
	VMOVDQU     offset(SI), X0                \
	VMOVDQU     offset(SI)(R9*1), X1          \
	VMOVDQU     offset(SI)(R9*2), X2          \
	VMOVDQU     offset(SI)(R11*1), X3         \
	VINSERTI128 $1, offset(R13), Y0, Y0        \
	VINSERTI128 $1, offset(R13)(R9*1), Y1, Y1  \
	VINSERTI128 $1, offset(R13)(R9*2), Y2, Y2  \
	VINSERTI128 $1, offset(R13)(R11*1), Y3, Y3 \
	VPUNPCKLDQ  Y1, Y0, Y4                    \
	VPUNPCKHDQ  Y1, Y0, Y5                    \
	VPUNPCKLDQ  Y3, Y2, Y6                    \
	VPUNPCKHDQ  Y3, Y2, Y7                    \
	VPUNPCKLQDQ Y6, Y4, Y0                    \
	VPUNPCKHQDQ Y6, Y4, Y1                    \
	VPUNPCKLQDQ Y7, Y5, Y2                    \
	VPUNPCKHQDQ Y7, Y5, Y3                    \
	VMOVDQU     Y0, (DI)                      \
	VMOVDQU     Y1, (DI)(R8*1)                \
	VMOVDQU     Y2, (DI)(R8*2)                \
	VMOVDQU     Y3, (DI)(R10*1)               \
	LEAQ        (DI)(R8*4), DI

// func transposeTilesAVX2(destination []int32, destinationStride int, source []int32, sourceStride, rowCount, columnCount int)
TEXT ·transposeTilesAVX2(SB), NOSPLIT, $0-80
	MOVQ destination_base+0(FP), BX
	MOVQ destinationStride+24(FP), R8
	MOVQ source_base+32(FP), DX
	MOVQ sourceStride+56(FP), R9
	MOVQ rowCount+64(FP), R12
	MOVQ columnCount+72(FP), CX
	SHLQ $2, R8
	SHLQ $2, R9
	LEAQ (R8)(R8*2), R10
	LEAQ (R9)(R9*2), R11

rows:
	MOVQ BX, DI
	XORL AX, AX

tile:
	LEAQ (DX)(AX*4), SI
	LEAQ (SI)(R9*4), R13
	TRANSPOSE_HALF(0)
	TRANSPOSE_HALF(16)
	NEXT_COLUMNS(const_tileSize, tile)
	ADDQ $(4*const_tileSize), BX
	LEAQ (DX)(R9*8), DX
	SUBQ $const_tileSize, R12
	JA   rows
	VZEROUPPER
	RET
