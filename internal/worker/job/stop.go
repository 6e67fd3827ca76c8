package job

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/worker/helper"
)

// Signals that stop a process are left to the kernel, since only it knows whether a SIGCONT
// came before or after one. `run` and its command instead follow each other into a stop.

// stopCheckInterval is how often the witness looks whether `run` has stopped.
const stopCheckInterval = 200 * time.Millisecond

func isStopped(pid int) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return strings.Contains(string(status), "\nState:\tT")
}

// stopHelper is given the process ids of `run` and its command, and acts for `run` while that is
// stopped. It closes its output once it is ready.
var stopHelper = helper.Define("farsnap-witness", func(args []string) error {
	stops := make(chan os.Signal, 1)
	signal.Notify(stops, unix.SIGTSTP)
	signal.Notify(make(chan os.Signal, 1), relayed...) // to outlive them
	if _, err := notifyReserved(); err != nil {
		return err
	}
	var run, command int
	if _, err := fmt.Sscan(strings.Join(args, " "), &run, &command); err != nil {
		return err
	}
	process, _ := os.FindProcess(command) // It can't fail on Linux.
	os.Stdout.Close()
	passOnStops(run, process, stops)
	return nil
})

// stopWitness has no process if it has failed to start.
type stopWitness struct{ *exec.Cmd }

func startStopWitness(command *os.Process) stopWitness {
	cmd := stopHelper.Command(fmt.Sprint(os.Getpid()), fmt.Sprint(command.Pid))
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: unix.SIGKILL}
	if ready, err := cmd.StdoutPipe(); err == nil && cmd.Start() == nil {
		_, _ = io.Copy(io.Discard, ready)
	}
	return stopWitness{cmd}
}

// wake tells the witness that this process runs, and continues it if only this process was.
func (w stopWitness) wake() {
	if w.Process != nil {
		_ = w.Process.Signal(unix.SIGCONT)
	}
}

func (w stopWitness) stop() {
	if w.Process != nil {
		_ = w.Process.Kill()
		_ = w.Wait()
	}
}

// passOnStops runs in the witness, and sends the command SIGTSTP whenever `run` has stopped without it.
// It looks twice, since the signals of a stop or of its end may still be on their way.
func passOnStops(run int, command *os.Process, toGroup <-chan os.Signal) {
	continued := make(chan os.Signal, 1) // by `run`, which may have stopped again before the next look
	signal.Notify(continued, unix.SIGCONT)
	for looks, groupHad := 0, false; ; time.Sleep(stopCheckInterval) {
		stopped := isStopped(run)
		if groupHad = groupHad && stopped; len(toGroup) > 0 {
			<-toGroup
			looks, groupHad = 0, true // The kernel drops a SIGCONT that is still pending at a stop.
		}
		if len(continued) > 0 {
			<-continued
			looks, groupHad = 0, false
		}
		if !stopped {
			looks = 0
		} else if looks++; looks == 2 && (!groupHad || !inOurGroup(command)) && !isStopped(command.Pid) {
			signalJob(command, unix.SIGTSTP)
			if !isStopped(run) { // It may have passed its SIGCONT on already.
				signalJob(command, unix.SIGCONT)
			}
		}
	}
}

// followSuspend stops this process's group if the command has stopped in a group of its own that
// has the terminal, as a shell does at `suspend`. The shell outside would otherwise wait on, and
// nothing would read the keyboard. It returns once both go on.
func followSuspend(command *os.Process) (followed bool) {
	group := keyboardGroup(command)
	if group == 0 || !isStopped(command.Pid) {
		return false
	}
	stopGroup()
	if terminal, err := openTerminal(); err == nil {
		if foreground() == unix.Getpgrp() {
			_ = unix.IoctlSetPointerInt(terminal, unix.TIOCSPGRP, group)
		}
		unix.Close(terminal)
	}
	_ = unix.Kill(-group, unix.SIGCONT)
	return true
}

// keyboardGroup returns the command's group if that is its own and has the terminal, or else 0.
func keyboardGroup(command *os.Process) int {
	if group, err := unix.Getpgid(command.Pid); err == nil && group != unix.Getpgrp() && group == foreground() {
		return group
	}
	return 0
}

// stopGroup returns when this process is continued, or at once if no shell could do that: the
// kernel drops SIGTSTP for an orphaned group.
func stopGroup() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// Any thread may take the group's signal, and later. This thread's own waits until it
	// is unblocked, unless a SIGCONT has discarded it by then.
	var stop, before unix.Sigset_t
	stop.Val[0] = 1 << (unix.SIGTSTP - 1)
	_ = unix.PthreadSigmask(unix.SIG_BLOCK, &stop, &before)
	_ = unix.Tgkill(os.Getpid(), unix.Gettid(), unix.SIGTSTP)
	_ = unix.Kill(0, unix.SIGTSTP)
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil)
}

func openTerminal() (int, error) { return unix.Open("/dev/tty", unix.O_RDONLY|unix.O_CLOEXEC, 0) }

// foreground returns the group that has the terminal, or -1 if there is no terminal.
func foreground() int {
	terminal, err := openTerminal()
	if err != nil {
		return -1
	}
	defer unix.Close(terminal)
	group, _ := unix.IoctlGetUint32(terminal, unix.TIOCGPGRP)
	return int(group)
}
