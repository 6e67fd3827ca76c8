package slurm

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"io"
	"os"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/helper"
)

// maxAnswer bounds what root reads from a user's process.
const maxAnswer = 1 << 20

var errNoAnswer = errors.New("its file system didn't answer in the time that a job has to start; submit the job again once it does")

// errand is a function that runs with the ids of a job's user, so that root follows none of their paths.
type errand[Order, Result any] struct {
	helper helper.Helper
	mounts bool // it may raise CAP_SYS_ADMIN
}

type outcome[Result any] struct {
	Result  Result
	Failure string
}

// defineErrand must initialise a package-level variable, like helper.Define.
func defineErrand[Order, Result any](name string, mounts bool, do func(Order) (Result, error)) errand[Order, Result] {
	return errand[Order, Result]{mounts: mounts, helper: helper.Define(name, func([]string) error {
		unix.Umask(0o022)
		var order Order
		if err := errors.Join(helper.Lower(), gob.NewDecoder(os.Stdin).Decode(&order)); err != nil {
			return err
		}
		var a outcome[Result]
		var err error
		if a.Result, err = do(order); err != nil {
			a.Failure = err.Error()
		}
		return gob.NewEncoder(os.Stdout).Encode(a)
	})}
}

// run waits for no file server beyond ctx. It then fails with no outage, or the job would be requeued for ever.
func (e errand[Order, Result]) run(ctx context.Context, user *pb.Borrower, order Order) (none Result, _ error) {
	var input bytes.Buffer
	if len(user.Gids) == 0 {
		return none, errors.New("the plug-in gave no groups; rebuild it from this release of farsnap")
	} else if err := errors.Join(closeInheritedOnExec(), gob.NewEncoder(&input).Encode(order)); err != nil {
		return none, outageError{err}
	}
	cmd := e.helper.Command()
	cmd.Dir, cmd.Env, cmd.Stdin = "/", []string{}, &input
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Credential: &syscall.Credential{Uid: user.Uid, Gid: user.Gids[0], Groups: user.Gids}}
	if e.mounts {
		cmd.SysProcAttr.AmbientCaps = []uintptr{unix.CAP_SYS_ADMIN}
	}
	output, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return none, outageError{err}
	}
	leaveJobsCgroups(cmd.Process.Pid)
	defer context.AfterFunc(ctx, func() { output.Close() })()
	var a outcome[Result]
	err = gob.NewDecoder(io.LimitReader(output, maxAnswer)).Decode(&a)
	_ = cmd.Process.Kill()
	go func() { _ = cmd.Wait() }() // It may be stuck in the kernel.
	switch {
	case err != nil && ctx.Err() != nil:
		return none, errNoAnswer
	case err != nil:
		return none, errors.New(string(e.helper) + " ended without an answer; submit the job again")
	case a.Failure != "":
		return none, errors.New(a.Failure)
	}
	return a.Result, nil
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
