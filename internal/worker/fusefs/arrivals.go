package fusefs

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// maxLooks bounds each wait of awaitArrivals, to a few seconds in which this process runs.
const maxLooks = 100

// hands is what one worker is doing.
type hands struct {
	// state has a count of the changes in its upper half. The lower has the worker's own thread, with
	// reading, or else the thread whose request it has in hand, or 0 once that is among the waiting calls.
	state atomic.Uint64
}

const reading = 1 << 31

func (h *hands) set(what uint32) { h.state.Store((h.state.Load()>>32+1)<<32 | uint64(what)) }

func (h *hands) beginRead() { h.set(reading | uint32(unix.Gettid())) }

// crew has the hands of a server's workers.
type crew struct {
	mu  sync.Mutex
	all map[*hands]bool
}

func (c *crew) join() (h *hands, leave func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if h = new(hands); c.all == nil {
		c.all = map[*hands]bool{}
	}
	c.all[h] = true
	return h, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.all, h)
	}
}

// awaitArrivals returns once each request that a sleeping thread has made is answered, or among the
// waiting calls. It follows them from the kernel's queue through the workers' hands, since on
// a busy machine no time is long enough for that.
func (s *server) awaitArrivals(t thread, at position) {
	while := func(pending func() bool) {
		for looks := 1; looks <= maxLooks && pending() && t.switches() == at.switches; looks++ {
			time.Sleep(time.Duration(looks) * 2 * lookPause)
		}
	}
	_ = s.device.Control(func(device uintptr) { // It fails only once the mount has ended.
		while(func() bool { return readable(device) || s.fs.ledger.hasLeft() })
	})
	s.crew.mu.Lock()
	all := slices.Collect(maps.Keys(s.crew.all))
	s.crew.mu.Unlock()
	for _, h := range all {
		if state := h.state.Load(); state&reading != 0 {
			// One that sleeps anywhere else may have taken a request, and be waiting for the runtime's leave to run.
			while(func() bool { return !thread(state&^reading).waitsForRequest() && h.state.Load() == state })
		}
		while(func() bool { return thread(h.state.Load()) == t })
	}
}
