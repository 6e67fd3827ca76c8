package view

import "sync"

const (
	// openingBalance leaves room, within 256 MiB, for the link's own framing.
	openingBalance = 240 << 20
	// readAheadReserve is the part of the balance that only sequential read-ahead
	// may spend, so that a wrong guess can't slow a stream.
	readAheadReserve = 16 << 20
)

// budget keeps guessing under twice the bytes read, plus 256 MiB. It counts bytes
// as they cross the link. A guess takes its full length in advance, and gets back
// what compression saved and what another reader had already asked for.
type budget struct {
	mu      sync.Mutex
	balance int64
}

func (b *budget) init() { b.balance = openingBalance }

func (b *budget) earn(read int) { b.refund(2 * int64(read)) }

func (b *budget) refund(n int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.balance += n
}

// charge counts what a read pulled beyond the bytes that it wanted. That was no
// choice, so it leaves no debt.
func (b *budget) charge(n int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.balance = max(b.balance-max(n, 0), 0)
}

// take takes up to n bytes, leaving keep, and returns how many it got.
func (b *budget) take(n, keep int64) int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	n = max(min(n, b.balance-keep), 0)
	b.balance -= n
	return n
}

// spare returns what a guess other than read-ahead could take.
func (b *budget) spare() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return max(b.balance-readAheadReserve, 0)
}
