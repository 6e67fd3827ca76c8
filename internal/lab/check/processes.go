package check

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
)

// clientProcesses has one `lab check record` for each worker. They aren't part of
// the checker's process, so that a partition can cut them off with their worker.
type clientProcesses struct {
	mu       sync.Mutex
	byWorker map[string]*os.Process
	ended    chan error
}

func (c *clientProcesses) names() map[int]string {
	c.mu.Lock()
	defer c.mu.Unlock()
	names := map[int]string{}
	for name, process := range c.byWorker {
		names[process.Pid] = name
	}
	return names
}

func (c *clientProcesses) signal(signal os.Signal) {
	for _, process := range c.byWorker {
		_ = process.Signal(signal) // It may have ended.
	}
}

func (r *rig) startClients() error {
	c := &r.clients
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byWorker, c.ended = map[string]*os.Process{}, make(chan error, workers)
	r.undo(func() error { c.signal(os.Kill); return nil })
	for i := range r.workers() {
		name, cfg, mounts := fmt.Sprintf("worker-%d", i), r.lab.WorkerConfig(0), 0
		if r.lab.Options.Workers > 0 {
			cfg, mounts = r.lab.WorkerConfig(i), 2
		}
		cmd := r.helper("record", filepath.Join(r.dir, name+".record"), "--config", cfg, "--name", name,
			"--for=0", fmt.Sprint("--mounts=", mounts), "--library=2", fmt.Sprint("--rate=", r.options.Rate), fmt.Sprint("--seed=", r.rand.Uint64()))
		if err := r.startHelper("clients-of-"+name, cmd); err != nil {
			return err
		}
		c.byWorker[name] = cmd.Process
		go func() { c.ended <- cmd.Wait() }()
	}
	return nil
}

// helper returns a verb of `lab check`.
func (r *rig) helper(args ...string) *exec.Cmd {
	cmd := exec.Command(r.options.Program, append([]string{"lab", "check"}, args...)...)
	cmd.Env = append(os.Environ(), "TMPDIR="+filepath.Join(r.dir, "run")) // for the mount points
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return cmd
}

// startHelper starts one, with a log of that name.
func (r *rig) startHelper(name string, cmd *exec.Cmd) error {
	log, err := os.Create(r.lab.Log(name))
	if err != nil {
		return err
	}
	defer log.Close()
	cmd.Stderr = log
	return cmd.Start()
}

// finishClients has the clients open their last views, and waits for them.
func (r *rig) finishClients(ctx context.Context) error {
	r.clients.signal(syscall.SIGTERM)
	ctx, cancel := context.WithTimeout(ctx, healTimeout+attemptTime)
	defer cancel()
	for range r.workers() {
		select {
		case err := <-r.clients.ended:
			if err != nil {
				r.record.note(event{Kind: crashed, Who: "a process of clients", What: err.Error()})
			}
		case <-ctx.Done():
			return errors.New("the clients didn't end")
		}
	}
	return nil
}
