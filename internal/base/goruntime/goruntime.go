// Package goruntime suits Go's scheduler to a process whose threads wait in system calls
// thousands of times a second. On busy cores its wake-ups otherwise take a tenth of an agent's
// time; journal/follower-cpu.md has the figures.
package goruntime

import (
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"
	"unsafe"
)

// The runtime promises to keep these two: https://go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// Read is read(2) for a call that is expected to block. It gives up its processor at once, where
// an ordinary system call keeps that until the runtime's monitor thread takes it. p must not be empty.
//
// The stack must not grow while the goroutine has no processor.
//
//go:nosplit
//go:norace
func Read(fd uintptr, p []byte) (int, syscall.Errno) {
	start := unsafe.Pointer(&p[0])
	entersyscallblock()
	n, _, errno := syscall.RawSyscall6(syscall.SYS_READ, fd, uintptr(start), uintptr(len(p)), 0, 0, 0)
	exitsyscall()
	return int(n), errno
}

const (
	// monitorSlack is how late the kernel may end each of the monitor's sleeps.
	monitorSlack  = 5 * time.Millisecond
	sweepInterval = time.Second
)

// SlowMonitor has the runtime's monitor thread run about every 5 ms, for as long as the process
// lives. By itself it polls every 20 µs after each pause in the process's work. A processor that
// is stuck in an ordinary system call is then freed 10 ms later, so frequent calls that block must
// use Read, or have processors to spare. Without CAP_SYS_NICE it changes nothing.
var SlowMonitor = sync.OnceFunc(func() {
	usual, err := os.ReadFile(slackFile("self"))
	if err != nil {
		return
	}
	monitor, slowed := SlackenMonitor(monitorSlack)
	if !slowed {
		return
	}
	// The monitor starts a thread now and then, which inherits its slack and mustn't keep it.
	go func() {
		for range time.Tick(sweepInterval) {
			for _, thread := range threads() {
				if thread != monitor {
					_ = os.WriteFile(slackFile(thread), usual, 0) // It may have ended.
				}
			}
		}
	}()
})

// SlackenMonitor lets the kernel end each of the monitor thread's sleeps that much later, and returns the thread.
func SlackenMonitor(slack time.Duration) (monitor string, slowed bool) {
	all := threads()
	if len(all) < 2 {
		return "", false
	}
	monitor = all[1] // It is the first thread that the runtime starts.
	return monitor, os.WriteFile(slackFile(monitor), strconv.AppendInt(nil, int64(slack), 10), 0) == nil
}

func slackFile(thread string) string { return "/proc/" + thread + "/timerslack_ns" }

// threads returns the ids of the process's threads, oldest first.
func threads() []string {
	dir, err := os.Open("/proc/self/task")
	if err != nil {
		return nil
	}
	defer dir.Close()
	ids, _ := dir.Readdirnames(0)
	return ids
}
