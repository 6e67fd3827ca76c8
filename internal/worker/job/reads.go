package job

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/agent"
)

// abortedTime is ample for a mount without a connection to refuse a call.
const abortedTime = 500 * time.Millisecond

// ErrViewEnded counts as a failed read, since no agent hears of the reads that fail after it.
var ErrViewEnded = errors.New("the view ended while the job ran, so its reads may have failed")

var errIdle = errors.New("the shell's view has been idle for too long")

// misled is a failure that the job can't have noticed: it may have read a file before an audit found that wrong.
type misled struct{ error }

// Reads watches for a job's first failed read.
type Reads struct {
	cfg     *config.Config
	use     string
	out     io.Writer
	toldGap sync.Once
	// Failed ends at that read, and its cause says which it was.
	Failed context.Context
	fail   context.CancelCauseFunc
}

// WatchReads watches a use of a view, whose mount is tree, until ctx ends. It tells out of the first error that fails no job.
func WatchReads(ctx context.Context, cfg *config.Config, use string, tree *os.File, out io.Writer) *Reads {
	r := &Reads{cfg: cfg, use: use, out: out}
	r.Failed, r.fail = context.WithCancelCause(context.Background())
	go func() {
		for r.ask(ctx, true) != nil && ctx.Err() == nil {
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

// ask fails unless the agent answers.
func (r *Reads) ask(ctx context.Context, wait bool) error {
	for orGap := true; ; orGap = false {
		reply, err := agent.FailedRead(ctx, r.cfg, &pb.FailedReadRequest{Use: r.use, Wait: wait, OrGap: orGap, OrIdle: true})
		if err != nil {
			return err
		}
		if reply.Gap != "" {
			r.toldGap.Do(func() {
				fmt.Fprintf(r.out, "farsnap: %s; another user may have made that gap, so the job goes on without those files\n", reply.Gap)
			})
		}
		if reply.Misled {
			r.fail(misled{errors.New(reply.What)})
		} else if reply.What != "" {
			r.fail(errors.New(reply.What))
		} else if reply.Idle {
			r.fail(errIdle)
		}
		if reply.What != "" || reply.Idle || !wait {
			return nil
		}
	}
}

// Check returns the failure of any read that has returned by now.
func (r *Reads) Check() error {
	ctx, cancel := context.WithTimeout(r.Failed, returnTimeout)
	defer cancel()
	if r.ask(ctx, false) != nil {
		monitor.Sleep(ctx, abortedTime)
	}
	return context.Cause(r.Failed)
}
