package job

import (
	"reflect"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Package os/signal never reports SIGPROF, which the runtime keeps for profiles, or the GNU C
// library's SIGRTMIN, which it leaves fatal. So those two get handlers that the kernel calls directly.
// Such a handler runs outside of any goroutine: it may not grow its stack, or call the runtime.

const sigRTMIN = unix.Signal(34)

// reservedTarget is the process to which they are passed on.
var reservedTarget uintptr

//go:nosplit
//go:norace
func passOnPROF() {
	_, _, _ = syscall.RawSyscall(unix.SYS_KILL, reservedTarget, uintptr(unix.SIGPROF), 0)
}

//go:nosplit
//go:norace
func passOnRTMIN() { _, _, _ = syscall.RawSyscall(unix.SYS_KILL, reservedTarget, uintptr(sigRTMIN), 0) }

// action is the kernel's struct sigaction, which starts with the handler.
type action [8]uintptr

const ignore = 1 // SIG_IGN

func sigaction(s unix.Signal, set *action) (old action) {
	const maskBytes = 8
	// It fails only for a bad signal or address.
	_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(s), uintptr(unsafe.Pointer(set)), uintptr(unsafe.Pointer(&old)), maskBytes, 0, 0)
	return old
}

// relayReserved passes those signals on to a child, until stop is called.
func relayReserved(pid int) (stop func()) {
	reservedTarget = uintptr(pid)
	before := map[unix.Signal]action{}
	for s, handler := range map[unix.Signal]func(){unix.SIGPROF: passOnPROF, sigRTMIN: passOnRTMIN} {
		if sigaction(s, nil)[0] != ignore {
			ours := sigaction(unix.SIGURG, nil) // for the runtime's flags, which give it a stack of its own
			ours[0] = reflect.ValueOf(handler).Pointer()
			before[s] = sigaction(s, &ours)
		}
	}
	return func() {
		for s, old := range before {
			sigaction(s, &old)
		}
	}
}
