package fusefs

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/access"
	"farsnap/internal/reader/view"
)

// lastPush is how long Drain waits for a loader that it has killed. Its pushes end once their pages' reads have failed.
const lastPush = time.Second

var loaderRequests = promauto.NewCounter(prometheus.CounterOpts{
	Name: "farsnap_fuse_loader_requests_total", Help: "Requests that loaders have made, and so no job has waited for.",
})

// Loader is what a mount needs of a loader.Loader.
type Loader interface {
	Threads() []uint32
	Core() int
	Owns(thread uint32) bool
	Kill(wait time.Duration) (gone bool)
}

// Admit has the requests of a loader answered without a wait, in place of any earlier one's. Its failures are no job's.
func (f *FS) Admit(l Loader) {
	f.loader.Store(&l) // It stays, for the requests that the loader leaves behind.
}

// Push calls push, which has the admitted loader put pages of those nodes in the kernel. It fails once the mount is ending.
func (f *FS) Push(nodes []uint64, push func() error) error {
	f.noteCached(nodes...)
	if err := f.live.Err(); err != nil {
		return err
	}
	defer f.under.notePush(nodes)()
	return push()
}

// endLoader keeps more pages from coming.
func (f *FS) endLoader() {
	if l := f.loader.Load(); l != nil {
		(*l).Kill(lastPush)
	}
}

// Reader returns a thread that has lately read from the mount, and its user, if that still lives.
func (f *FS) Reader() (id int, user access.User, known bool) {
	t := thread(f.reader.Load())
	user, known = t.user()
	return int(t), user, known
}

// TopHandle returns what a file handle of the view's top has.
func (f *FS) TopHandle() (node, generation uint64) { return topNode, f.root.Gen }

// lookupContext returns the one with which the view is asked for a name.
func (c *call) lookupContext() context.Context {
	if c.ahead {
		return view.Ahead
	}
	return c
}

// loaderOf returns the loader that has, or had, a thread, or else nil.
func (f *FS) loaderOf(thread uint32) Loader {
	if l := f.loader.Load(); l != nil && slices.Contains((*l).Threads(), thread) {
		return *l
	}
	return nil
}

// dispatchAny is dispatch for a request that may be a loader's.
func (f *FS) dispatchAny(c *call, request, out []byte) (int, error) {
	if c.in.Opcode == opRead { // A loader reads nothing.
		f.reader.Store(c.in.Pid)
	} else if l := f.loaderOf(c.in.Pid); l != nil {
		loaderRequests.Inc()
		c.ahead = true
		n, err := f.dispatch(c, request, out)
		c.ahead = false
		if _, refused := errors.AsType[refusal](err); err == nil || refused {
			return n, err
		} else if l.Owns(c.in.Pid) {
			return 0, refusal(unix.EINTR) // With any other error, the kernel may forget a name that it has.
		}
	}
	return f.dispatch(c, request, out)
}
