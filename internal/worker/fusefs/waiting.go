package fusefs

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"farsnap/internal/model/block"
)

// The kernel makes every first read of a page as read-ahead, which takes one of
// maxBackground slots until it is answered. Killing the reader doesn't end it. So with the
// link cut, reads of cold files would take all slots, and hydrated files would wait.
//
// Read-ahead that has stalled is therefore failed, oldest first, once it holds over half of
// the slots. No program sees that error: the kernel drops it, and whoever needs the page asks
// again with a request that takes no slot. It is also failed while all mounts together have too much.
const (
	maxStalledReads = maxBackground / 2
	// stallTime is several round trips, so that a long run of POSIX_FADV_WILLNEED on a
	// working link is slowed by the kernel's limit, and loses nothing.
	stallTime    = 500 * time.Millisecond
	shedInterval = stallTime / 5
	// joinedTime is how long read-ahead may wait for two blocks. Its readers then ask page by page.
	joinedTime = 2 * stallTime

	// busyTicks, of 10 ms, is more of a core than signals can cost a thread that waits for an answer.
	busyTicks = 5

	// resent marks the id of a request that a dead agent had read.
	resent = 1 << 63
)

var errShed = errors.New("stalled read-ahead is in the way")

// waiting holds a mount's calls that wait.
type waiting struct {
	load *Load

	mu       sync.Mutex
	calls    map[uint64]waiter // by the request's id
	shedding bool
	watched  bool // by watchForDeaf
}

type waiter struct {
	*call
	since time.Time
}

// mayBeReadAhead is false for a direct read, which alone names a lock owner, and for other requests.
func (c *call) mayBeReadAhead() bool {
	return c.in.Opcode == opRead && c.in.ReadFlags&fuse.READ_LOCKOWNER == 0
}

// joinsBlocks reports whether a read has parts of two blocks. Its pages stay locked until both
// have come, though one may be hydrated and be all that a program wants.
func (c *call) joinsBlocks() bool {
	return c.mayBeReadAhead() && c.in.Offset/block.Size != (c.in.Offset+uint64(max(c.in.Size, 1))-1)/block.Size
}

// add reports whether watchForDeaf must start.
func (w *waiting) add(c *call) (watch bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.calls == nil {
		w.calls = map[uint64]waiter{}
	}
	w.calls[c.in.Unique] = waiter{c, time.Now()}
	w.load.waiting.Add(1)
	if w.load.full() {
		w.shedOneLocked(c.in.Pid)
	}
	if (len(w.calls) > maxStalledReads || c.joinsBlocks() || w.load.full()) && !w.shedding {
		w.shedding = true
		go w.shed()
	}
	watch = c.mayBeReadAhead() && !w.watched
	w.watched = w.watched || watch
	return watch
}

// shedOneLocked fails the latest of a thread's reads that is surely read-ahead, by the reasoning of shed.
// So a thread that advises of many files adds no more than two requests, however fast it is.
func (w *waiting) shedOneLocked(thread uint32) {
	var own []waiter
	for _, c := range w.calls {
		if c.in.Pid == thread && thread != 0 && c.mayBeReadAhead() && c.wait.Err() == nil {
			own = append(own, c)
		}
	}
	if slices.SortFunc(own, inOrderMade); len(own) > 2 {
		own[len(own)-3].cancel(errShed)
	}
}

func inOrderMade(a, b waiter) int { return cmp.Compare(a.in.Unique&^resent, b.in.Unique&^resent) }

// reads returns the waiting reads that may lock pages, or nil to end watchForDeaf.
func (w *waiting) reads() (calls []waiter) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, c := range w.calls {
		if c.mayBeReadAhead() {
			calls = append(calls, c)
		}
	}
	w.watched = calls != nil
	return calls
}

func (w *waiting) remove(c *call) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.calls, c.in.Unique)
	w.load.waiting.Add(-1)
}

// since returns when a call began to wait.
func (w *waiting) since(c *call) time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.calls[c.in.Unique].since
}

// of returns the waiting calls of one kind.
func (w *waiting) of(opcode uint32) (calls []waiter) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, c := range w.calls {
		if c.in.Opcode == opcode {
			calls = append(calls, c)
		}
	}
	return calls
}

func (w *waiting) any() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.calls) > 0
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

// shed fails stalled read-ahead for as long as too much of it waits, or some that joins blocks.
//
// A request doesn't say whether it is read-ahead, and failing any other read would reach the
// program. But a thread stays in FUSE until such a read is answered. So a read is read-ahead
// if its thread is elsewhere, uses a core, waits for a request that surely is none, or has two later ones.
// One is not enough: read-ahead that was held back for want of a slot is numbered late, though
// a thread has only one such.
func (w *waiting) shed() {
	var ran map[uint64]int64 // by each request's thread, when it was first due
	for calls := w.crowd(); calls != nil; calls = w.crowd() {
		before := ran
		ran = map[uint64]int64{}
		hasRun := func(c waiter) bool {
			now := thread(c.in.Pid).ticks()
			first, seen := before[c.in.Unique]
			if !seen || first < 0 {
				first = now
			}
			ran[c.in.Unique] = first
			return now-first >= busyTicks
		}
		later, excess := map[uint32]int{}, -maxStalledReads
		for _, c := range calls {
			if later[c.in.Pid]++; c.mayBeReadAhead() {
				excess++
			} else {
				later[c.in.Pid] += 2
			}
		}
		for _, c := range calls {
			if !c.mayBeReadAhead() {
				continue
			}
			later[c.in.Pid]--
			waited := time.Since(c.since)
			due := excess > 0 && waited >= stallTime || c.joinsBlocks() && waited >= joinedTime ||
				w.load.full() && waited >= stallTime && thread(c.in.Pid).age() == 0 // Its thread has ended.
			// The threads of other PID namespaces all have id 0.
			if due && c.in.Pid != 0 && (later[c.in.Pid] >= 2 || thread(c.in.Pid).outsideFUSE() || hasRun(c)) {
				c.cancel(errShed)
				excess--
			}
		}
		time.Sleep(shedInterval)
	}
}

// crowd returns the waiting calls in the order that they were made, or nil to end shed.
func (w *waiting) crowd() []waiter {
	w.mu.Lock()
	defer w.mu.Unlock()
	calls := slices.Collect(maps.Values(w.calls))
	if len(calls) == 0 || len(calls) <= maxStalledReads && !w.load.full() && !slices.ContainsFunc(calls, waiter.joinsBlocks) {
		w.shedding = false
		return nil
	}
	slices.SortFunc(calls, inOrderMade)
	return calls
}
