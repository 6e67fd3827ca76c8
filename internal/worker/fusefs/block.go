package fusefs

import (
	"syscall"
	"unsafe"
)

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

//go:nosplit
//go:norace
func receive(device uintptr, b *buffers) (int, syscall.Errno) {
	entersyscallblock()
	n, _, errno := syscall.RawSyscall6(syscall.SYS_READ, device, uintptr(unsafe.Pointer(&b.request)), requestSize, 0, 0, 0)
	exitsyscall()
	return int(n), errno
}
