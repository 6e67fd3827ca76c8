package fusefs

import (
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// queued is SI_QUEUE. Runtimes such as Go's take a signal with that code for a fault of the instruction that it interrupts.
const queued = -1

// end ends the thread's process, with SIGBUS if that is enough. It returns the signal.
func (t thread) end() unix.Signal {
	if t.send(unix.SIGBUS); t.dying() {
		return unix.SIGBUS
	}
	t.send(unix.SIGKILL)
	return unix.SIGKILL
}

// fault ends the thread's page fault as the kernel would: a handler runs, and without one the process ends.
func (t thread) fault() unix.Signal {
	sleepers.forget(t)
	if !t.catches(unix.SIGBUS) {
		return t.end()
	}
	t.send(unix.SIGBUS)
	return unix.SIGBUS
}

func (t thread) catches(s unix.Signal) bool {
	status, _ := t.read("status")
	return signalSet(status, "SigCgt")&^signalSet(status, "SigBlk")&(1<<(s-1)) != 0
}

// send does nothing if the thread has ended.
func (t thread) send(s unix.Signal) {
	status, _ := t.read("status")
	if process, err := strconv.Atoi(field(status, "Tgid")); err == nil {
		info := unix.Siginfo{Signo: int32(s), Code: queued}
		_, _, _ = unix.Syscall6(unix.SYS_RT_TGSIGQUEUEINFO, uintptr(process), uintptr(t), uintptr(s), uintptr(unsafe.Pointer(&info)), 0, 0)
	}
}
