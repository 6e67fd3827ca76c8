package slurm

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/helper"
)

// inodeFinder runs as the job's user. It makes a missing directory, as the copy in would, since a chain's first job must note its number too.
// The path is in its environment, which other users can't read.
var inodeFinder = helper.Define("farsnap-inode", func([]string) error {
	var stat unix.Stat_t
	dir := os.Getenv(writableVariable)
	unix.Umask(0o077)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	} else if err := unix.Stat(dir, &stat); err != nil {
		return err
	}
	_, err := fmt.Println(stat.Ino)
	return err
})

// inodeOf returns the inode number of a user's directory, or 0 if they can't reach it. The copy in then says why.
// Root follows none of their path, and waits for no file server beyond ctx.
func inodeOf(ctx context.Context, dir string, user *pb.Borrower) (uint64, error) {
	if len(user.Gids) == 0 { // The agent refuses that.
		return 0, nil
	} else if err := closeInheritedOnExec(); err != nil {
		return 0, outageError{err}
	}
	cmd := inodeFinder.Command()
	cmd.Dir, cmd.Env = "/", []string{writableVariable + "=" + dir}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Credential: &syscall.Credential{Uid: user.Uid, Gid: user.Gids[0], Groups: user.Gids}}
	output, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return 0, outageError{err}
	}
	defer context.AfterFunc(ctx, func() { output.Close() })()
	var inode uint64
	_, _ = fmt.Fscan(output, &inode)
	_ = cmd.Process.Kill()
	go func() { _ = cmd.Wait() }()      // It may be stuck in the kernel.
	if inode == 0 && ctx.Err() != nil { // This is no outage, or the job would be requeued for ever.
		return 0, fmt.Errorf("--farsnap-writable=%q: its file system didn't answer in the time that a job has to start; submit the job again once it does", dir)
	}
	return inode, nil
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
