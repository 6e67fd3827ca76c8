package trail

import (
	"sync"
	"time"
)

const (
	// A view is part of the crowd for one to two periods after its last call.
	crowdPeriod = 2 * time.Second
	// MaxGap is the longest that a leader keeps what it has read to itself.
	MaxGap = 500 * time.Millisecond
	// gapEach is what each view in the crowd adds to the time between a leader's reports.
	// Every report costs every follower two calls, however few files it has.
	gapEach  = 2 * time.Millisecond
	maxCrowd = int(MaxGap / gapEach)
)

// crowd counts the views that have called lately, up to maxCrowd.
type crowd struct {
	mu     sync.Mutex
	since  time.Time
	views  map[uint64]bool
	before int // in the period before
}

// join adds a view, and returns how long leaders should take between reports.
func (c *crowd) join(view uint64, now time.Time) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if age := now.Sub(c.since); age > crowdPeriod {
		c.since, c.before, c.views = now, len(c.views), map[uint64]bool{}
		if age > 2*crowdPeriod {
			c.before = 0
		}
	}
	if len(c.views) < maxCrowd {
		c.views[view] = true
	}
	return time.Duration(max(len(c.views), c.before)) * gapEach
}
