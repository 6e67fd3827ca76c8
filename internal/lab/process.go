package lab

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// deathWait bounds the wait for a killed process, which may be stuck in a sync.
const deathWait = time.Minute

func (c *Cluster) pidFile(name string) string { return filepath.Join(c.Dir, "run", name+".pid") }

// identify returns what tells a process from a later one with the same id.
func identify(pid int) (started uint64, alive bool) {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return 0, false
	}
	stat, err := p.Stat()
	// The first thread is a zombie before the others have let go of their files.
	return stat.Starttime, err == nil && (stat.State != "Z" || stat.NumThreads > 1)
}

// PID returns the id of a process of the lab, or 0 if it isn't running.
func (c *Cluster) PID(name string) int {
	text, _ := os.ReadFile(c.pidFile(name))
	var pid int
	var recorded uint64
	if _, err := fmt.Sscan(string(text), &pid, &recorded); err != nil {
		return 0
	}
	if started, alive := identify(pid); !alive || started != recorded {
		return 0
	}
	return pid
}

func (c *Cluster) running() bool {
	names, _ := c.Names(All)
	return slices.ContainsFunc(names, func(name string) bool { return c.PID(name) != 0 })
}

// Program returns the binary of the lab's processes.
func (c *Cluster) Program() Program {
	self, _ := os.Executable() // Without it, each start fails.
	return Program(cmp.Or(c.Options.Program, self))
}

func (c *Cluster) spawned(name string) bool {
	_, err := os.Stat(c.pidFile(name))
	return err == nil
}

// spawn starts a process that outlives this one.
func (c *Cluster) spawn(name string) error {
	args := map[string][]string{
		Link: {"lab", "link", c.Dir, "serve"}, Source: {"source"}, Reader: {"source"}, "catalog": {"node"}, "store": {"node"}, "worker": {"agent"},
	}[KindOf(name)]
	if name != Link {
		args = append(args, "--config", c.Config(name))
	}
	log, err := os.OpenFile(c.Log(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(string(c.Program()), args...)
	// Linux may share cores equally among sessions, whatever their threads' nice values. Agents
	// stay in one, so that their jobs take turns as the views of one agent do.
	agent := KindOf(name) == "worker"
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = "/", log, log, &syscall.SysProcAttr{Setsid: !agent, Setpgid: agent}
	if c.Cgroup != "" {
		cgroup, err := c.openCgroup(name)
		if err != nil {
			return err
		}
		defer cgroup.Close()
		cmd.SysProcAttr.UseCgroupFD, cmd.SysProcAttr.CgroupFD = true, int(cgroup.Fd())
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	started, _ := identify(cmd.Process.Pid)
	go func() { _ = cmd.Wait() }() // Its end shows in PID, and its reason in the log.
	return os.WriteFile(c.pidFile(name), fmt.Appendln(nil, cmd.Process.Pid, started), 0o644)
}

// exited returns an error with the last words of a process that isn't running.
func (c *Cluster) exited(name string) error {
	if c.PID(name) != 0 {
		return nil
	}
	log, _ := os.ReadFile(c.Log(name))
	log = bytes.TrimSpace(log)
	return fmt.Errorf("%s stopped: %s", name, bytes.TrimPrefix(log[bytes.LastIndexByte(log, '\n')+1:], []byte("farsnap: ")))
}

// Signal sends a signal to those of who that are running.
func (c *Cluster) Signal(who string, signal syscall.Signal) error {
	names, err := c.Names(who)
	for _, name := range names {
		if pid := c.PID(name); pid != 0 {
			if e := syscall.Kill(pid, signal); e != nil && !errors.Is(e, syscall.ESRCH) {
				err = errors.Join(err, fmt.Errorf("signal %s: %w", name, e))
			}
		}
	}
	return err
}

// Pause freezes who, and returns when they have stopped.
func (c *Cluster) Pause(who string) error { return c.halt(who, syscall.SIGSTOP, frozen) }

// Resume undoes Pause.
func (c *Cluster) Resume(who string) error { return c.Signal(who, syscall.SIGCONT) }

// Kill sends SIGKILL to who, and returns when they are gone.
func (c *Cluster) Kill(who string) error {
	return c.halt(who, syscall.SIGKILL, func(int) bool { return false })
}

// Terminate sends SIGTERM to who, and returns when they are gone.
func (c *Cluster) Terminate(who string) error {
	return c.halt(who, syscall.SIGTERM, func(int) bool { return false })
}

// halt sends a signal, and waits until each process is gone or halted.
func (c *Cluster) halt(who string, signal syscall.Signal, halted func(pid int) bool) error {
	if err := c.Signal(who, signal); err != nil {
		return err
	}
	names, _ := c.Names(who)
	deadline := time.Now().Add(deathWait)
	for _, name := range names {
		for pid := c.PID(name); pid != 0 && !halted(pid); pid = c.PID(name) {
			if time.Now().After(deadline) {
				return fmt.Errorf("%s still runs %v after %s", name, deathWait, unix.SignalName(signal))
			}
			time.Sleep(pollInterval)
		}
	}
	return nil
}

// frozen reports whether no thread of a process can run. They go on until one of
// them has been scheduled to take the signal.
func frozen(pid int) bool {
	threads, _ := procfs.AllThreads(pid)
	return !slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && (stat.State == "R" || stat.State == "S")
	})
}
