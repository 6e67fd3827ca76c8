package slurm

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/helper"
)

// place is where the path of a job's directory leads on this node. It is zero if the user can't get there, and the copy in then says why.
type place struct {
	Path []byte `json:"path"` // without links
}

// placeFinder runs as the job's user. It makes a missing directory, as the copy in would.
// The path is in its environment, which other users can't read.
var placeFinder = helper.Define("farsnap-place", func([]string) error {
	unix.Umask(0o077)
	dir := os.Getenv(writableVariable)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	path, err := filepath.EvalSymlinks(dir)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(place{Path: []byte(path)})
})

// findPlace follows none of the path as root, and waits for no file server beyond ctx.
func findPlace(ctx context.Context, dir string, user *pb.Borrower) (found place, _ error) {
	if len(user.Gids) == 0 {
		return found, nil
	} else if err := closeInheritedOnExec(); err != nil {
		return found, outageError{err}
	}
	cmd := placeFinder.Command()
	cmd.Dir, cmd.Env = "/", []string{writableVariable + "=" + dir}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Credential: &syscall.Credential{Uid: user.Uid, Gid: user.Gids[0], Groups: user.Gids}}
	output, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return found, outageError{err}
	}
	leaveJobsCgroups(cmd.Process.Pid)
	defer context.AfterFunc(ctx, func() { output.Close() })()
	err = json.NewDecoder(io.LimitReader(output, 2*unix.PathMax)).Decode(&found)
	_ = cmd.Process.Kill()
	go func() { _ = cmd.Wait() }() // It may be stuck in the kernel.

	if err != nil && ctx.Err() != nil { // This is no outage, or the job would be requeued for ever.
		return found, fmt.Errorf("--farsnap-writable=%q: its file system didn't answer in the time that a job has to start; submit the job again once it does", dir)
	}
	return found, nil
}

// closeInheritedOnExec keeps slurmstepd's descriptors from a user's process.
func closeInheritedOnExec() error {
	open, err := os.ReadDir("/proc/self/fd")
	for _, entry := range open {
		if fd, _ := strconv.Atoi(entry.Name()); fd > unix.Stderr {
			unix.CloseOnExec(fd)
		}
	}
	return err
}
