package agent

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

const (
	// probeWait is how long a status waits for a fresh answer.
	probeWait = 500 * time.Millisecond
	// A waiting job is told of a write that has taken slowWrite. One that has taken stalledWrite is a problem.
	slowWrite, stalledWrite = 3 * time.Second, 10 * time.Second

	diskRemedy = "root must make room on the file system of agent.dir, or mend it; running jobs go on"
)

// diskProbe finds out whether agent.dir takes the writes that a new view needs.
type diskProbe struct {
	dir string // agent.dir

	mu    monitor.Monitor
	began time.Time // zero unless a probe is under way
	err   error     // of the last
}

// start doesn't wait.
func (d *diskProbe) start() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.began.IsZero() {
		return
	}
	d.began = time.Now()
	go func() {
		dir := filepath.Join(d.dir, ".farsnap-probe")
		err := os.MkdirAll(dir, 0o700)
		if err == nil {
			err = durable.WriteFile(filepath.Join(dir, "file"), make([]byte, 4096), 0o600)
		}
		err = errors.Join(err, os.RemoveAll(dir))
		d.mu.Update(func() { d.began, d.err = time.Time{}, err })
	}()
}

// check returns what is wrong with the disk, if anything, and whether it is slow.
func (d *diskProbe) check(ctx context.Context) (problem *pb.Problem, slow bool) {
	d.start()
	d.mu.AwaitFor(ctx, probeWait, func() bool { return d.began.IsZero() })
	d.mu.Lock()
	defer d.mu.Unlock()
	var waited time.Duration
	if !d.began.IsZero() {
		waited = time.Since(d.began)
	}
	switch {
	case waited >= stalledWrite:
		problem = &pb.Problem{What: fmt.Sprintf("a write to agent.dir, %q, has waited for %v", d.dir, waited.Round(time.Second)), Remedy: diskRemedy}
	case d.err != nil:
		problem = &pb.Problem{What: fmt.Sprintf("agent.dir can't be written: %v", d.err), Remedy: diskRemedy}
	}
	return problem, waited >= slowWrite
}
