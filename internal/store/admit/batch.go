package admit

import (
	"sync"
	"time"
)

const (
	// Prefetch lingers for lingerFactor times the wait for a core, up to longestLinger.
	lingerFactor  = 4
	longestLinger = time.Second
)

// Linger returns how long prefetch should wait for more of its kind, given how long work waits for a core.
// A call to another store costs as much as several blocks, so a store that batches under strain gets more done.
func Linger(delay time.Duration) time.Duration {
	if delay < strainedDelay {
		return 0
	}
	return min(lingerFactor*delay, longestLinger)
}

// Batch gathers the items of one step. It is safe for concurrent use.
type Batch[T any] struct {
	// Run takes each batch, on a goroutine of its own.
	Run func([]T)

	mu    sync.Mutex
	items []T
}

// Add has the items run within linger, or with those that are waiting already.
func (b *Batch[T]) Add(linger time.Duration, items ...T) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.items) == 0 && len(items) > 0 {
		time.AfterFunc(linger, b.run)
	}
	b.items = append(b.items, items...)
}

func (b *Batch[T]) run() {
	b.mu.Lock()
	items := b.items
	b.items = nil
	b.mu.Unlock()
	b.Run(items)
}
