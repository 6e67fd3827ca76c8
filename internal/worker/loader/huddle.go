package loader

import (
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/goruntime"
)

const (
	reviewInterval = 100 * time.Millisecond
	// huddleShare is the part of a core below which a loader keeps to one. With its answers it then needs two thirds of that.
	huddleShare = 0.4
)

// huddle keeps a loader's threads on one core while they don't need more, and the agent answers them there. Each lookup
// wakes two threads, and waking one on another core costs more than the answer. The core is chosen anew at each review, as
// the one that the kernel has just given to the caller, so the machine stays in balance. journal/wake-ups.md has the figures.
type huddle struct {
	core atomic.Int32 // or goruntime.Anywhere

	mu       sync.Mutex
	reviewed time.Time
	used     time.Duration // by the loader, until then
}

// Core returns the one that the loader's threads share, or goruntime.Anywhere.
func (l *Loader) Core() int { return int(l.huddle.core.Load()) }

// review comes before each batch. A front sets the pace of its whole crowd, and so keeps all cores.
func (l *Loader) review(now time.Time) {
	h := &l.huddle
	if l.listener != nil || !h.mu.TryLock() {
		return
	}
	defer h.mu.Unlock()
	elapsed := now.Sub(h.reviewed)
	if elapsed < reviewInterval {
		return
	}
	used, known := cpuTime(l.cmd.Process.Pid)
	if known && !h.reviewed.IsZero() && (used-h.used).Seconds() < huddleShare*elapsed.Seconds() {
		l.moveTo(currentCore())
	} else {
		l.moveTo(goruntime.Anywhere)
	}
	h.reviewed, h.used = now, used
}

// cpuTime reads the clock that clock_getcpuclockid(3) names.
func cpuTime(pid int) (used time.Duration, known bool) {
	const scheduled = 2 // CPUCLOCK_SCHED
	var clock unix.Timespec
	err := unix.ClockGettime(^int32(pid)<<3|scheduled, &clock)
	return time.Duration(clock.Nano()), err == nil
}

func currentCore() int {
	core := int32(goruntime.Anywhere) // It stays so if the call fails.
	_, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&core)), 0, 0)
	return int(core)
}

func (l *Loader) moveTo(core int) {
	var cores unix.CPUSet
	if core == l.Core() {
		return
	} else if core != goruntime.Anywhere {
		cores.Set(core)
	} else if unix.SchedGetaffinity(0, &cores) != nil {
		return
	}
	l.huddle.core.Store(int32(core))
	for _, thread := range l.threads {
		if l.Owns(thread) {
			_ = unix.SchedSetaffinity(int(thread), &cores) // It only saves time.
		}
	}
}
