package fusefs

import (
	"fmt"
	"maps"
	"strings"
	"sync"
	"time"
)

// A census is followed by none for censusRest times its own length, but at most for
// maxCensusRest: one that took long may only have been stalled.
const (
	censusRest    = 4
	maxCensusRest = 10 * time.Second
)

// faultRequests is how often one page fault may ask: under the lock of its mapping, under that of
// its process, and in a last try that keeps the lock.
const faultRequests = 3

// census knows since when threads have slept on a locked page. The page's lock lets one reader
// ask at a time, and the agent hears nothing of the others. Without this, each would wait for a
// whole read timeout in its turn.
type census struct {
	mu     sync.Mutex
	next   time.Time // the earliest for another count
	asleep map[thread]sleep
}

type sleep struct {
	call    string
	since   time.Time
	excused int // requests
}

// sleepers is for all mounts, since a count looks at the whole machine.
var sleepers census

// count is called when a read has timed out, before its page is unlocked.
func (c *census) count() {
	c.mu.Lock()
	began := time.Now()
	if began.Before(c.next) {
		c.mu.Unlock()
		return
	}
	c.next = began.Add(time.Hour) // until this one ends
	c.mu.Unlock()

	asleep := map[thread]sleep{}
	for _, t := range allThreads() {
		if t.waitsForPage() {
			asleep[t] = sleep{call: t.call(), since: time.Now()}
		}
	}
	c.record(asleep, time.Since(began))
}

func (c *census) record(asleep map[thread]sleep, took time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for t, now := range asleep {
		if before := c.asleep[t]; before.call == now.call && now.call != "" {
			asleep[t] = before
		}
	}
	c.asleep, c.next = asleep, time.Now().Add(min(censusRest*took, maxCensusRest))
}

// forget is for a thread whose fault is ended by a signal. If it then tries again, that looks the same.
func (c *census) forget(t thread) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.asleep, t)
}

// excuse reports whether a thread has been in its present call for at least that long. It says so
// only for as many requests as a page fault makes, since a system call may be in one too.
func (c *census) excuse(t thread, timeout time.Duration) bool {
	c.mu.Lock()
	seen := c.asleep[t]
	delete(c.asleep, t)
	c.mu.Unlock()
	if timeout == 0 || seen.call == "" || time.Since(seen.since) < timeout {
		return false
	}
	call := t.call()
	if seen.excused++; call == seen.call && seen.excused < faultRequests {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.asleep[t] = seen
	}
	return call == seen.call
}

// anyOverdue reports whether a thread that matches has been in its present call for at least that long.
func (c *census) anyOverdue(timeout time.Duration, match func(thread) bool) bool {
	c.mu.Lock()
	asleep := maps.Clone(c.asleep)
	c.mu.Unlock()
	for t, seen := range asleep {
		if time.Since(seen.since) >= timeout && seen.call != "" && t.call() == seen.call && match(t) {
			return true
		}
	}
	return false
}

// waitsForPage knows the names of kernels before and since folios.
func (t thread) waitsForPage() bool {
	place := t.channel()
	return strings.Contains(place, "folio_") || strings.Contains(place, "_page")
}

// call tells the system call or page fault in which a thread sleeps from its earlier ones at the
// same place, by the reads and faults that it has finished. It is empty if the kernel won't say.
func (t thread) call() string {
	who := readerOn(t)
	io, ioErr := t.read(fmt.Sprintf("task/%d/io", t))
	const minorFaults, majorFaults = 7, 9
	fields := t.stat()
	if who.unseen() || ioErr != nil || len(fields) <= majorFaults {
		return ""
	}
	finished, _, _ := strings.Cut(io, "read_bytes")
	return fmt.Sprintln(who, finished, fields[minorFaults], fields[majorFaults])
}
