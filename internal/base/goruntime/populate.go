package goruntime

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Populate gets the pages of a new buffer in one call, where writing it would take a fault for each. It changes no byte.
func Populate(buffer []byte) {
	start := int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % uintptr(os.Getpagesize()))
	if start < len(buffer) {
		_ = unix.Madvise(buffer[start:], unix.MADV_POPULATE_WRITE) // Before Linux 5.14 the faults remain.
	}
}
