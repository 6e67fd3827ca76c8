package fusefs

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// The kernel drops the error of its read-ahead, and has each reader of the page ask
// again in turn. Nothing says how long that reader has been waiting, so it gets the
// whole read timeout.
//
// A page fault, though, starts afresh if a signal came while it waited. A thread that
// gets signals all the time, as Go's and profiled ones do, would never get its SIGBUS.
// So a reader that has itself waited out the timeout for a page, with a signal
// pending, isn't kept waiting when it comes straight back for it.
const (
	// retryWindow is how soon after a failure the next request for the page comes.
	retryWindow = 100 * time.Millisecond
	// retryPatience is enough for data that has arrived since.
	retryPatience = 2 * time.Millisecond
)

// A reader is a process and the place in it that waits: the stack pointer, the
// instruction and any system call. A thread's id won't do, since goroutines take turns
// on a thread and move between threads.
type reader struct{ process, place string }

var processLine = regexp.MustCompile(`(?m)^Tgid:.*`)

// readerOn returns the reader that waits on a thread. If the kernel won't show the
// place, the thread stands for it, so that it still gets its SIGBUS.
func readerOn(thread uint32) reader {
	dir := fmt.Sprint("/proc/", thread)
	place, err := os.ReadFile(dir + "/syscall")
	// A request can get here before its thread has gone to sleep.
	for began := time.Now(); string(place) == "running\n" && time.Since(began) < retryWindow; {
		time.Sleep(retryPatience / 10)
		place, err = os.ReadFile(dir + "/syscall")
	}
	status, statusErr := os.ReadFile(dir + "/status")
	if err != nil || statusErr != nil {
		return reader{place: dir}
	}
	return reader{process: string(processLine.Find(status)), place: string(place)}
}

// failures lists the pages on which such readers failed within retryWindow.
type failures struct {
	mu     sync.Mutex
	recent []failure
}

type failure struct {
	node, offset uint64
	at           time.Time
	readers      []reader
}

// waited returns the readers that have waited out the timeout for in's page.
func (f *failures) waited(in *fuse.ReadIn) []reader {
	if int(in.Size) > os.Getpagesize() {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.recent = slices.DeleteFunc(f.recent, func(r failure) bool { return time.Since(r.at) > retryWindow })
	for _, r := range slices.Backward(f.recent) {
		if r.node == in.NodeId && r.offset == in.Offset {
			return r.readers
		}
	}
	return nil
}

// add notes a failure. The readers that had waited before it have queued behind it.
func (f *failures) add(in *fuse.ReadIn, readers []reader, interrupted <-chan struct{}) {
	select {
	case <-interrupted: // Read-ahead never is, so the thread did wait.
		readers = append(slices.Clip(readers), readerOn(in.Pid))
	default:
	}
	if len(readers) > 0 && int(in.Size) <= os.Getpagesize() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.recent = append(f.recent, failure{node: in.NodeId, offset: in.Offset, at: time.Now(), readers: readers})
	}
}
