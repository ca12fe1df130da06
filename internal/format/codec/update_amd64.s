//go:build !purego

#include "go_asm.h"
#include "textflag.h"

#define OUTPUT DI
#define TABLES SI
#define INPUT R8
#define BIT_COUNT R9
#define GAP_STATE R10
#define MAGNITUDE_STATE R11
#define HISTORY R12
#define END_INDEX R13
#define BASES R14
#define WINDOW R15

// DECODE_VALUE is decodingState.decodeValue for the state at address. It consumes the bits from
// WINDOW, and leaves the value in CX and the class in BX.
#define DECODE_VALUE(address, state) \
	MOVBLZX decodingState_bitCount(address), CX      \
	MOVBLZX decodingState_stateBitCount(address), DX \
	MOVWLZX decodingState_classAndBase(address), BX  \
	ADDQ    CX, BIT_COUNT                            \
	BZHIQ   DX, WINDOW, state                        \
	ADDL    BX, state                                \
	ANDL    $(const_stateCount-1), state             \
	SHRL    $const_stateBits, BX                     \
	BZHIQ   CX, WINDOW, AX                           \
	SHRXQ   CX, WINDOW, WINDOW                       \
	SHRXQ   DX, AX, CX                               \
	ADDL    (BASES)(BX*4), CX

// func decodeEntriesBMI2(entries []localEntry, tables *[updateContextCount]decodingTables, input []byte) (result segmentResult)
// See decodeEntriesPortable.
TEXT ·decodeEntriesBMI2(SB), NOSPLIT, $16-88
	MOVQ entries_base+0(FP), OUTPUT
	MOVQ entries_len+8(FP), AX
	LEAQ (OUTPUT)(AX*8), AX
	MOVQ AX, outputEnd-8(SP)
	MOVQ tables+24(FP), TABLES
	MOVQ input_base+32(FP), INPUT
	MOVQ input_len+40(FP), AX
	SUBQ $8, AX
	MOVQ AX, lastOffset-16(SP)
	LEAQ ·classBases(SB), BASES

	MOVL  (INPUT), GAP_STATE
	MOVL  GAP_STATE, MAGNITUDE_STATE
	SHRL  $const_stateBits, MAGNITUDE_STATE
	ANDL  $(const_stateCount-1), GAP_STATE
	ANDL  $(const_stateCount-1), MAGNITUDE_STATE
	MOVQ  $(2*const_stateBits), BIT_COUNT
	MOVL  $const_initialHistory, HISTORY
	XORL  END_INDEX, END_INDEX
	VPXOR X0, X0, X0 // magnitudeUnion

entry:
	MOVQ  BIT_COUNT, AX
	SHRQ  $3, AX
	CMPQ  AX, lastOffset-16(SP)
	JA    overrun
	MOVL  BIT_COUNT, CX
	ANDL  $7, CX
	SHRXQ CX, (INPUT)(AX*1), WINDOW
	MOVL  WINDOW, localEntry_level(OUTPUT) // Keeps the sign bit until the magnitude is known.
	SHRQ  $1, WINDOW
	INCQ  BIT_COUNT

	// AX = &tables[selectUpdateContext(history)]; the states become addresses.
	MOVL    HISTORY, AX
	SHRL    $3, AX
	MOVL    $(const_updateContextCount-1), CX
	CMPL    AX, CX
	CMOVLHI CX, AX
	SHLL    $(const_stateBits+3), AX
	ADDQ    TABLES, AX
	LEAQ    decodingTables_gaps(AX)(GAP_STATE*4), GAP_STATE
	LEAQ    decodingTables_magnitudes(AX)(MAGNITUDE_STATE*4), MAGNITUDE_STATE

	MOVL HISTORY, AX
	SHRL $2, AX
	SUBL AX, HISTORY
	DECODE_VALUE(GAP_STATE, GAP_STATE)
	ADDL BX, HISTORY
	ADDQ CX, END_INDEX
	MOVL END_INDEX, localEntry_index(OUTPUT)
	INCQ END_INDEX

	DECODE_VALUE(MAGNITUDE_STATE, MAGNITUDE_STATE)
	INCL    CX
	VMOVD   CX, X1
	VPOR    X1, X0, X0
	MOVL    CX, AX
	NEGL    AX
	TESTL   $1, localEntry_level(OUTPUT)
	CMOVLNE AX, CX
	MOVL    CX, localEntry_level(OUTPUT)

	ADDQ $localEntry__size, OUTPUT
	CMPQ OUTPUT, outputEnd-8(SP)
	JB   entry
	ORQ  MAGNITUDE_STATE, GAP_STATE

done:
	MOVQ  BIT_COUNT, result_bitCount+56(FP)
	MOVQ  END_INDEX, result_endIndex+64(FP)
	VMOVQ X0, result_magnitudeUnion+72(FP)
	MOVQ  GAP_STATE, result_states+80(FP)
	RET

overrun:
	MOVQ  input_len+40(FP), BIT_COUNT
	SHLQ  $3, BIT_COUNT
	XORL  END_INDEX, END_INDEX
	XORL  GAP_STATE, GAP_STATE
	VPXOR X0, X0, X0
	JMP   done
