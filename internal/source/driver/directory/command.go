package directory

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"
)

const (
	// commandLimit is how long a hold or release command may take.
	commandLimit = 5 * time.Minute
	// quotedBytes is how much of a failed command's output its error has.
	quotedBytes = 300
)

// run goes by the command's exit status. A child that it leaves running may keep its output, and go on writing.
func run(ctx context.Context, command []string, path string) error {
	if len(command) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, commandLimit)
	defer cancel()
	group, dismiss, err := guardGroup()
	if err != nil {
		return fmt.Errorf("run %q: %w", command, err)
	}
	defer dismiss()
	output, stderr, err := os.Pipe()
	if err != nil {
		return err
	}
	said := make(chan []byte, 1)
	go func() {
		defer output.Close()
		start, _ := io.ReadAll(io.LimitReader(output, quotedBytes))
		said <- bytes.TrimSpace(start)
		_ = output.SetReadDeadline(time.Time{})
		_, _ = io.Copy(io.Discard, output)
	}()
	cmd := exec.CommandContext(ctx, command[0], slices.Concat(command[1:], []string{path})...)
	cmd.Stderr, cmd.SysProcAttr = stderr, &syscall.SysProcAttr{Setpgid: true, Pgid: group}
	// A script's child that lived on could release a later snapshot of that name.
	cmd.Cancel = func() error { return syscall.Kill(-group, syscall.SIGKILL) }
	err = cmd.Run()
	stderr.Close()
	if _, exited := errors.AsType[*exec.ExitError](err); exited {
		_ = output.SetReadDeadline(time.Now().Add(5 * time.Second)) // It fails if all is read already.
		return fmt.Errorf("the command %q failed (%w) and said %q", cmd.Args, err, <-said)
	} else if err != nil {
		return fmt.Errorf("run %q: %w", cmd.Args, err)
	}
	return nil
}

// guardGroup makes a process group that is killed if this process dies before it calls dismiss.
// The kernel's signal for a parent's death wouldn't reach a script's children.
func guardGroup() (group int, dismiss func(), err error) {
	guard := exec.Command("/bin/sh", "-c", "read -r line || kill -s KILL 0")
	guard.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	alive, err := guard.StdinPipe()
	if err == nil {
		err = guard.Start()
	}
	if err != nil {
		return 0, nil, err
	}
	return guard.Process.Pid, func() {
		_, _ = fmt.Fprintln(alive) // Both fail if the group has been killed.
		_ = guard.Wait()
	}, nil
}
