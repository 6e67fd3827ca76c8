package fusefs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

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

// call is the context of one request. It ends if the mount does, or if the thread
// behind the request gets a fatal signal. Other signals don't end it: programs
// don't expect EINTR from files, and in a page fault it would become SIGBUS.
//
// Most requests never wait. One that may calls Done first, and only then does it
// get a goroutine to watch it and a worker to stand in for its own.
type call struct {
	context.Context // the mount's
	interrupted     <-chan struct{}
	thread          uint32
	beforeWait      func()

	mu       sync.Mutex
	watched  context.Context
	cancel   context.CancelCauseFunc
	finished bool
}

func (f *FS) begin(interrupted <-chan struct{}, in *fuse.InHeader) *call {
	return &call{Context: f.live, interrupted: interrupted, thread: in.Pid, beforeWait: f.beforeWait}
}

func (c *call) Done() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.watched == nil {
		c.watched, c.cancel = context.WithCancelCause(c.Context)
		if c.finished {
			c.cancel(errFinished)
		} else {
			c.beforeWait()
			go c.watch()
		}
	}
	return c.watched.Done()
}

func (c *call) Err() error { return c.current().Err() }

// Value lets package context attach children without a goroutine for each.
func (c *call) Value(key any) any { return c.current().Value(key) }

func (c *call) current() context.Context {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.watched == nil {
		return c.Context
	}
	return c.watched
}

func (c *call) watch() {
	select {
	case <-c.watched.Done():
		return
	case <-c.interrupted:
	}
	for !dying(c.thread) {
		select {
		case <-c.watched.Done():
			return
		case <-time.After(signalCheckInterval):
		}
	}
	c.cancel(errKilled)
}

// finish ends the call. It is the one place where errors become errnos. None
// becomes ENOENT: failing to find out doesn't show that a name is absent.
func (c *call) finish(err error) fuse.Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.finished = true
	killed := false
	if c.watched != nil {
		c.cancel(errFinished)
		killed = errors.Is(context.Cause(c.watched), errKilled)
	}
	switch {
	case err == nil:
		return fuse.OK
	case killed:
		return fuse.EINTR
	case errors.Is(err, view.ErrStale):
		return fuse.Status(unix.ESTALE)
	}
	if c.Context.Err() == nil {
		failedRequests.Inc()
		logFailure.Do(func() { slog.Warn("a request on a mount failed with EIO", "pid", c.thread, "error", err) })
	}
	return fuse.EIO
}

// dying reports whether a thread has a fatal signal to take, or can't be seen.
func dying(thread uint32) bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", thread))
	if err != nil {
		return true
	}
	signals := func(field string) uint64 {
		_, rest, _ := strings.Cut(string(status), "\n"+field+":\t")
		hex, _, _ := strings.Cut(rest, "\n")
		set, _ := strconv.ParseUint(hex, 16, 64)
		return set
	}
	// Unless they are caught, all signals but these end a process.
	const harmless = 1<<(unix.SIGCHLD-1) | 1<<(unix.SIGCONT-1) | 1<<(unix.SIGURG-1) | 1<<(unix.SIGWINCH-1) |
		1<<(unix.SIGSTOP-1) | 1<<(unix.SIGTSTP-1) | 1<<(unix.SIGTTIN-1) | 1<<(unix.SIGTTOU-1)
	return (signals("SigPnd")|signals("ShdPnd"))&^(signals("SigBlk")|signals("SigIgn")|signals("SigCgt")|harmless) != 0
}
