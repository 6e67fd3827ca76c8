package link

import (
	"cmp"
	"context"
	"time"
)

const (
	// Word from the source shows for so long that it can be reached.
	freshFor    = time.Second
	pingTimeout = 2 * time.Second
	// silentFor is how long a failed ping spares the next callers that wait.
	silentFor = 5 * time.Second
)

// DeliveredWithin reports whether any reply has come from the source in that time.
func (c *Client) DeliveredWithin(d time.Duration) bool {
	delivered := c.delivered.Load()
	return delivered != nil && time.Since(*delivered) < d
}

// Answers reports whether the source can be reached just now. It may wait for a ping.
func (c *Client) Answers(ctx context.Context) bool {
	if c.HeardWithin(freshFor) {
		return true
	} else if failed := c.unheard.Load(); failed != nil && time.Since(*failed) < silentFor {
		return false
	}
	if m := c.likeliest(); m.choked.Load() || !m.pings(ctx) {
		c.unheard.Store(new(time.Now()))
		return false
	}
	return true
}

// HeardWithin reports whether the source has sent blocks or answered a ping in that time, however late.
func (c *Client) HeardWithin(d time.Duration) bool {
	heard := c.heard.Load()
	return c.DeliveredWithin(d) || heard != nil && time.Since(*heard) < d
}

// likeliest returns a machine that is up, if any is known to be.
func (c *Client) likeliest() *machine {
	c.mu.Lock()
	defer c.mu.Unlock()
	return cmp.Or(c.chooseLocked(&Fetch{}), c.machines[0])
}
