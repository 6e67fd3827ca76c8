package fusefs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
)

// thread is the id of the thread behind a request. /proc tells what the request doesn't.
type thread uint32

// threadsIn lists the ids in a directory of /proc.
func threadsIn(dir string) (all []thread) {
	entries, _ := os.ReadDir(dir) // The process may have ended.
	for _, entry := range entries {
		if id, err := strconv.ParseUint(entry.Name(), 10, 32); err == nil {
			all = append(all, thread(id))
		}
	}
	return all
}

// siblings returns all the threads of its process.
func (t thread) siblings() []thread { return threadsIn(fmt.Sprintf("/proc/%d/task", t)) }

func allThreads() (all []thread) {
	for _, process := range threadsIn("/proc") {
		all = append(all, process.siblings()...)
	}
	return all
}

// threadsThatMayBeDying leaves out the processes that surely aren't, since a look at every thread of
// a busy machine takes seconds. A dying process has a signal pending, or its first thread has ended or is stuck.
func threadsThatMayBeDying() (all []thread) {
	for _, process := range threadsIn("/proc") {
		status, _ := process.read("status")
		state := field(status, "State")
		if strings.HasPrefix(state, "D") || strings.HasPrefix(state, "Z") || strings.Trim(field(status, "ShdPnd"), "0") != "" {
			all = append(all, process.siblings()...)
		}
	}
	return all
}

func (t thread) read(file string) (string, error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", t, file))
	return string(text), err
}

// readStart returns at least a file's first line, or nothing. It makes a third of read's system calls.
func (t thread) readStart(file string) string {
	fd, err := unix.Open(fmt.Sprintf("/proc/%d/%s", t, file), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return ""
	}
	defer unix.Close(fd)
	var text [256]byte
	n, _ := unix.Read(fd, text[:])
	return string(text[:max(n, 0)])
}

// field returns the value of a line in a thread's status.
func field(status, name string) string {
	_, rest, _ := strings.Cut(status, "\n"+name+":\t")
	value, _, _ := strings.Cut(rest, "\n")
	return value
}

// stat returns the fields of the thread's own stat file that follow its name, which may have spaces.
func (t thread) stat() []string {
	stat, _ := t.read(fmt.Sprintf("task/%d/stat", t))
	return strings.Fields(stat[strings.LastIndexByte(stat, ')')+1:])
}

// ticks returns for how long the thread has run, or -1.
func (t thread) ticks() int64 {
	const userTime, systemTime = 11, 12
	fields := t.stat()
	if len(fields) <= systemTime {
		return -1
	}
	user, _ := strconv.ParseInt(fields[userTime], 10, 64)
	system, _ := strconv.ParseInt(fields[systemTime], 10, 64)
	return user + system
}

// age returns how long ago the thread began, rounded up, or 0 if it has ended.
func (t thread) age() time.Duration {
	const startTime, tick = 19, 10 * time.Millisecond
	fields := t.stat()
	if len(fields) <= startTime {
		return 0
	}
	started, _ := strconv.ParseInt(fields[startTime], 10, 64)
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // It fails only for an unknown clock.
	return time.Duration(now.Nano()) - time.Duration(started)*tick
}

// pathOf returns the path at which the thread has a file open or mapped, if it can tell.
func (t thread) pathOf(file *tree.Attr) string {
	for _, list := range []func() []heldFile{t.openFiles, t.mappedFiles} {
		for _, held := range list() {
			if held.is(file.Ino.Shown()) && int64(held.size) == file.Size {
				return held.path
			}
		}
	}
	return ""
}

// ofNoProgram reports whether the thread is the kernel's own, as a loop device's is, or lies outside this PID namespace.
func (t thread) ofNoProgram() bool {
	const flagsField, kernelThread = 6, 0x200000 // PF_KTHREAD
	fields := t.stat()
	if len(fields) <= flagsField {
		return t == 0
	}
	flags, _ := strconv.ParseUint(fields[flagsField], 10, 64)
	return flags&kernelThread != 0
}

// A kernel's worker is named after the queue whose work it is doing, and each loop device has its own. Before Linux 5.14 each has a thread.
var loopWorker = regexp.MustCompile(`^(?:kworker/[^+]*\+)?(loop\d+)\n$`)

// loopDevice returns the one for which a kernel's thread is working, or "".
func (t thread) loopDevice() string {
	if match := loopWorker.FindStringSubmatch(t.readStart("comm")); match != nil {
		return match[1]
	}
	return ""
}

func signalSet(status, name string) uint64 {
	set, _ := strconv.ParseUint(field(status, name), 16, 64)
	return set
}

// hasSignal reports whether the thread has a signal to take.
func (t thread) hasSignal() bool {
	status, _ := t.read("status")
	return (signalSet(status, "SigPnd")|signalSet(status, "ShdPnd"))&^signalSet(status, "SigBlk") != 0
}

// dying reports whether the thread has a fatal signal to take, or can't be seen.
func (t thread) dying() bool {
	status, err := t.read("status")
	if err != nil {
		return true
	}
	signals := func(name string) uint64 { return signalSet(status, name) }
	pending := signals("SigPnd") | signals("ShdPnd")
	if field(status, "TracerPid") != "0" { // A debugger sees every other signal first, and may drop it.
		return pending&(1<<(unix.SIGKILL-1)) != 0
	}
	// Unless they are caught, all signals but these end a process.
	const harmless = 1<<(unix.SIGCHLD-1) | 1<<(unix.SIGCONT-1) | 1<<(unix.SIGURG-1) | 1<<(unix.SIGWINCH-1) |
		1<<(unix.SIGSTOP-1) | 1<<(unix.SIGTSTP-1) | 1<<(unix.SIGTTIN-1) | 1<<(unix.SIGTTOU-1)
	return pending&^(signals("SigBlk")|signals("SigIgn")|signals("SigCgt")|harmless) != 0
}

// outsideFUSE reports whether the thread surely waits for no answer: it has ended, or sleeps
// in another part of the kernel.
func (t thread) outsideFUSE() bool {
	status, err := t.read("status")
	if errors.Is(err, fs.ErrNotExist) || strings.HasPrefix(field(status, "State"), "Z") {
		return true
	}
	place := t.channel()
	serves := strings.HasPrefix(place, "fuse_dev") // a mount of its own, as squashfuse does
	return place != "" && !strings.HasPrefix(place, "request_wait_answer") && (serves || !strings.Contains(place, "fuse"))
}

// waitsForAnswer reports whether the thread sleeps until a request of its own is answered.
func (t thread) waitsForAnswer() bool {
	return strings.HasPrefix(t.channel(), "request_wait_answer")
}

// waitsForRequest reports whether the thread sleeps in a read of a FUSE device.
func (t thread) waitsForRequest() bool { return strings.HasPrefix(t.channel(), "fuse_dev") }

// isRoot reports whether the thread opens files as root.
func (t thread) isRoot() bool {
	user, known := t.user()
	return known && user.UID == 0
}
