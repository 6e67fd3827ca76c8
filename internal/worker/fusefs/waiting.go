package fusefs

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"
)

// The kernel makes every first read of a page as read-ahead, which takes one of
// maxBackground slots until it is answered. Killing the reader doesn't end it. So with the
// link cut, reads of cold files would take all slots, and hydrated files would wait.
//
// Read-ahead that has stalled is therefore failed, oldest first, once it holds over half of
// the slots. No program sees that error: the kernel drops it, and whoever needs the page asks
// again with a request that takes no slot.
const (
	maxStalledReads = maxBackground / 2
	// stallTime is several round trips, so that a long run of POSIX_FADV_WILLNEED on a
	// working link is slowed by the kernel's limit, and loses nothing.
	stallTime    = 500 * time.Millisecond
	shedInterval = stallTime / 5

	// resent marks the id of a request that a dead agent had read.
	resent = 1 << 63
)

var errShed = errors.New("too much read-ahead has stalled")

// waiting holds a mount's calls that wait.
type waiting struct {
	mu       sync.Mutex
	calls    map[uint64]waiter // by the request's id
	shedding bool
}

type waiter struct {
	*call
	since time.Time
}

func (w *waiting) add(c *call) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.calls == nil {
		w.calls = map[uint64]waiter{}
	}
	w.calls[c.in.Unique] = waiter{c, time.Now()}
	if len(w.calls) > maxStalledReads && !w.shedding {
		w.shedding = true
		go w.shed()
	}
}

func (w *waiting) remove(c *call) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.calls, c.in.Unique)
}

// interrupt reports whether the request is among those that wait.
func (w *waiting) interrupt(id uint64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	c, found := w.calls[id]
	if found && !c.interrupted.Swap(true) {
		go c.endIfKilled()
	}
	return found
}

// shed fails stalled read-ahead for as long as too many calls wait.
//
// A request doesn't say whether it is read-ahead, and failing any other read would reach the
// program. But a thread stays in FUSE until such a read is answered. So a read is read-ahead
// if its thread is elsewhere, or has two later requests. One is not enough: read-ahead that
// was held back for want of a slot is numbered late, though a thread has only one such.
func (w *waiting) shed() {
	for reads := w.crowd(); reads != nil; reads = w.crowd() {
		later := map[uint32]int{}
		for _, r := range reads {
			later[r.in.Pid]++
		}
		excess := len(reads) - maxStalledReads
		for _, r := range reads {
			if excess <= 0 || time.Since(r.since) < stallTime {
				break
			}
			later[r.in.Pid]--
			// The threads of other PID namespaces all have id 0.
			if r.in.Pid != 0 && (later[r.in.Pid] >= 2 || thread(r.in.Pid).outsideFUSE()) {
				r.cancel(errShed)
				excess--
			}
		}
		time.Sleep(shedInterval)
	}
}

// crowd returns the waiting reads in the order that they were made, or nil to end shed.
func (w *waiting) crowd() []waiter {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.calls) <= maxStalledReads {
		w.shedding = false
		return nil
	}
	reads := make([]waiter, 0, len(w.calls))
	for _, c := range w.calls {
		if c.in.Opcode == opRead {
			reads = append(reads, c)
		}
	}
	slices.SortFunc(reads, func(a, b waiter) int { return cmp.Compare(a.in.Unique&^resent, b.in.Unique&^resent) })
	return reads
}
