package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/monitor"
)

// Process names a process until the machine restarts, though its id gets reused.
type Process struct {
	PID     int    `json:"pid"`
	Started uint64 `json:"started_ticks"`
}

// FindProcess returns the process that has an id now.
func FindProcess(pid int) (Process, error) {
	p, _, err := findWithParent(pid)
	return p, err
}

func findWithParent(pid int) (p Process, parent int, err error) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return Process{}, 0, err
	}
	stat, err := proc.Stat()
	return Process{PID: pid, Started: stat.Starttime}, stat.PPID, err
}

// Ancestry returns a process or thread and its ancestors, the nearest first.
func Ancestry(pid int) (line []Process) {
	for p, parent, err := findWithParent(pid); err == nil; p, parent, err = findWithParent(parent) {
		line = append(line, p)
	}
	return line
}

// All returns the ids of all processes.
func All() (pids []int) {
	all, _ := procfs.AllProcs() // Without /proc, none is known.
	for _, proc := range all {
		pids = append(pids, proc.PID)
	}
	return pids
}

// Descendants returns the ids of a process's children, and of theirs.
func Descendants(pid int) []int {
	all, _ := procfs.AllProcs() // Without /proc, none is known.
	children := map[int][]int{}
	for _, proc := range all {
		if stat, err := proc.Stat(); err == nil {
			children[stat.PPID] = append(children[stat.PPID], proc.PID)
		}
	}
	found := children[pid]
	for i := 0; i < len(found) && i < len(all); i++ {
		found = append(found, children[found[i]]...)
	}
	return found
}

var pidLine = regexp.MustCompile(`(?m)^Pid:\s*([1-9]\d*)$`)

// PIDOf returns the id that the process of a pidfd has in this PID namespace.
func PIDOf(pidfd *os.File) (int, error) {
	info, err := os.ReadFile(fmt.Sprintf("/proc/self/fdinfo/%d", pidfd.Fd()))
	if match := pidLine.FindSubmatch(info); match != nil {
		return strconv.Atoi(string(match[1]))
	}
	return 0, cmp.Or(err, error(unix.ESRCH))
}

// Wait returns nil once all of the process's threads have exited, or ctx's error.
func (p Process) Wait(ctx context.Context) error {
	for {
		err := p.wait(ctx)
		if err == nil || errors.Is(err, unix.ESRCH) || errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		// A lack of descriptors says nothing about the process.
		monitor.Sleep(ctx, time.Second)
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

func (p Process) wait(ctx context.Context) error {
	if now, err := FindProcess(p.PID); err != nil || now != p {
		return err
	}
	fd, err := unix.PidfdOpen(p.PID, 0)
	if err != nil {
		return err
	}
	err = unix.SetNonblock(fd, true)
	file := os.NewFile(uintptr(fd), "pidfd")
	defer file.Close()
	raw, rawErr := file.SyscallConn()
	if err = cmp.Or(err, rawErr); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { file.Close() })()
	return raw.Read(func(fd uintptr) bool {
		n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
		return n > 0
	})
}
