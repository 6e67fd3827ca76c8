package job

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"farsnap/internal/worker/local"
)

// adoptOrphans keeps all of the job's processes among this one's descendants, which is how the agent
// knows whose read has failed.
func adoptOrphans() error {
	return os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
}

// family is the job's processes, with its orphans. It leaves out those that descended from this one
// before the job began, as when a script that has started others execs `run`.
type family struct{ earlier []local.Process }

func isChildless() bool {
	return unix.Waitid(unix.P_ALL, 0, new(unix.Siginfo), unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil) == unix.ECHILD
}

func newFamily() (f family) {
	if isChildless() {
		return f
	}
	for _, pid := range local.Descendants(os.Getpid()) {
		if p, err := local.FindProcess(pid); err == nil {
			f.earlier = append(f.earlier, p)
		}
	}
	return f
}

// members returns those that live. No process of the job has this one's mounts.
func (f family) members() []int {
	ours, _ := os.Readlink("/proc/self/ns/mnt")
	return slices.DeleteFunc(local.Descendants(os.Getpid()), func(pid int) bool {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", pid)) // The pattern is sound.
		inJob := slices.ContainsFunc(threads, func(thread string) bool {
			theirs, err := os.Readlink(thread + "/ns/mnt")
			return theirs != ours && !errors.Is(err, fs.ErrNotExist)
		})
		return !inJob || slices.ContainsFunc(local.Ancestry(pid), func(p local.Process) bool { return slices.Contains(f.earlier, p) })
	})
}

// kill goes on until none is left that has forked meanwhile.
func (f family) kill() {
	killed := map[int]bool{}
	for more := true; more; {
		more = false
		for _, pid := range f.members() {
			if !killed[pid] && unix.Kill(pid, unix.SIGKILL) == nil {
				killed[pid], more = true, true
			}
		}
	}
}

// childInfo is the start of the unix.Siginfo that waitid fills.
type childInfo struct {
	_   [3]int32
	_   [0]uintptr
	pid int32
}

// reapOrphans reaps the children that have ended, but leaves the command's status to its own Wait.
func reapOrphans(command *os.Process) {
	for {
		var info unix.Siginfo
		err := unix.Waitid(unix.P_ALL, 0, &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil)
		pid := int((*childInfo)(unsafe.Pointer(&info)).pid)
		// Once the command has been reaped, the child may be one that this process has started since.
		if err != nil || pid == 0 || pid == command.Pid || command.Signal(unix.Signal(0)) != nil {
			return
		}
		_, _ = unix.Wait4(pid, nil, unix.WNOHANG, nil)
	}
}
