package job

import (
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/worker/agent"
)

// abortedTime is ample for a mount without a connection to refuse a call.
const abortedTime = 500 * time.Millisecond

// ErrViewEnded counts as a failed read, since no agent hears of the reads that fail after it.
var ErrViewEnded = errors.New("the view ended while the job ran, so its reads may have failed")

// Reads watches for a job's first failed read.
type Reads struct {
	cfg *config.Config
	use string
	// Failed ends at that read, and its cause says which it was.
	Failed context.Context
	fail   context.CancelCauseFunc
}

// WatchReads watches a use of a view, whose mount is tree, until ctx ends.
func WatchReads(ctx context.Context, cfg *config.Config, use string, tree *os.File) *Reads {
	r := &Reads{cfg: cfg, use: use}
	r.Failed, r.fail = context.WithCancelCause(context.Background())
	go func() {
		for !r.ask(ctx, true) && ctx.Err() == nil {
			if hasEnded(tree) {
				r.fail(ErrViewEnded)
				return
			}
			monitor.Sleep(ctx, abortedTime/2)
		}
	}()
	return r
}

// hasEnded waits while no agent runs. So do reads, and so none fails unheard.
func hasEnded(tree *os.File) (ended bool) {
	if raw, err := tree.SyscallConn(); err == nil { // These fail once the job is over.
		_ = raw.Control(func(fd uintptr) { ended = errors.Is(probe(int(fd)), unix.ENOTCONN) })
	}
	return ended
}

// ask reports whether the agent answered.
func (r *Reads) ask(ctx context.Context, wait bool) bool {
	what, err := agent.FailedRead(ctx, r.cfg, r.use, wait)
	if what != "" {
		r.fail(errors.New(what))
	}
	return err == nil
}

// Check returns the failure of any read that has returned by now.
func (r *Reads) Check() error {
	ctx, cancel := context.WithTimeout(r.Failed, returnTimeout)
	defer cancel()
	if !r.ask(ctx, false) {
		monitor.Sleep(ctx, abortedTime)
	}
	return context.Cause(r.Failed)
}
