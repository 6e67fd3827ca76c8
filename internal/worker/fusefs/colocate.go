package fusefs

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// minRun is how many requests must come in one yieldInterval for colocation to pay.
	minRun = 16
	// watchInterval is how often the watchdog looks at a colocated worker.
	watchInterval = 2 * time.Millisecond
	// busyBackOff is how long a machine that was seen to be busy counts as such.
	busyBackOff = 50 * time.Millisecond
)

// colocation puts a worker on the core of a thread that asks for one thing at a time.
//
// On an idle machine the kernel gives each of the two a core of its own. Both cores then
// sleep in turn, and waking one takes longer than most answers do. But the kernel does wake
// a thread on a core that runs only SCHED_IDLE threads. So the worker is bound to the reader's
// core with that policy, and the two take turns there. Unlike spinning, that costs no CPU.
//
// Anything else that runs on the core starves the worker, and so the mount. All changes
// to the worker's thread are therefore made by a watchdog, which needs nothing of the worker,
// and undoes them as soon as the requests pause or the machine gets busy.
//
// Only the worker may call the methods, and it must call end before it returns.
type colocation struct {
	server     *server
	run        int           // since the last review: the requests that a thread waited for, less the others
	stop, done chan struct{} // the watchdog's, or nil
}

// count notes a request. A read from within a file is likely to be read-ahead, which is
// better answered on another core while the reader goes on.
func (c *colocation) count(withinFile bool) {
	if withinFile {
		c.run--
	} else {
		c.run++
	}
}

var expColocate = os.Getenv("X_APART") == ""

// review begins or ends the colocation, by the requests since the last review.
func (c *colocation) review() {
	pays := c.run >= minRun && expColocate
	c.run = 0
	select {
	case <-c.done:
		c.end()
	default:
	}
	if !pays {
		c.end()
	} else if c.stop == nil && c.server.fs.quiet() && mayLeaveIdlePolicy() {
		runtime.LockOSThread()
		c.stop, c.done = make(chan struct{}), make(chan struct{})
		go c.server.watch(unix.Gettid(), c.stop, c.done)
	}
}

func (c *colocation) end() {
	if c.stop != nil {
		close(c.stop)
		<-c.done
		c.stop, c.done = nil, nil
		runtime.UnlockOSThread()
	}
}

// watch keeps a worker's thread on the core of the latest request's.
func (s *server) watch(worker int, stop <-chan struct{}, done chan<- struct{}) {
	defer close(done)
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(worker, &allowed) != nil || setPolicy(worker, unix.SCHED_IDLE) != nil {
		return
	}
	defer func() {
		_ = setPolicy(worker, unix.SCHED_NORMAL)
		_ = unix.SchedSetaffinity(worker, &allowed)
	}()
	ticker := time.NewTicker(watchInterval)
	defer ticker.Stop()
	for bound := -1; ; {
		core, known := thread(s.lastThread.Load()).core()
		if !known || !allowed.IsSet(core) {
			return
		} else if core != bound {
			var only unix.CPUSet
			only.Set(core)
			_, bound = unix.SchedSetaffinity(worker, &only), core
		}
		requests := s.fs.requests.Load()
		select {
		case <-stop:
			return
		case <-ticker.C:
		}
		if s.fs.requests.Load() == requests || !s.fs.quiet() {
			return
		}
	}
}

// setPolicy leaves the thread's nice value as it is, which sched_setattr(2) wouldn't.
func setPolicy(thread int, policy uintptr) error {
	var priority int32
	if _, _, errno := unix.RawSyscall(unix.SYS_SCHED_SETSCHEDULER, uintptr(thread), policy, uintptr(unsafe.Pointer(&priority))); errno != 0 {
		return errno
	}
	return nil
}

// mayLeaveIdlePolicy tries that on a thread that then ends. It takes CAP_SYS_NICE, which a
// container may lack. An agent that was given another policy keeps it.
var mayLeaveIdlePolicy = sync.OnceValue(func() bool {
	may := make(chan bool)
	go func() {
		runtime.LockOSThread()
		attr, err := unix.SchedGetAttr(0, 0)
		may <- err == nil && attr.Policy == unix.SCHED_NORMAL && setPolicy(0, unix.SCHED_IDLE) == nil && setPolicy(0, unix.SCHED_NORMAL) == nil
	}()
	return <-may
})

// machineLoad tells whether the machine has cores to spare.
type machineLoad struct{ busyUntil atomic.Pointer[time.Time] }

var loadFile = sync.OnceValues(func() (int, error) { return unix.Open("/proc/loadavg", unix.O_CLOEXEC, 0) })

func (l *machineLoad) quiet() bool {
	if until := l.busyUntil.Load(); until != nil && time.Now().Before(*until) {
		return false
	}
	var line [128]byte
	fd, _ := loadFile()
	n, err := unix.Pread(fd, line[:], 0)
	if err == nil && quiet(string(line[:n]), runtime.GOMAXPROCS(0)) {
		return true
	}
	l.busyUntil.Store(new(time.Now().Add(busyBackOff)))
	return false
}

// quiet reports whether a line of /proc/loadavg leaves about half of the cores idle. The
// reader, the worker and the watchdog may all count as running.
func quiet(load string, cores int) bool {
	var average float64
	var running int
	_, err := fmt.Sscanf(load, "%f %f %f %d/", &average, &average, &average, &running)
	return err == nil && cores > 2 && running <= cores/2+1
}
