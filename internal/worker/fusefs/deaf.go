package fusefs

import (
	"os"
	"slices"
	"strconv"
	"time"

	"farsnap/internal/base/monitor"
)

// A reader sleeps on a page that another request has locked, so the agent hears of none of its
// signals. Linux wakes it for SIGKILL, and for another fatal signal only if that is its first. After
// one that it catches, such as Ctrl-C, it is deaf.
//
// So while reads stall, the agent watches for a deaf thread in their files. It fails the read-ahead
// there, after which the thread asks for itself, and dies of its own signal. If another's request
// still holds the page, that can't be failed, and the agent sends SIGKILL.

// watchForDeaf returns when no read waits.
func (f *FS) watchForDeaf() {
	var before []thread
	shed := func(c waiter) { c.cancel(errShed) }
	for monitor.Sleep(f.live, lockedTime) {
		reads := f.waiting.reads()
		if reads == nil {
			return
		}
		reads = slices.DeleteFunc(reads, func(c waiter) bool { return time.Since(c.since) < lockedTime })
		var deaf []thread
		if len(reads) > 0 {
			suspects := threadsThatMayBeDying()
			f.freePipes(suspects)
			deaf = slices.DeleteFunc(suspects, func(t thread) bool { return !t.wake(reads, shed, slices.Contains(before, t)) })
		}
		before = deaf
	}
}

// wake reports whether the thread is deaf, in the file of one of those reads.
func (t thread) wake(reads []waiter, shed func(waiter), kill bool) (deaf bool) {
	if !t.waitsForPage() {
		return false
	}
	status, _ := t.read("status")
	id, err := strconv.Atoi(field(status, "Tgid"))
	if err != nil {
		return false
	}
	process, _ := os.FindProcess(id) // It holds on to this very one, and can't fail on Linux.
	defer func() { _ = process.Release() }()
	if !t.dying() {
		return false
	}
	open, mapped := t.openFiles(), t.mappedFiles()
	for _, c := range reads {
		if c.mayBeReadAhead() && (hasNode(open, c.in.NodeId) || mapped == nil || hasNode(mapped, c.in.NodeId)) {
			if deaf = true; c.in.Pid != 0 && thread(c.in.Pid).outsideFUSE() { // See shed.
				shed(c)
			}
		}
	}
	if deaf && kill {
		_ = process.Kill()
	}
	return deaf
}
