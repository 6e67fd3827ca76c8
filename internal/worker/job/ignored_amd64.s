#include "textflag.h"

#define SYS_rt_sigaction 13
#define SIG_IGN 1

// entryPoint fills in ignoredAtEntry, and then starts the runtime with the stack as the kernel made it.
TEXT ·entryPoint(SB), NOSPLIT|NOFRAME, $0-0
	MOVQ $64, DI
	XORQ SI, SI
	LEAQ ·actionAtEntry(SB), DX
	MOVQ $8, R10 // the size of a mask

next:
	MOVQ $SYS_rt_sigaction, AX
	SYSCALL
	SHLQ $1, ·ignoredAtEntry(SB)
	CMPQ (DX), $SIG_IGN
	JNE  other
	ORQ  $1, ·ignoredAtEntry(SB)

other:
	DECQ DI
	JNZ  next
	JMP  _rt0_amd64_linux(SB)
