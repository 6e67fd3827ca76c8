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

// relayed are the signals that can be passed on through os/signal. It reports a fault's only if a
// process has sent it. This process gets SIGCHLD, SIGPIPE and SIGURG in its own work.
var relayed = func() []os.Signal {
	all := []os.Signal{
		unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGTERM, unix.SIGUSR1, unix.SIGUSR2, unix.SIGALRM, unix.SIGCONT,
		unix.SIGXCPU, unix.SIGVTALRM, unix.SIGPWR, unix.SIGWINCH, unix.SIGXFSZ, unix.SIGIO, unix.SIGABRT,
		unix.SIGILL, unix.SIGTRAP, unix.SIGBUS, unix.SIGFPE, unix.SIGSEGV, unix.SIGSYS, unix.SIGSTKFLT,
	}
	for s := sigRTMIN + 1; s <= 64; s++ {
		all = append(all, s)
	}
	return all
}()

// supervise runs cmd, which inherits the files, and closes those. It passes signals on, and
// returns the exit status as a shell would. It kills cmd if ctx ends.
func supervise(ctx context.Context, cmd *exec.Cmd, files ...*os.File) (int, error) {
	// The child is killed when the thread that started it exits.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()

	w := startWitness()
	defer w.stop()

	// Inheriting files under their own numbers leaves the descriptors alone that
	// the command should inherit too. That fails only for one that is nil or closed.
	for _, file := range files {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFD, 0)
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
	for _, file := range files {
		file.Close()
	}
	if err != nil {
		return 0, err
	}
	defer context.AfterFunc(ctx, func() { _ = cmd.Process.Kill() })()
	defer relayReserved(cmd.Process.Pid)()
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
