package job

import (
	"context"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"sync"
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
// kills cmd if ctx ends.
func supervise(ctx context.Context, cmd *exec.Cmd, files ...*os.File) (Status, error) {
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
	signal.Notify(signals, append(slices.Clone(relayed), unix.SIGCHLD)...)
	stopRelay := sync.OnceFunc(func() {
		signal.Stop(signals)
		close(signals)
	})
	defer stopRelay()
	ignoreAsAtStart() // for the command to inherit
	err := cmd.Start()
	signal.Notify(signals, relayed...) // It may yet catch one of those.
	for _, file := range files {
		file.Close()
	}
	if err != nil {
		return Status{}, err
	}
	defer context.AfterFunc(ctx, func() { _ = cmd.Process.Kill() })()
	defer relayReserved(cmd.Process.Pid)()
	w.watch(cmd.Process)
	keyed := make(chan bool, 1)
	go func() { keyed <- relay(signals, cmd.Process, w) }()
	if err := cmd.Wait(); cmd.ProcessState == nil {
		return Status{}, err
	}
	status := cmd.ProcessState.Sys().(syscall.WaitStatus)
	if !status.Signaled() {
		return Status{Code: status.ExitStatus()}, nil
	}
	stopRelay()
	return Status{
		Code:        statusSignalBase + int(status.Signal()),
		Interrupted: status.Signal() == unix.SIGINT && (<-keyed || w.had(unix.SIGINT)),
	}, nil
}

// relay reports whether the last SIGINT came from the keyboard.
func relay(signals <-chan os.Signal, child *os.Process, w *witness) (keyed bool) {
	for s := range signals {
		switch s {
		case unix.SIGCHLD:
			followSuspend(child) // here, so that no SIGCONT reaches the child before the terminal does
			continue
		case unix.SIGCONT:
			w.wake()
			signalJob(child, unix.SIGCONT)
			continue
		}
		toGroup := w.had(s)
		if s == unix.SIGINT {
			keyed = toGroup
		}
		// Twice means more than once, so the child doesn't get again what its group has had.
		switch {
		case slices.Contains(ignoredAtStart, s) && !inOurGroup(child): // Without `run`, it wouldn't have had this one.
		case !toGroup:
			_ = child.Signal(s)
		case !inOurGroup(child):
			signalJob(child, s.(unix.Signal))
		}
	}
	return keyed
}

func inOurGroup(command *os.Process) bool {
	group, _ := unix.Getpgid(command.Pid)
	return group == unix.Getpgrp()
}

// signalJob signals a command, with its group if it has made one, as `timeout` does.
// Without `run`, that would be the group that the terminal and the shell signal.
func signalJob(command *os.Process, s unix.Signal) {
	// Signal 0 fails once the command has been reaped, when its number may be another's.
	if group, _ := unix.Getpgid(command.Pid); group == command.Pid && command.Signal(unix.Signal(0)) == nil {
		_ = unix.Kill(-group, s)
	} else {
		_ = command.Signal(s)
	}
}
