package job

import (
	"context"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// statusSignalBase is what shells add to the signal that ended a command.
const statusSignalBase = 128

// relayed are the signals that programs send each other. The C library keeps the first real-time ones to itself.
var relayed = func() []os.Signal {
	all := []os.Signal{
		unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGTERM, unix.SIGUSR1, unix.SIGUSR2, unix.SIGALRM, unix.SIGCONT,
		unix.SIGXCPU, unix.SIGVTALRM, unix.SIGPWR, unix.SIGWINCH,
	}
	for s := unix.Signal(35); s <= 64; s++ {
		all = append(all, s)
	}
	return all
}()

// supervise runs cmd, which inherits tree, and closes tree. It passes signals on, and
// returns the exit status as a shell would. It kills cmd if ctx ends.
func supervise(ctx context.Context, cmd *exec.Cmd, tree *os.File) (int, error) {
	// The child is killed when the thread that started it exits.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()

	w := startWitness()
	defer w.stop()

	// Inheriting the mount under its own number leaves the descriptors alone that
	// the command should inherit too.
	if _, err := unix.FcntlInt(tree.Fd(), unix.F_SETFD, 0); err != nil {
		return 0, err
	}
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr

	signals := make(chan os.Signal, 2*len(relayed))
	for _, s := range relayed {
		if !signal.Ignored(s) { // as under nohup, which the command should inherit
			signal.Notify(signals, s)
		}
	}
	signal.Notify(signals, unix.SIGCHLD)
	defer close(signals)
	defer signal.Stop(signals)
	err := cmd.Start()
	tree.Close()
	if err != nil {
		return 0, err
	}
	defer context.AfterFunc(ctx, func() { _ = cmd.Process.Kill() })()
	w.watch(cmd.Process)
	go relay(signals, cmd.Process, w)
	if err := cmd.Wait(); cmd.ProcessState == nil {
		return 0, err
	}
	if status := cmd.ProcessState.Sys().(syscall.WaitStatus); status.Signaled() {
		return statusSignalBase + int(status.Signal()), nil
	}
	return cmd.ProcessState.ExitCode(), nil
}

func relay(signals <-chan os.Signal, child *os.Process, w *witness) {
	for s := range signals {
		switch s {
		case unix.SIGCHLD:
			followSuspend(child) // here, so that no SIGCONT reaches the child before the terminal does
			continue
		case unix.SIGCONT:
			w.wake()
		}
		// Twice means more than once, so the child doesn't get again what its group has had.
		if group, _ := unix.Getpgid(child.Pid); !w.had(s) || group != unix.Getpgrp() {
			_ = child.Signal(s)
		}
	}
}
