//go:build !race

package wire

import (
	"syscall"
	"unsafe"
)

// readSocket and writeSocket never block, so they don't tell the runtime of their system calls.
// Told of one, it wakes its monitor thread, which hands the caller's processor to another thread
// if the call takes over 20 µs, as one with a block in it does.
func readSocket(fd int, p []byte) (int, error) { return transfer(syscall.SYS_READ, fd, p) }

func writeSocket(fd int, p []byte) (int, error) { return transfer(syscall.SYS_WRITE, fd, p) }

func transfer(call uintptr, fd int, p []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return -1, errno
	}
	return int(n), nil
}
