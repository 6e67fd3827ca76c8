package fusefs

import (
	"errors"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/access"
)

// opRunner is no operation. A line of a ledger that has it names a runner's thread.
const opRunner = 1 << 31

// Runner is what a mount needs of a runner.Runner.
type Runner interface {
	Threads() []uint32
	Owns(thread uint32) bool
}

// admitted is a runner, and the view that answers it.
type admitted struct {
	Runner
	view View
}

// Admit has a view that never waits answer the requests of a runner, in place of any earlier one. Its failures are no job's.
// The caller calls dismiss once it has ended the runner.
func (f *FS) Admit(r Runner, v View) (dismiss func()) {
	f.runner.Store(&admitted{r, v}) // It stays, for the read-ahead that the runner leaves behind.
	if f.ledger == nil {
		return func() {}
	}
	f.ledger.exempt(r.Threads())
	return func() { f.ledger.exempt(nil) }
}

// Reader returns the user of a thread that has lately read from the mount, if that still lives.
func (f *FS) Reader() (user access.User, known bool) { return thread(f.reader.Load()).user() }

// TopHandle returns what a file handle of the view's top has.
func (f *FS) TopHandle() (node, generation uint64) { return topNode, f.root.Gen }

// viewOf returns the view that answers a call.
func (f *FS) viewOf(c *call) View {
	if c.ahead != nil {
		return c.ahead
	}
	return f.view
}

// dispatchAny is dispatch for a request that may be a runner's.
func (f *FS) dispatchAny(c *call, request, out []byte) (int, error) {
	if r := f.runner.Load(); r != nil && slices.Contains(r.Threads(), c.in.Pid) {
		c.ahead = r.view
		n, err := f.dispatch(c, request, out)
		c.ahead = nil
		if _, refused := errors.AsType[refusal](err); err == nil || refused {
			return n, err
		} else if r.Owns(c.in.Pid) || unix.Kill(int(c.in.Pid), 0) == unix.ESRCH { // Read-ahead outlives its thread.
			return 0, refusal(unix.EINTR) // With any other error, the kernel may forget a name that it has.
		}
	} else if c.in.Opcode == opRead {
		f.reader.Store(c.in.Pid)
	}
	return f.dispatch(c, request, out)
}

// exempt lists the threads of a runner in place of the last one's. Aborted leaves out their requests.
func (l *Ledger) exempt(threads []uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pages == nil {
		return // It has been closed.
	}
	for _, text := range l.runner {
		clear(text)
	}
	l.free, l.runner = append(l.free, l.runner...), nil
	for _, t := range threads {
		if len(l.free) > 0 || l.grow() == nil {
			put(l.free[0], fuse.InHeader{Opcode: opRunner, Caller: fuse.Caller{Pid: t}})
			l.runner, l.free = append(l.runner, l.free[0]), l.free[1:]
		}
	}
}

// runnerThreads returns those that a ledger lists.
func runnerThreads(ledger []byte) (threads []uint32) {
	for ; len(ledger) >= lineSize; ledger = ledger[lineSize:] {
		if in := as[fuse.InHeader](ledger); in.Opcode == opRunner {
			threads = append(threads, in.Pid)
		}
	}
	return threads
}
