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

// spawn starts a process that outlives this one.
func (c *Cluster) spawn(name string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	args := map[string][]string{
		link: {"lab", "link", c.Dir, "serve"}, Source: {"source"}, "catalog": {"node"}, "store": {"node"}, "worker": {"agent"},
	}[kindOf(name)]
	if name != link {
		args = append(args, "--config", c.Config(name))
	}
	log, err := os.OpenFile(c.Log(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(cmp.Or(c.Options.Program, self), args...)
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = "/", log, log, &syscall.SysProcAttr{Setsid: true}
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

// Pause freezes who.
func (c *Cluster) Pause(who string) error { return c.Signal(who, syscall.SIGSTOP) }

// Resume undoes Pause.
func (c *Cluster) Resume(who string) error { return c.Signal(who, syscall.SIGCONT) }

// Kill sends SIGKILL to who, and returns when they are gone.
func (c *Cluster) Kill(who string) error {
	if err := c.Signal(who, syscall.SIGKILL); err != nil {
		return err
	}
	names, _ := c.Names(who)
	deadline := time.Now().Add(deathWait)
	for _, name := range names {
		for c.PID(name) != 0 {
			if time.Now().After(deadline) {
				return fmt.Errorf("%s hasn't ended %v after SIGKILL", name, deathWait)
			}
			time.Sleep(pollInterval)
		}
	}
	return nil
}
