package goruntime

import (
	"math"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

const futexWait, futexWake = 0, 1

// Wait sleeps while a word has that value, until Wake or the limit, or for no reason. The word may be in
// memory that is shared with another process. It treats its processor as Read does.
//
//go:nosplit
//go:norace
func Wait(word *atomic.Uint32, value uint32, limit time.Duration) {
	timeout := syscall.NsecToTimespec(int64(limit))
	entersyscallblock()
	_, _, _ = syscall.RawSyscall6(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWait, uintptr(value), uintptr(unsafe.Pointer(&timeout)), 0, 0)
	exitsyscall()
}

// Wake ends every Wait on a word.
func Wake(word *atomic.Uint32) {
	_, _, _ = syscall.RawSyscall(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWake, math.MaxInt32)
}
