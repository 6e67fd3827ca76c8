package link

import (
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

const (
	// What the link carries is measured over so many round trips, and at least over leastPeriod.
	periodTrips = 2
	leastPeriod = 100 * time.Millisecond
	// carriedFor is how long a measurement lasts, unless a larger one comes.
	carriedFor = 10 * time.Second
)

// carried measures the bytes that a store gets from the source in a round trip. That is the
// shortest that any fetch has taken: a longer one has queued, and more in flight would only lengthen the queue.
type carried struct {
	roundTrip time.Duration
	since     time.Time // when the period began
	arrived   int64     // in it
	most      int64
	mostAt    time.Time
}

// note takes a frame that was asked for so long ago.
func (c *carried) note(now time.Time, took time.Duration, bytes int) {
	if c.roundTrip == 0 || took < c.roundTrip {
		c.roundTrip = took
	}
	if period := now.Sub(c.since); period >= max(periodTrips*c.roundTrip, leastPeriod) {
		if each := int64(float64(c.arrived) * float64(c.roundTrip) / float64(period)); each >= c.lately(now) {
			c.most, c.mostAt = each, now
		}
		c.since, c.arrived = now, 0
	}
	c.arrived += int64(bytes)
}

func (c *carried) lately(now time.Time) int64 {
	if now.Sub(c.mostAt) > carriedFor {
		return 0
	}
	return c.most
}

// Carried returns the most bytes that have lately reached this store in a round trip.
func (c *Client) Carried() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.carried.lately(time.Now())
}

// noteFrame takes one that has answered a fetch. It adds lanes, so that they could carry twice as much as they do.
func (c *Client) noteFrame(f *Fetch) {
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.carried.note(now, now.Sub(f.began), f.wireBytes)
	if lanes := int(min(2*c.carried.most/pb.LaneWindow/int64(max(len(c.machines), 1)), pb.MaxLanes)); lanes > c.lanes {
		c.lanes = lanes
		for _, m := range c.machines {
			monitor.Signal(m.resized)
		}
	}
}
