package fusefs

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// The kernel drops the error of its read-ahead, and has each reader of the page ask
// again in turn. A request doesn't say how long that reader has been waiting, so it gets
// the whole read timeout, unless a census has seen it asleep that long ago.
//
// A page fault, though, starts afresh if a signal came while it waited. A thread that
// gets signals all the time, as Go's and profiled ones do, would never get its SIGBUS.
// So a reader that has itself waited out the timeout for a page, with a signal
// pending, isn't kept waiting when it comes straight back for it. The fault ends
// only after two tries with no signal, so if one meets even that short try, the next are refused at once.
const (
	// retryWindow is how soon after a failure the next request for the page comes.
	retryWindow = 100 * time.Millisecond
	// faultWindow is that for a fault that starts afresh. The signal may have been Go's
	// scheduler, and every other busy goroutine then has its turn first.
	faultWindow = 10 * time.Second
	// retryTimeout is enough for data that has arrived since.
	retryTimeout = 2 * time.Millisecond
	// hurryTime is how long a fault's tries are refused at once, before one looks for the data again.
	hurryTime = retryWindow
	// followedTries is for how many of a fault's tries its stage is read. That slows a try, and amid
	// very frequent signals only quick ones end the fault.
	followedTries = 100
)

var errJustFailed = errors.New("a read of this page has just failed")

// A reader is a process and the place in it that waits: the stack pointer, the
// instruction and any system call. A thread's id won't do, since goroutines take turns
// on a thread and move between threads.
type reader struct{ process, place string }

// running is the place of a thread that has a core, or waits for one.
const running = "running\n"

// readerOn returns the reader that waits on a thread. If the kernel won't show the
// place, the thread stands for it, so that it still gets its SIGBUS.
func readerOn(t thread) reader {
	place, err := t.read("syscall")
	// A request can get here before its thread has gone to sleep.
	for began := time.Now(); place == running && time.Since(began) < retryWindow; {
		time.Sleep(retryTimeout / 10)
		place, err = t.read("syscall")
	}
	status, statusErr := t.read("status")
	if err != nil || statusErr != nil {
		return reader{place: fmt.Sprint("thread ", t)}
	}
	return reader{process: field(status, "Tgid"), place: place}
}

// faulting reports whether the reader waits in a page fault, and not in a system call.
func (r reader) faulting() bool { return strings.HasPrefix(r.place, "-1 ") }

// unseen reports whether the kernel wouldn't show where the reader waits.
func (r reader) unseen() bool { return r.process == "" }

// failures lists the readers that have waited out the timeout for a page, and may be back.
type failures struct {
	mu       sync.Mutex
	expected map[failure]*tries
}

// tries is what is known of a reader's returns for a page.
type tries struct {
	until, hurriedUntil time.Time
	count               int
	// These are the fault stages of its first try, and of its latest if no signal met that.
	first, latest string
}

type failure struct {
	node, offset uint64
	reader
}

// waited returns the readers that have waited out the timeout for in's page, and whether
// a request for that page has just failed.
func (f *failures) waited(in *fuse.ReadIn) (readers []reader, again bool) {
	if int(in.Size) > os.Getpagesize() {
		return nil, false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for failed, t := range f.expected {
		if time.Now().After(t.until) {
			delete(f.expected, failed)
		} else if failed.node == in.NodeId && failed.offset == in.Offset {
			readers, again = append(readers, failed.reader), true
		}
	}
	return readers, again
}

// add notes a failure. The readers that had waited before it have queued behind it.
func (f *failures) add(c *call, queued []reader) {
	in := &c.in
	if int(in.Size) > os.Getpagesize() {
		return
	}
	f.expect(in, reader{}, faultWindow) // Readers that nobody knows of may have, too.
	for _, r := range queued {
		f.expect(in, r, retryWindow)
	}
	if c.interrupted.Load() { // Read-ahead never is, so the thread did wait.
		if r := readerOn(thread(in.Pid)); r.faulting() {
			f.expect(in, r, faultWindow)
		} else if r.unseen() {
			f.expect(in, r, retryWindow)
		}
	}
}

func (f *failures) expect(in *fuse.ReadIn, r reader, within time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.expected == nil {
		f.expected = map[failure]*tries{}
	}
	key, until := failure{in.NodeId, in.Offset, r}, time.Now().Add(within)
	if t := f.expected[key]; t == nil {
		f.expected[key] = &tries{until: until}
	} else if until.After(t.until) {
		t.until = until
	}
}

func (f *failures) hurry(c *call, r reader) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if t := f.expected[failure{c.in.NodeId, c.in.Offset, r}]; t != nil {
		t.hurriedUntil = time.Now().Add(hurryTime)
	}
}

func (f *failures) hurried(c *call, r reader) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	t := f.expected[failure{c.in.NodeId, c.in.Offset, r}]
	return t != nil && time.Now().Before(t.hurriedUntil)
}

// followed reports whether to read the stage of a reader's fault. Among other readers it would
// mislead, since a try that waits behind one makes no request.
func (f *failures) followed(c *call, r reader) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	for other := range f.expected {
		if other.node == c.in.NodeId && other.offset == c.in.Offset && other.reader != r && other.reader != (reader{}) {
			return false
		}
	}
	t := f.expected[failure{c.in.NodeId, c.in.Offset, r}]
	return t != nil && t.count < followedTries
}

// back notes that a reader has come back. Without another signal, its last try follows at once.
// After that one it is forgotten, so that its next fault has a timeout of its own.
//
// A fault's last two tries share a stage, and its first has another. Counting tries won't do: a signal
// just after a reply restarts the fault unseen, and the reader would wait for another timeout.
func (f *failures) back(c *call, r reader, stage string, signalled bool) {
	key := failure{c.in.NodeId, c.in.Offset, r}
	f.mu.Lock()
	defer f.mu.Unlock()
	t := f.expected[key]
	if t == nil {
		return
	}
	t.count++
	t.first = cmp.Or(t.first, stage)
	switch {
	case stage != "" && stage != t.first && stage == t.latest:
		delete(f.expected, key)
	case signalled:
		t.latest = ""
	default:
		t.latest = stage
		if until := time.Now().Add(retryWindow); until.Before(t.until) {
			t.until = until
		}
	}
}
