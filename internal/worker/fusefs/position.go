package fusefs

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// running is the place of a thread that has a core, or waits for one.
	running   = "running\n"
	lookPause = 200 * time.Microsecond
	// sleepTime is how long readerOn gives a thread to go to sleep.
	sleepTime = 100 * time.Millisecond
)

// A reader is a process and the place in it that waits: the stack pointer, the
// instruction and any system call. A thread's id won't do, since goroutines take turns
// on a thread and move between threads.
type reader struct{ process, place string }

// readerOn returns the reader that waits on a thread. If the kernel won't show the place, the thread stands for it.
func readerOn(t thread) reader {
	place, err := t.read("syscall")
	// A request can get here before its thread has gone to sleep.
	for began := time.Now(); place == running && time.Since(began) < sleepTime; {
		time.Sleep(lookPause)
		place, err = t.read("syscall")
	}
	status, statusErr := t.read("status")
	if err != nil || statusErr != nil {
		return reader{place: fmt.Sprint("thread ", t)}
	}
	return reader{process: field(status, "Tgid"), place: place}
}

// unseen reports whether the kernel wouldn't show where the reader waits.
func (r reader) unseen() bool { return r.process == "" }

// position is what /proc shows of one sleep of a thread. A part that the kernel won't show is empty.
type position struct{ place, stack, switches string }

// settle returns where the thread next sleeps. It is zero if the thread has ended, or keeps a core busy.
func (t thread) settle() position {
	for first, pause := t.ticks(), lookPause; ; pause = min(2*pause, sleepTime) {
		p := position{switches: t.switches(), place: t.readStart("syscall")}
		p.stack, _ = t.read("stack")
		if p.switches != "" && p.place != running && t.switches() == p.switches {
			return p
		} else if now := t.ticks(); now < 0 || now-first >= busyTicks {
			return position{}
		}
		time.Sleep(pause)
	}
}

// switches tells one sleep of a thread from the next. It is empty unless the thread sleeps.
func (t thread) switches() string {
	status, _ := t.read("status")
	if strings.HasPrefix(field(status, "State"), "R") {
		return ""
	}
	return field(status, "voluntary_ctxt_switches")
}

// channel names the function in which the thread sleeps, to which a compiler may have given a suffix.
// It is empty if the thread runs, or the kernel won't say.
func (t thread) channel() string {
	if place := t.readStart("wchan"); place != "0" {
		return place
	}
	return t.channelByStack() // Before 5.16, Linux with the ORC unwinder says 0 of every thread.
}

func (t thread) channelByStack() string {
	sleep := t.switches()
	if sleep == "" {
		return ""
	}
	_, frame, _ := strings.Cut(t.readStart("stack"), "] ")
	function, _, found := strings.Cut(frame, "+")
	if !found || t.switches() != sleep {
		return ""
	}
	return function
}

// within reports whether the kernel's stack has any of those functions.
func (p position) within(functions ...string) bool {
	return slices.ContainsFunc(functions, func(function string) bool { return strings.Contains(p.stack, function) })
}

// faulting reports whether the thread waits in a page fault, and not in a system call.
func (p position) faulting() bool { return strings.HasPrefix(p.place, "-1 ") }

type systemCall struct {
	number int // or -1
	args   [6]uint64
}

func (p position) systemCall() (c systemCall) {
	var stackPointer uint64
	_, err := fmt.Sscan(p.place, &c.number, &c.args[0], &c.args[1], &c.args[2], &c.args[3], &c.args[4], &c.args[5], &stackPointer)
	if err != nil || stackPointer == 0 || p.within("io_wq_worker") { // A worker of io_uring shows the call that made it.
		c.number = -1
	}
	return c
}

// ownOffset stands for the offset that an open file keeps.
const ownOffset = -1

// source returns the descriptor that a call reads, and from where. The offset is 0 if it lies in the caller's memory.
func (c systemCall) source() (fd uint64, offset int64, reads bool) {
	pointer := uint64(0)
	switch c.number {
	case unix.SYS_PREAD64, unix.SYS_PREADV, unix.SYS_PREADV2:
		return c.args[0], int64(c.args[3]), true
	case unix.SYS_READ, unix.SYS_READV:
		fd = c.args[0]
	case unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE:
		fd, pointer = c.args[0], c.args[1]
	case unix.SYS_SENDFILE:
		fd, pointer = c.args[1], c.args[2]
	default:
		return 0, 0, false
	}
	if pointer != 0 {
		return fd, 0, true
	}
	return fd, ownOffset, true
}

// link returns the path in /proc of one of the thread's descriptors.
func (t thread) link(fd uint64) string { return fmt.Sprintf("/proc/%d/fd/%d", t, int32(fd)) }

// offsetOf returns that of an open file, or 0. The kernel moves it only at the end of a call.
func (t thread) offsetOf(fd uint64) (offset int64) {
	_, _ = fmt.Sscanf(t.readStart(fmt.Sprint("fdinfo/", int32(fd))), "pos: %d", &offset)
	return offset
}
