package job

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// adoptOrphans keeps all of the job's processes among this one's descendants, which is how the agent
// knows whose read has failed.
func adoptOrphans() error {
	return os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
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
