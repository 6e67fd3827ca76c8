package job

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"farsnap/internal/agent/helper"
	"farsnap/internal/agent/mounts"
)

// The statuses that shells give for these cases.
const (
	statusNotExecutable = 126
	statusNotFound      = 127
	statusSignalBase    = 128
)

var relayed = []os.Signal{unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGTERM, unix.SIGUSR1, unix.SIGUSR2, unix.SIGALRM, unix.SIGCONT}

// execute runs command with tree attached at a path, and closes tree.
func execute(tree *os.File, at, dir string, command, env []string) (int, error) {
	// The child is killed when the thread that started it exits.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()

	// Inheriting the mount under its own number leaves the descriptors alone that
	// the command should inherit too.
	if _, err := unix.FcntlInt(tree.Fd(), unix.F_SETFD, 0); err != nil {
		return 0, err
	}
	cmd := entrance.Command(append([]string{strconv.Itoa(int(tree.Fd())), at, dir}, command...)...)
	cmd.Env, cmd.Stdin, cmd.Stdout, cmd.Stderr = env, os.Stdin, os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNS, Pdeathsig: unix.SIGKILL}
	if uid, gid := os.Geteuid(), os.Getegid(); uid != 0 {
		// Setuid programs gain nothing in there, so the view may hide any directory.
		cmd.SysProcAttr.Cloneflags |= unix.CLONE_NEWUSER
		cmd.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{ContainerID: uid, HostID: uid, Size: 1}}
		cmd.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{ContainerID: gid, HostID: gid, Size: 1}}
		cmd.SysProcAttr.AmbientCaps = []uintptr{unix.CAP_SYS_ADMIN}
	}

	signals := make(chan os.Signal, 2*len(relayed))
	for _, s := range relayed {
		if !signal.Ignored(s) { // as under nohup, which the command should inherit
			signal.Notify(signals, s)
		}
	}
	defer close(signals)
	defer signal.Stop(signals)
	err := cmd.Start()
	tree.Close()
	if err != nil {
		return 0, mounts.NamespaceError(err)
	}
	go relay(signals, cmd.Process)
	if err := cmd.Wait(); cmd.ProcessState == nil {
		return 0, err
	}
	if status := cmd.ProcessState.Sys().(syscall.WaitStatus); status.Signaled() {
		return statusSignalBase + int(status.Signal()), nil
	}
	return cmd.ProcessState.ExitCode(), nil
}

func relay(signals <-chan os.Signal, child *os.Process) {
	for s := range signals {
		// The terminal sends these to the child too, and twice means more than once.
		if fromKeyboard := (s == unix.SIGINT || s == unix.SIGQUIT) && inForeground(); !fromKeyboard {
			_ = child.Signal(s)
		}
	}
}

func inForeground() bool {
	terminal, err := unix.Open("/dev/tty", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(terminal)
	group, err := unix.IoctlGetUint32(terminal, unix.TIOCGPGRP)
	return err == nil && int(group) == unix.Getpgrp()
}

// entrance starts in the new namespaces, attaches the view and becomes the command.
var entrance = helper.Define("farsnap-enter", func(args []string) error {
	fd, _ := strconv.Atoi(args[0])
	at, dir, command := args[1], args[2], args[3:]
	workingDir, _ := unix.Getwd()
	if err := attach(os.NewFile(uintptr(fd), "view"), at); err != nil {
		return fmt.Errorf("show the view at %q: %w", at, err)
	}
	if os.Geteuid() != 0 {
		// Clearing the inheritable capabilities clears the ambient one.
		if err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0]); err != nil {
			return os.NewSyscallError("capset", err)
		}
	}
	if err := enter(cmp.Or(dir, workingDir), at); err != nil {
		return err
	}
	program, err := exec.LookPath(command[0])
	if err == nil || errors.Is(err, exec.ErrDot) {
		err = &fs.PathError{Op: "exec", Path: program, Err: syscall.Exec(program, command, os.Environ())}
	}
	if errors.Is(err, exec.ErrNotFound) || errors.Is(err, fs.ErrNotExist) {
		return helper.ExitError{Err: err, Status: statusNotFound}
	}
	return helper.ExitError{Err: err, Status: statusNotExecutable}
})

func attach(tree *os.File, at string) error {
	defer tree.Close()
	// Mounts go on arriving from outside, and ours stays in here.
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return mounts.NamespaceError(err)
	}
	dir, err := mounts.OpenDir(at)
	if err != nil {
		return err
	}
	defer dir.Close()
	return mounts.Attach(tree, dir)
}

// enter goes to dir afresh if the view now hides it. Staying in the hidden one would
// make relative and absolute paths name two trees.
func enter(dir, at string) error {
	top, err := filepath.EvalSymlinks(at)
	if err != nil {
		return err
	}
	if dir != at && !strings.HasPrefix(dir+"/", top+"/") {
		return nil
	}
	if err := os.Chdir(dir); err != nil {
		return fmt.Errorf("the view hides the working directory: %w; start from another one", err)
	}
	return nil
}
