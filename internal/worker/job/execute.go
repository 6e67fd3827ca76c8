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
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/worker/local"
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

const (
	// signalRoom is the size of a channel for those.
	signalRoom = 128
	// burstRoom is how many may wait to be judged.
	burstRoom = 1 << 12
)

// supervise has a copy of this program carry e out, and closes e's files. It passes signals on,
// first those that the channel has already, and kills the command and its descendants if ctx ends.
func (e entry) supervise(ctx context.Context, program string, attributes *syscall.SysProcAttr, signals chan os.Signal) (Status, error) {
	// The child is killed when the thread that started it exits.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()

	signal.Notify(signals, append(slices.Clone(relayed), unix.SIGCHLD)...)
	stopRelay := sync.OnceFunc(func() {
		signal.Stop(signals)
		close(signals)
	})
	defer stopRelay()
	ignoreAsAtStart() // for the command to inherit
	cmd, gate, err := e.start(program, attributes)
	if err != nil {
		return Status{}, err
	}
	defer gate.Close()
	signal.Notify(signals, relayed...) // It may yet catch one of those.
	defer context.AfterFunc(ctx, func() { killAll(cmd.Process) })()
	reserved, err := notifyReserved()
	if err != nil {
		_ = cmd.Process.Kill()
		return Status{}, err
	}
	// The witnesses are younger than the child, so they vouch for no signal that it has missed.
	w := startWitnesses()
	defer w.stop()
	stops := startStopWitness(cmd.Process)
	defer stops.stop()
	for len(signals) > 0 { // These mustn't wait until the command has started.
		_ = cmd.Process.Signal(<-signals)
	}
	interrupted := make(chan bool, 1)
	go func() { interrupted <- relay(arrivals(signals, reserved), cmd.Process, w, stops) }()
	gate.Close()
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
		Interrupted: status.Signal() == unix.SIGINT && (<-interrupted || w.inside.had(unix.SIGINT, time.Now())),
	}, nil
}

func killAll(command *os.Process) {
	descendants := local.Descendants(command.Pid)
	if command.Kill() == nil { // Once it has been reaped, those may be another's.
		for _, pid := range descendants {
			_ = unix.Kill(pid, unix.SIGKILL)
		}
	}
}

// start returns the helper, which waits until gate is closed.
func (e entry) start(program string, attributes *syscall.SysProcAttr) (cmd *exec.Cmd, gate *os.File, err error) {
	e.gate, gate, err = os.Pipe()
	// Inheriting files under their own numbers leaves the descriptors alone that
	// the command should inherit too. That fails only for one that is closed.
	for _, file := range e.files() {
		defer file.Close()
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFD, 0)
	}
	if err != nil {
		return nil, nil, err
	}
	cmd = e.helperCommand(program)
	cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = os.Stdin, os.Stdout, os.Stderr, attributes
	return cmd, gate, cmd.Start()
}

// An arrival is a signal, and when this process got it.
type arrival struct {
	signal os.Signal
	at     time.Time
}

// arrivals ends when signals does.
func arrivals(signals, reserved <-chan os.Signal) <-chan arrival {
	timed := make(chan arrival, burstRoom)
	go func() {
		defer close(timed)
		for {
			var s os.Signal
			select {
			case s = <-signals:
			case s = <-reserved:
			}
			if s == nil {
				return
			}
			timed <- arrival{s, time.Now()}
		}
	}()
	return timed
}

// relay reports whether the last SIGINT was sent to the whole group.
func relay(arrivals <-chan arrival, child *os.Process, w witnesses, stops stopWitness) (interrupted bool) {
	resumed := false
	for a := range arrivals {
		s := a.signal
		switch s {
		case unix.SIGCHLD:
			reapOrphans(child)
			resumed = followSuspend(child) || resumed // here, so that no SIGCONT reaches the child before the terminal does
			continue
		case unix.SIGCONT:
			stops.wake()
			if !resumed || keyboardGroup(child) == 0 { // A second SIGCONT could undo its next `suspend`.
				signalJob(child, unix.SIGCONT)
			}
			resumed = false
			continue
		}
		time.Sleep(time.Until(a.at.Add(senderTime)))
		toGroup, toEach := w.sentTo(s, a.at)
		if s == unix.SIGINT {
			interrupted = toGroup
		}
		// Twice means more than once, so the child doesn't get again what its group has had.
		switch {
		case slices.Contains(ignoredAtStart, s) && !inOurGroup(child): // Without `run`, it wouldn't have had this one.
		case !toGroup:
			_ = child.Signal(s)
		case !toEach && !inOurGroup(child):
			signalJob(child, s.(unix.Signal))
		}
	}
	return interrupted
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
