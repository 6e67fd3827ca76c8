package fusefs

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"farsnap/internal/model/tree"
	"farsnap/internal/reader/view"
)

// signalCheckInterval is how often a call that has been interrupted looks whether
// its thread is dying. The kernel reports only the first signal.
const signalCheckInterval = 20 * time.Millisecond

var (
	errKilled   = errors.New("the calling process was killed")
	errFinished = errors.New("the request has been answered")

	logFailure = rate.Sometimes{Interval: time.Second}
)

// refusal is an errno that is the right answer. Any other error is a failure to answer,
// even if it wraps an errno.
type refusal unix.Errno

func (r refusal) Error() string { return unix.Errno(r).Error() }

// call is one request, and its context. It ends if the mount does, or if the thread
// behind the request gets a fatal signal. Other signals don't end it: programs
// don't expect EINTR from files, and in a page fault it would become SIGBUS.
//
// Most requests never wait, and a worker uses one call for all of those. One that may wait
// calls Done first. Only then does it join the waiting calls, and get a worker to stand in
// for its own. Such a call isn't used again.
type call struct {
	server      *server
	hands       *hands      // of its worker, if it has one
	in          fuse.ReadIn // only the header, but for reads, listings, attributes and seeks
	entry       tree.Entry  // here to spare an allocation
	interrupted atomic.Bool
	ahead       bool // it is a loader's

	mu      sync.Mutex
	running bool
	wait    context.Context // nil before Done
	cancel  context.CancelCauseFunc
}

func (c *call) begin(in *fuse.ReadIn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.in, c.running = *in, true
}

func (c *call) Done() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.wait == nil && !c.running {
		return finished.Done()
	}
	if c.wait == nil {
		c.wait, c.cancel = context.WithCancelCause(c.server.fs.live)
		if c.server.fs.waiting.add(c) {
			go c.server.fs.watchForDeaf()
		}
		if c.hands != nil {
			c.hands.set(0)
		}
		if c.in.Opcode == opLookup {
			c.server.fs.unlocker.watch(c.server.fs)
		}
		c.server.working.Add(-1)
		c.server.ensureIdle()
	}
	return c.wait.Done()
}

var finished = func() context.Context {
	ctx, cancel := context.WithCancelCause(context.Background())
	cancel(errFinished)
	return ctx
}()

func (*call) Deadline() (time.Time, bool) { return time.Time{}, false }

func (c *call) Err() error { return c.current().Err() }

// Value lets package context attach children without a goroutine for each.
func (c *call) Value(key any) any { return c.current().Value(key) }

func (c *call) current() context.Context {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.wait != nil:
		return c.wait
	case c.running:
		return c.server.fs.live
	}
	return finished
}

func (c *call) waited() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.wait != nil
}

// endIfKilled watches the thread of a waiting call that has been interrupted.
func (c *call) endIfKilled() {
	for !thread(c.in.Pid).dying() {
		select {
		case <-c.wait.Done():
			return
		case <-time.After(signalCheckInterval):
		}
	}
	c.cancel(errKilled)
}

// finish ends the call.
func (c *call) finish(err error) unix.Errno {
	errno := c.errno(err)
	if errno == unix.EIO && c.Err() == nil {
		failedRequests.Inc()
		logFailure.Do(func() { slog.Warn("a request on a mount failed with EIO", "pid", c.in.Pid, "error", err) })
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.running = false
	if c.wait != nil {
		if c.hands != nil {
			c.hands.set(c.in.Pid)
		}
		c.server.fs.waiting.remove(c)
		c.cancel(errFinished)
	}
	return errno
}

// errno is the one place where errors become errnos. No failure becomes ENOENT: failing
// to find out doesn't show that a name is absent.
func (c *call) errno(err error) unix.Errno {
	if err == nil {
		return 0
	}
	if refused, ok := errors.AsType[refusal](err); ok {
		return unix.Errno(refused)
	}
	switch cause := context.Cause(c.current()); {
	case errors.Is(cause, errKilled), errors.Is(cause, errShed):
		return unix.EINTR
	case c.server.fs.live.Err() != nil:
		return unix.ENOTCONN
	case errors.Is(err, view.ErrStale):
		return unix.ESTALE
	}
	return unix.EIO
}
