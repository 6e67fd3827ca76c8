package admit

import (
	"sync"
	"time"
)

const (
	// Under strain, prefetch lingers for lingerFactor times the wait for a core, up to longestLinger.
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

// Batches gathers the items of one step by key, such as the store that the step calls. A batch is due once it is
// full, has lingered or is hurried. It is safe for concurrent use, and no method waits for Run.
type Batches[K comparable, T any] struct {
	// Run takes each batch, on a goroutine of its own.
	Run func(K, []T)
	// Full is the size at which a batch takes no more.
	Full int
	// AtOnce, unless zero, bounds the runs of one key. A batch that has to wait goes on gathering.
	AtOnce int

	mu        sync.Mutex
	lines     map[K]*line[T]
	lingering int // items
}

// line is the batches of one key. All but the last are due.
type line[T any] struct {
	batches []*batch[T]
	running int
}

type batch[T any] struct {
	items []T
	size  int
	due   bool
	by    time.Time
	timer *time.Timer
	hurry func()
}

// Add has the item run within linger, or with those that are waiting already. It returns what makes its batch due.
func (bs *Batches[K, T]) Add(key K, item T, size int, linger time.Duration) (hurry func()) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	if bs.lines == nil {
		bs.lines = map[K]*line[T]{}
	}
	l := bs.lines[key]
	if l == nil {
		l = &line[T]{}
		bs.lines[key] = l
	}
	if len(l.batches) == 0 || l.last().size >= bs.Full {
		l.batches = append(l.batches, bs.newBatch(key, linger))
	}
	b := l.last()
	b.items, b.size = append(b.items, item), b.size+size
	if !b.due {
		bs.lingering++
		b.lingerAtMost(linger)
	}
	if b.size >= bs.Full {
		bs.sendLocked(key, b)
	}
	return b.hurry
}

func (l *line[T]) last() *batch[T] { return l.batches[len(l.batches)-1] }

func (bs *Batches[K, T]) newBatch(key K, linger time.Duration) *batch[T] {
	b := &batch[T]{by: time.Now().Add(linger)}
	b.hurry = func() {
		bs.mu.Lock()
		defer bs.mu.Unlock()
		bs.sendLocked(key, b)
	}
	b.timer = time.AfterFunc(linger, b.hurry)
	return b
}

func (b *batch[T]) lingerAtMost(linger time.Duration) {
	if by := time.Now().Add(linger); by.Before(b.by) {
		b.by = by
		b.timer.Reset(linger)
	}
}

// Flush makes the batches of the chosen keys due, if at least so many items are lingering in all.
func (bs *Batches[K, T]) Flush(least int, chosen func(K) bool) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	if bs.lingering == 0 || bs.lingering < least {
		return
	}
	for key, l := range bs.lines {
		if len(l.batches) > 0 && chosen(key) {
			bs.sendLocked(key, l.last())
		}
	}
}

func (bs *Batches[K, T]) sendLocked(key K, b *batch[T]) {
	if !b.due {
		b.due = true
		b.timer.Stop()
		bs.lingering -= len(b.items)
		bs.startLocked(key, bs.lines[key])
	}
}

func (bs *Batches[K, T]) startLocked(key K, l *line[T]) {
	for len(l.batches) > 0 && l.batches[0].due && (bs.AtOnce == 0 || l.running < bs.AtOnce) {
		items := l.batches[0].items
		l.batches[0].items = nil // Whoever can still hurry it mustn't keep them.
		l.batches = l.batches[1:]
		l.running++
		go bs.run(key, l, items)
	}
	if len(l.batches)+l.running == 0 {
		delete(bs.lines, key)
	}
}

func (bs *Batches[K, T]) run(key K, l *line[T], items []T) {
	bs.Run(key, items)
	bs.mu.Lock()
	defer bs.mu.Unlock()
	l.running--
	bs.startLocked(key, l)
}
