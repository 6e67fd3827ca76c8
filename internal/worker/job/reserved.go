package job

import (
	"bufio"
	"os"
	"reflect"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Package os/signal never reports SIGPROF, which the runtime keeps for profiles, or the GNU C
// library's SIGRTMIN, which it leaves fatal. It unblocks both on every thread, so signalfd won't do.
// Those two get handlers that the kernel calls directly, and that write their number to a pipe.
// Such a handler runs outside of any goroutine: it may not grow its stack, or call the runtime.

const sigRTMIN = unix.Signal(34)

var (
	reservedPipe            uintptr
	numberPROF, numberRTMIN = byte(unix.SIGPROF), byte(sigRTMIN)
)

//go:nosplit
//go:norace
//go:nocheckptr
func notePROF() {
	_, _, _ = syscall.RawSyscall(unix.SYS_WRITE, reservedPipe, uintptr(unsafe.Pointer(&numberPROF)), 1)
}

//go:nosplit
//go:norace
//go:nocheckptr
func noteRTMIN() {
	_, _, _ = syscall.RawSyscall(unix.SYS_WRITE, reservedPipe, uintptr(unsafe.Pointer(&numberRTMIN)), 1)
}

// action is the kernel's struct sigaction, which starts with the handler.
type action [8]uintptr

const ignore = 1 // SIG_IGN

func sigaction(s unix.Signal, set *action) (old action) {
	const maskBytes = 8
	// It fails only for a bad signal or address.
	_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(s), uintptr(unsafe.Pointer(set)), uintptr(unsafe.Pointer(&old)), maskBytes, 0, 0)
	return old
}

// catchReserved has those signals written to a pipe, which must stay open.
func catchReserved(pipe uintptr) {
	reservedPipe = pipe
	for s, handler := range map[unix.Signal]func(){unix.SIGPROF: notePROF, sigRTMIN: noteRTMIN} {
		if sigaction(s, nil)[0] != ignore {
			ours := sigaction(unix.SIGURG, nil) // for the runtime's flags, which give it a stack of its own
			ours[0] = reflect.ValueOf(handler).Pointer()
			sigaction(s, &ours)
		}
	}
}

// notifyReserved is signal.Notify for those, for the rest of the process's life.
func notifyReserved() (<-chan os.Signal, error) {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC|unix.O_NONBLOCK); err != nil {
		return nil, os.NewSyscallError("pipe", err)
	}
	catchReserved(uintptr(ends[1]))
	signals, numbers := make(chan os.Signal), bufio.NewReader(os.NewFile(uintptr(ends[0]), "pipe"))
	go func() {
		for s, err := numbers.ReadByte(); err == nil; s, err = numbers.ReadByte() {
			signals <- unix.Signal(s)
		}
	}()
	return signals, nil
}
