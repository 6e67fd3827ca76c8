package goruntime

import (
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hugePage divides the chunks in which the runtime maps its heap.
const hugePage = 2 << 20

var hugePages atomic.Bool

// UseHugePages is for a daemon whose caches fill at the speed of its network. A library leaves its program's heap alone.
func UseHugePages() { hugePages.Store(true) }

// Bulk is make for bytes that a cache will keep. Faulting them in 4 KiB at a time costs more than
// decrypting and checking them does. So after UseHugePages it has the kernel treat the heap around
// them as it treats all memory where transparent_hugepage is "always".
func Bulk(length int) []byte {
	b := make([]byte, length)
	if hugePages.Load() && length > 0 {
		start := uintptr(unsafe.Pointer(&b[0]))
		from, to := start&^(hugePage-1), (start+uintptr(length)+hugePage-1)&^(hugePage-1)
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, from, to-from, unix.MADV_HUGEPAGE) // A kernel may have none.
	}
	return b
}
