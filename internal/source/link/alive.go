package link

import (
	"context"
	"time"

	"farsnap/internal/rpc/wire"
)

const (
	// Word from the source shows for so long that it can be reached.
	freshFor     = time.Second
	pingPatience = 2 * time.Second
	// silentFor is how long a failed ping spares the next callers that wait.
	silentFor = 5 * time.Second
)

// Answers reports whether the source can be reached just now. It may wait for a ping.
func (c *Client) Answers(ctx context.Context) bool {
	if heard := c.heard.Load(); heard != nil && time.Since(*heard) < freshFor {
		return true
	} else if failed := c.unheard.Load(); failed != nil && time.Since(*failed) < silentFor {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, pingPatience)
	defer cancel()
	if wire.Ping(ctx, c.conn) != nil {
		c.unheard.Store(new(time.Now()))
		return false
	}
	c.heard.Store(new(time.Now()))
	return true
}
