package admit

import (
	"math"
	"sync"
	"time"
)

const (
	// mostBlocks is what a store that keeps up lends: three environments.
	mostBlocks = 1 << 17
	// leastBlocks is about a quarter of a second's work for two cores.
	leastBlocks = 1 << 10
	// In each step the limit falls to three quarters of what is lent, or rises by a quarter.
	step = 100 * time.Millisecond
)

// Bank says how many blocks of prefetch its debtors may have asked for, since each costs the store CPU when it
// lands. They keep the rest to themselves, in whole calls: blocks that a store held back one by one would
// cost it twice as much. A debtor that takes more than its credit only fills its user's waiting room.
type Bank struct {
	delay func() time.Duration

	mu       sync.Mutex
	limit    int
	lent     int
	adjusted time.Time
	debtors  map[any]int // their calls
}

// NewBank is given how long work waits for a core.
func NewBank(delay func() time.Duration) *Bank {
	return &Bank{delay: delay, limit: mostBlocks, debtors: map[any]int{}}
}

// Lend counts a call for so many blocks until repaid is called. Calls with equal debtors share one credit.
func (b *Bank) Lend(debtor any, blocks int) (repaid func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.debtors[debtor]++
	b.lent += blocks
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.lent -= blocks
		if b.debtors[debtor]--; b.debtors[debtor] == 0 {
			delete(b.debtors, debtor)
		}
	}
}

// Credit returns how many blocks each debtor may have out.
func (b *Bank) Credit() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	if delay, passed := b.delay(), time.Since(b.adjusted); passed >= step {
		b.adjusted = time.Now()
		if delay >= strainedDelay {
			b.limit = max(min(b.limit, b.lent)*3/4, leastBlocks)
		} else {
			b.limit = int(min(float64(b.limit)*math.Pow(1.25, float64(passed)/float64(step)), mostBlocks))
		}
	}
	return max(b.limit/max(len(b.debtors), 1), 1)
}
