package fusefs

import (
	"maps"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/monitor"
)

// A splice holds its pipe's lock while it waits for a page. A killed reader of the pipe needs that
// lock to leave its read, and again to close the pipe. So the agent interrupts that splice, as a signal would.

// maxInterrupts bounds those in a row, for a splice that is tried again and takes the lock first.
const maxInterrupts = 20

type pipeID struct {
	dev, ino uint64
	named    bool
}

// pipeAt returns the pipe that a link in /proc leads to, or zero.
func pipeAt(link string) pipeID {
	stat, _ := cachedStat(unix.AT_FDCWD, link)
	if stat.Mode&unix.S_IFMT != unix.S_IFIFO {
		return pipeID{}
	}
	path, _ := os.Readlink(link) // It may have been closed since.
	return pipeID{unix.Mkdev(stat.Dev_major, stat.Dev_minor), stat.Ino, filepath.IsAbs(path)}
}

func (t thread) killedAtPipe() bool {
	return t.killedIn("pipe_read", "pipe_release", "pipe_lock", "fifo_open")
}

// splicedPipe returns the one that the thread is splicing into, or zero.
func (t thread) splicedPipe() pipeID {
	switch call := (position{place: t.readStart("syscall")}).systemCall(); call.number {
	case unix.SYS_SPLICE:
		return pipeAt(t.link(call.args[2]))
	case unix.SYS_SENDFILE:
		return pipeAt(t.link(call.args[0]))
	}
	return pipeID{}
}

// pipesWithReaders returns those that some process has open for reading.
func pipesWithReaders() map[pipeID]bool {
	pipes := map[pipeID]bool{}
	for _, process := range threadsIn("/proc") {
		links := process.links("fd")
		if threads := process.siblings(); links == nil && len(threads) > 1 { // Its first thread has ended.
			links = slices.Max(slices.DeleteFunc(threads, func(t thread) bool { return t == process })).links("fd")
		}
		for _, link := range links {
			if info, err := os.Lstat(link); err == nil && info.Mode()&unix.S_IRUSR != 0 {
				pipes[pipeAt(link)] = true
			}
		}
	}
	return pipes
}

// freePipes interrupts the splices into the pipes that any of those threads was reading when it was
// killed. One that is closing its pipe no longer shows which that is, but then nobody else reads it.
// One that is opening a named pipe may be at any of those.
func (f *FS) freePipes(suspects []thread) {
	killed, opening := map[thread]pipeID{}, false
	for _, t := range suspects {
		if t.killedAtPipe() {
			killed[t] = pipeID{}
			if fd, _, reads := t.settle().systemCall().source(); reads {
				killed[t] = pipeAt(t.link(fd))
			}
			opening = opening || t.killedIn("fifo_open")
		}
	}
	if len(killed) == 0 {
		return
	}
	splicers := map[thread]pipeID{}
	for _, c := range f.waiting.of(opRead) {
		if pipe := thread(c.in.Pid).splicedPipe(); pipe != (pipeID{}) {
			splicers[thread(c.in.Pid)] = pipe
		}
	}
	if len(splicers) > 0 {
		read, awaited := pipesWithReaders(), slices.Collect(maps.Values(killed))
		maps.DeleteFunc(splicers, func(_ thread, pipe pipeID) bool {
			return read[pipe] && !slices.Contains(awaited, pipe) && (!opening || !pipe.named)
		})
	}
	for round := 0; round < maxInterrupts && len(splicers) > 0 && len(killed) > 0; round++ {
		for _, c := range f.waiting.of(opRead) {
			if pipe, found := splicers[thread(c.in.Pid)]; found && thread(c.in.Pid).splicedPipe() == pipe {
				c.cancel(errShed)
			}
		}
		monitor.Sleep(f.live, unlockInterval)
		maps.DeleteFunc(killed, func(t thread, _ pipeID) bool { return !t.killedAtPipe() })
	}
}
