package fusefs

import (
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

const (
	// maxSpares bounds the idle workers of all mounts, besides one of each. Each has a thread.
	maxSpares = 512
	// waitingBytes is about what a waiting request takes.
	waitingBytes = 160 << 10
	// leastWaiting lets one mount have all of its read-ahead.
	leastWaiting = maxBackground * 5 / 4
)

// Load bounds what all mounts of an agent take together.
type Load struct {
	spares     *semaphore.Weighted
	waiting    atomic.Int64 // requests
	maxWaiting int64
}

// NewLoad returns one that fails read-ahead once the waiting requests take about so many bytes.
func NewLoad(bytes int64) *Load {
	return &Load{spares: semaphore.NewWeighted(maxSpares), maxWaiting: max(bytes/waitingBytes, leastWaiting)}
}

// Share has the mount count in l. Call it before Serve.
func (f *FS) Share(l *Load) { f.waiting.load = l }

func (l *Load) full() bool { return l.waiting.Load() > l.maxWaiting }
