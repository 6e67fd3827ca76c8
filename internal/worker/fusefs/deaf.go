package fusefs

import (
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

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
			deaf = slices.DeleteFunc(threadsThatMayBeDying(), func(t thread) bool { return !f.wake(t, reads, shed, slices.Contains(before, t)) })
		}
		before = deaf
	}
}

// wake reports whether the thread is deaf, in the file of one of those reads.
func (f *FS) wake(t thread, reads []waiter, shed func(waiter), kill bool) (deaf bool) {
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
	files := t.files()
	for _, c := range reads {
		if c.mayBeReadAhead() && files[f.ino(c.in.NodeId).Shown()] {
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

// files returns the inode numbers of what the thread's process has open or mapped.
func (t thread) files() map[uint64]bool {
	inos := map[uint64]bool{}
	for _, link := range append(t.links("fd"), t.links("map_files")...) {
		if ino, err := cachedIno(unix.AT_FDCWD, link); err == nil {
			inos[ino] = true
		}
	}
	return inos
}
