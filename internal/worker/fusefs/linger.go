package fusefs

import (
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// lingerFor is how long a worker watches for the next request before it sleeps.
	lingerFor = 200 * time.Microsecond
	// loadLifetime is how long one look at the machine's load is good for.
	loadLifetime = 20 * time.Millisecond
)

var expLinger = os.Getenv("X_LINGER")

// linger watches for the next request for a moment, if cores are to spare.
func (s *server) linger(device uintptr) {
	if expLinger == "" || !s.load.quiet() {
		return
	}
	poll := unix.PollFd{Fd: int32(device), Events: unix.POLLIN}
	for start := time.Now(); time.Since(start) < lingerFor; {
		var now unix.Timespec
		if n, _, _ := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&poll)), 1, uintptr(unsafe.Pointer(&now)), 0, 0, 0); n != 0 {
			return
		}
		if expLinger == "yield" {
			_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		}
	}
}

type load struct {
	looked atomic.Int64
	idle   atomic.Bool
}

// quiet reports whether three cores in four are idle.
func (l *load) quiet() bool {
	if now := time.Now().UnixNano(); now-l.looked.Load() > int64(loadLifetime) {
		l.looked.Store(now)
		line, _ := os.ReadFile("/proc/loadavg")
		var average float64
		var running int
		_, err := fmt.Sscanf(string(line), "%f %f %f %d/", &average, &average, &average, &running)
		l.idle.Store(err == nil && running <= runtime.GOMAXPROCS(0)/4)
	}
	return l.idle.Load()
}
