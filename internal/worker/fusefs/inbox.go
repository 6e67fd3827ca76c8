package fusefs

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// lingerFor is how long a worker watches for the next request before it sleeps.
	lingerFor = 200 * time.Microsecond
	// loadLifetime is how long one look at the machine's load is good for.
	loadLifetime = 20 * time.Millisecond
	// bellRetry is the pause after a failure to hang the bell.
	bellRetry = 10 * time.Millisecond
)

// inbox is where a mount's workers wait for requests, one at a time.
//
// Waking an idle core takes longer than most answers do, so a worker that has just
// answered lingers, and watches for the next request. On a busy machine no core
// sleeps, and lingering would take the job's own time.
type inbox struct {
	device syscall.RawConn

	mu sync.Mutex // held by the worker whose turn it is
	// bell is a copy of the device that the runtime polls. It is taken down for
	// lingering, or the job would wake the poller's thread with each request.
	bell   *os.File
	ring   syscall.RawConn // of bell
	looked time.Time
	quiet  bool
}

// request is one worker's place for a request.
type request struct {
	bytes [requestSize]byte
	size  uintptr
	errno syscall.Errno // of the last read; EBADF once the device is closed

	// These are made once, since each would be an allocation.
	readFrom func(fd uintptr)
	try      func(uintptr) bool
}

// attach prepares r for reads from device. They are raw system calls, as they don't
// block. Unlike ordinary ones they let the runtime's monitor thread sleep, which
// otherwise takes a fifth of the agent's time.
func (r *request) attach(device syscall.RawConn) {
	r.errno = unix.EAGAIN
	r.readFrom = func(fd uintptr) {
		r.size, _, r.errno = unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&r.bytes)), requestSize)
	}
	r.try = func(uintptr) bool {
		if device.Control(r.readFrom) != nil {
			r.errno = unix.EBADF
		}
		return r.errno != unix.EAGAIN
	}
}

// next reads a request, and returns false once the mount has ended.
func (in *inbox) next(r *request) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if r.errno != 0 || !in.linger(r) {
		in.sleep(r)
	}
	// Any other error is that of one request, which the kernel has failed.
	for r.errno != 0 && r.errno != unix.ENODEV && r.errno != unix.EBADF {
		in.sleep(r)
	}
	if r.errno != 0 {
		in.takeDownBell()
	}
	return r.errno == 0
}

// linger reads for a moment, if cores are to spare, and reports whether anything came.
func (in *inbox) linger(r *request) bool {
	start := time.Now()
	if start.Sub(in.looked) > loadLifetime {
		load, _ := os.ReadFile("/proc/loadavg")
		in.looked, in.quiet = start, quiet(string(load), runtime.GOMAXPROCS(0))
	}
	if !in.quiet {
		return false
	}
	in.takeDownBell()
	for !r.try(0) {
		if time.Since(start) > lingerFor {
			return false
		}
	}
	return true
}

// sleep reads as soon as anything comes. Without a bell, as when the process is out of
// descriptors, it looks at intervals.
func (in *inbox) sleep(r *request) {
	for in.hangBell() != nil || in.ring.Read(r.try) != nil {
		if in.takeDownBell(); r.try(0) {
			return
		}
		time.Sleep(bellRetry)
	}
}

func (in *inbox) hangBell() (err error) {
	if in.bell != nil {
		return nil
	}
	var fd int
	if closed := in.device.Control(func(device uintptr) { fd, err = unix.FcntlInt(device, unix.F_DUPFD_CLOEXEC, 0) }); closed != nil || err != nil {
		return cmp.Or(closed, err)
	}
	in.bell = os.NewFile(uintptr(fd), "bell")
	in.ring, err = in.bell.SyscallConn()
	return err
}

func (in *inbox) takeDownBell() {
	if in.bell != nil {
		in.bell.Close()
		in.bell = nil
	}
}

// quiet reports whether a line of /proc/loadavg leaves three cores in four idle.
func quiet(load string, cores int) bool {
	var average float64
	var running int
	_, err := fmt.Sscanf(load, "%f %f %f %d/", &average, &average, &average, &running)
	return err == nil && running <= cores/4
}
