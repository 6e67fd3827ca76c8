package fusefs

import (
	"os"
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
// So a thread that has itself waited out the timeout for a page, with a signal
// pending, isn't kept waiting when it comes straight back for it.
const (
	// retryWindow is how soon after a failure the next request for the page comes.
	retryWindow = 100 * time.Millisecond
	// retryPatience is enough for data that has arrived since.
	retryPatience = 2 * time.Millisecond
)

// failures lists the pages on which such threads failed within retryWindow.
type failures struct {
	mu     sync.Mutex
	recent []failure
}

type failure struct {
	node, offset uint64
	at           time.Time
	threads      []uint32
}

// waited returns the threads that have waited out the timeout for in's page.
func (f *failures) waited(in *fuse.ReadIn) []uint32 {
	if int(in.Size) > os.Getpagesize() {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.recent = slices.DeleteFunc(f.recent, func(r failure) bool { return time.Since(r.at) > retryWindow })
	for _, r := range slices.Backward(f.recent) {
		if r.node == in.NodeId && r.offset == in.Offset {
			return r.threads
		}
	}
	return nil
}

// add notes a failure. The threads that had waited before it have queued behind it.
func (f *failures) add(in *fuse.ReadIn, threads []uint32, interrupted <-chan struct{}) {
	select {
	case <-interrupted: // Read-ahead never is, so the thread did wait.
		threads = append(slices.Clip(threads), in.Pid)
	default:
	}
	if len(threads) > 0 && int(in.Size) <= os.Getpagesize() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.recent = append(f.recent, failure{node: in.NodeId, offset: in.Offset, at: time.Now(), threads: threads})
	}
}
