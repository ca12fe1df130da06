//go:build !purego

// AVX2 versions of the kernels in rans.go. Y0 to Y3 hold the 32 states.

#include "go_asm.h"
#include "textflag.h"
#include "broadcast_amd64.h"

#define LOAD_STATES(address) \
	VMOVDQU (address), Y0   \
	VMOVDQU 32(address), Y1 \
	VMOVDQU 64(address), Y2 \
	VMOVDQU 96(address), Y3

#define STORE_STATES(address) \
	VMOVDQU Y0, (address)   \
	VMOVDQU Y1, 32(address) \
	VMOVDQU Y2, 64(address) \
	VMOVDQU Y3, 96(address)

// GATHER_RANGES loads the token ranges at the indices in Y8 from the table at R8.
#define GATHER_RANGES(ranges) \
	VPCMPEQD   Y9, Y9, Y9             \
	VPXOR      ranges, ranges, ranges \
	VPGATHERDD Y9, (R8)(Y8*4), ranges

// SPLIT_RANGES leaves the complements in Y8 and the starts in ranges.
#define SPLIT_RANGES(ranges) \
	VPSRLD $20, ranges, Y8     \
	VPSLLD $12, ranges, ranges \
	VPSRLD $20, ranges, ranges

#define GATHER_BY_SYMBOL(offset, ranges) \
	VPMOVZXWD offset(SI), Y8 \
	GATHER_RANGES(ranges)

// ENCODE_LANES divides in float32. The quotient is below 2^20, so the rounded result is the integer
// quotient or one more, and a negative remainder tells which.
#define ENCODE_LANES(states, ranges) \
	SPLIT_RANGES(ranges)                                       \
	VPSUBD       Y8, Y14, Y9                                   \ // frequency
	VPSRLD       $(31-const_precisionBits), states, Y10        \
	VPCMPGTD     Y10, Y9, Y10                                  \ // lanes that write no word
	VMOVMSKPS    Y10, AX                                       \
	XORL         $0xff, AX                                     \
	POPCNTL      AX, BX                                        \
	SHLL         $4, AX                                        \
	VPAND        Y13, states, Y11                              \
	VEXTRACTI128 $1, Y11, X15                                  \
	VPACKUSDW    X15, X11, X11                                 \
	VPSHUFB      (R9)(AX*1), X11, X11                          \
	VMOVDQU      X11, -16(DI)                                  \
	ADDL         BX, BX                                        \
	SUBQ         BX, DI                                        \
	VPANDN       Y12, Y10, Y10                                 \
	VPSRLVD      Y10, states, states                           \
	VCVTDQ2PS    states, Y10                                   \
	VCVTDQ2PS    Y9, Y11                                       \
	VDIVPS       Y11, Y10, Y10                                 \
	VCVTPS2DQ    Y10, Y10                                      \
	VPMULLD      Y10, Y9, Y9                                   \
	VPSUBD       Y9, states, Y9                                \ // remainder
	VPSRAD       $31, Y9, Y9                                   \
	VPADDD       Y9, Y10, Y10                                  \ // quotient
	VPMULLD      Y10, Y8, Y8                                   \
	VPADDD       ranges, states, states                        \
	VPADDD       Y8, states, states

// func encodeTokensAVX2(output []byte, symbols []uint16, states *laneStates, table *symbolTable) (offset int)
TEXT ·encodeTokensAVX2(SB), NOSPLIT, $0-72
	MOVQ output_base+0(FP), DI
	ADDQ output_len+8(FP), DI
	MOVQ symbols_base+24(FP), CX
	MOVQ symbols_len+32(FP), SI
	LEAQ (CX)(SI*2), SI
	MOVQ states+48(FP), DX
	MOVQ table+56(FP), R8
	LEAQ ·wordCompressions(SB), R9
	BROADCAST_DWORD($const_slotCount, Y14)
	BROADCAST_DWORD($0xffff, Y13)
	BROADCAST_DWORD($16, Y12)
	LOAD_STATES(DX)
	JMP  test

loop:
	SUBQ $(2*const_laneCount), SI
	GATHER_BY_SYMBOL(48, Y7)
	GATHER_BY_SYMBOL(32, Y6)
	GATHER_BY_SYMBOL(16, Y5)
	GATHER_BY_SYMBOL(0, Y4)
	ENCODE_LANES(Y3, Y7)
	ENCODE_LANES(Y2, Y6)
	ENCODE_LANES(Y1, Y5)
	ENCODE_LANES(Y0, Y4)

test:
	CMPQ SI, CX
	JA   loop
	STORE_STATES(DX)
	SUBQ output_base+0(FP), DI
	MOVQ DI, offset+64(FP)
	VZEROUPPER
	RET

#define GATHER_BY_SLOT(offset, states, ranges) \
	VPMOVZXWD offset(DI), Y8               \
	VPSRLD    $8, Y8, Y8                   \
	VPSLLD    $const_precisionBits, Y8, Y8 \
	VPAND     Y14, states, Y9              \
	VPOR      Y9, Y8, Y8                   \
	GATHER_RANGES(ranges)

// STORE_TOKENS writes the low bytes of two vectors of ranges into 16 symbols.
#define STORE_TOKENS(offset, first, second) \
	VPAND     Y11, first, Y8       \
	VPAND     Y11, second, Y9      \
	VPACKUSDW Y9, Y8, Y8           \
	VPERMQ    $0xd8, Y8, Y8        \
	VPAND     offset(DI), Y10, Y9  \
	VPOR      Y9, Y8, Y8           \
	VMOVDQU   Y8, offset(DI)

#define DECODE_LANES(states, ranges) \
	SPLIT_RANGES(ranges)                               \
	VPSRLD         $const_precisionBits, states, Y9    \
	VPMULLD        Y9, Y8, Y8                          \
	VPSUBD         ranges, states, states              \
	VPSUBD         Y8, states, states                  \
	VPCMPGTD       states, Y13, Y8                     \ // lanes that read a word
	VMOVMSKPS      Y8, AX                              \
	POPCNTL        AX, BX                              \
	SHLL           $5, AX                              \
	VBROADCASTI128 (SI), Y9                            \
	VPSHUFB        (R9)(AX*1), Y9, Y9                  \
	LEAQ           (SI)(BX*2), SI                      \
	VPAND          Y12, Y8, Y8                         \
	VPSLLVD        Y8, states, states                  \
	VPOR           Y9, states, states

// func decodeTokensAVX2(symbols []uint16, input []byte, states *laneStates, table *slotTable) (offset int)
TEXT ·decodeTokensAVX2(SB), NOSPLIT, $0-72
	MOVQ symbols_base+0(FP), DI
	MOVQ symbols_len+8(FP), CX
	LEAQ (DI)(CX*2), CX
	MOVQ input_base+24(FP), SI
	MOVQ input_len+32(FP), R10
	LEAQ -const_wordPaddingSize(SI)(R10*1), R10
	MOVQ states+48(FP), DX
	MOVQ table+56(FP), R8
	LEAQ ·wordExpansions(SB), R9
	BROADCAST_DWORD($(const_slotCount-1), Y14)
	BROADCAST_DWORD($const_minimumState, Y13)
	BROADCAST_DWORD($16, Y12)
	BROADCAST_DWORD($0xff, Y11)
	BROADCAST_WORD($0xff00, Y10)
	LOAD_STATES(DX)

loop:
	CMPQ SI, R10
	JA   done
	GATHER_BY_SLOT(0, Y0, Y4)
	GATHER_BY_SLOT(16, Y1, Y5)
	GATHER_BY_SLOT(32, Y2, Y6)
	GATHER_BY_SLOT(48, Y3, Y7)
	STORE_TOKENS(0, Y4, Y5)
	STORE_TOKENS(32, Y6, Y7)
	DECODE_LANES(Y0, Y4)
	DECODE_LANES(Y1, Y5)
	DECODE_LANES(Y2, Y6)
	DECODE_LANES(Y3, Y7)
	ADDQ $(2*const_laneCount), DI
	CMPQ DI, CX
	JB   loop

done:
	STORE_STATES(DX)
	SUBQ input_base+24(FP), SI
	MOVQ SI, offset+64(FP)
	VZEROUPPER
	RET
