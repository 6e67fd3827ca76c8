package fusefs

import (
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	lingerTime = 200 * time.Microsecond
	// streamReads is how many reads must follow one another in a file before a worker lingers.
	streamReads = 64
	// missReads is how many of them a wait in vain takes away, so a slow reader wastes little.
	missReads = 8
	// loadInterval is how often a lingering worker looks for spare cores.
	loadInterval = 10 * time.Millisecond
)

// lingerer keeps a worker awake between the requests of one fast stream. The kernel reads only
// usualRead ahead, so a worker that sleeps takes turns with its reader, where one that polls
// runs beside it. journal/cold-streams.md has the figures.
type lingerer struct {
	node, end uint64 // of the latest read
	reads     int
	spare     bool // the machine has cores to spare
	looked    time.Time
}

func (l *lingerer) note(in *fuse.ReadIn) {
	if in.Opcode != opRead || in.Size != usualRead || in.NodeId != l.node || in.Offset != l.end {
		l.reads = 0
	}
	l.node, l.end, l.reads = in.NodeId, in.Offset+uint64(in.Size), min(l.reads+1, 2*streamReads)
}

// linger returns when the device has a request, or isn't worth polling any longer.
func (l *lingerer) linger(device uintptr) {
	if l.reads < streamReads {
		return
	}
	start := time.Now()
	if start.Sub(l.looked) > loadInterval {
		load, _ := os.ReadFile("/proc/loadavg") // Without it no core is spare.
		l.spare, l.looked = spareCores(string(load), runtime.NumCPU()), start
	}
	for l.spare && !readable(device) {
		if time.Since(start) > lingerTime {
			l.reads -= missReads
			return
		}
	}
}

// readable is also true after an error, which the read will report. It doesn't wait, and so
// needn't tell the runtime of its system call.
func readable(device uintptr) bool {
	poll, timeout := unix.PollFd{Fd: int32(device), Events: unix.POLLIN}, unix.Timespec{}
	n, _, _ := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&poll)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return n != 0
}

// spareCores reports whether /proc/loadavg shows a quarter of the cores without a thread to run.
func spareCores(load string, cores int) bool {
	before, _, _ := strings.Cut(load, "/")
	running, err := strconv.Atoi(before[strings.LastIndexByte(before, ' ')+1:])
	return err == nil && running <= cores*3/4
}
