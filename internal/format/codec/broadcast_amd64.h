// BROADCAST_WORD and BROADCAST_DWORD fill vector with value. They overwrite AX and X15.
#define BROADCAST_WORD(value, vector) \
	MOVL         value, AX \
	VMOVD        AX, X15   \
	VPBROADCASTW X15, vector

#define BROADCAST_DWORD(value, vector) \
	MOVL         value, AX \
	VMOVD        AX, X15   \
	VPBROADCASTD X15, vector
