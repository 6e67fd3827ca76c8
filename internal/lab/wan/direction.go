package wan

import (
	"sync"
	"sync/atomic"
	"time"
)

// minQueue is the least that a direction's queue holds, however short the link.
const minQueue = 10 * time.Millisecond

// direction is the transmitter that all connections share one way, and the
// first-in, first-out queue before it. The queue holds one round trip's worth,
// the usual size of a router's buffer.
type direction struct {
	Options
	delivered atomic.Int64

	mu   sync.Mutex
	free time.Time // when all that is booked will have left
}

// book puts n bytes in line, and returns when the last of them will have left.
func (d *direction) book(n int) time.Time {
	now := time.Now()
	if d.Rate == 0 {
		return now
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.free.Before(now) {
		d.free = now
	}
	d.free = d.free.Add(time.Duration(n) * time.Second / time.Duration(d.Rate))
	return d.free
}

// admitted returns when the queue has room for bytes that will leave at that time.
func (d *direction) admitted(leaves time.Time) time.Time {
	return leaves.Add(-max(d.RTT, minQueue))
}
