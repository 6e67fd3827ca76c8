package goruntime

import (
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// spareProcessors leaves one idle beside a bulk job and the collector.
const spareProcessors = 2

var spared, held atomic.Int32

// KeepSpare gives the process more processors than cores. Only an idle one watches the network.
// While bulk work has them all, a request waits up to 10 ms for the runtime at each of its steps, where
// the kernel would give it a core at once. journal/first-seconds.md has the figures.
var KeepSpare = sync.OnceFunc(func() {
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + spareProcessors)
	spared.Store(spareProcessors)
})

// Cores is how many goroutines bulk work may keep busy.
func Cores() int { return runtime.GOMAXPROCS(0) - int(spared.Load()) }

// ReadSoon is Read for a call that is expected to return within a moment. It keeps its processor if
// the process has one to spare. Otherwise each such call wakes another thread, and then waits for one.
func ReadSoon(fd uintptr, p []byte) (int, syscall.Errno) {
	if held.Add(1) > spared.Load() {
		held.Add(-1)
		return Read(fd, p)
	}
	n, _, errno := syscall.Syscall(syscall.SYS_READ, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)))
	held.Add(-1)
	return int(n), errno
}
