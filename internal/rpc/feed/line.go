package feed

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"farsnap/internal/model/list"
)

// lineWidth is how many packs of a feed a worker takes from other workers at once. Those share its network, so the
// first comes little sooner than the last, and each level of a tree adds that wait. Each also needs a connection.
const lineWidth = 4

// line has a worker take a feed's packs a few at a time, in order. It is safe for concurrent use.
type line struct {
	places *semaphore.Weighted

	mu      sync.Mutex
	waiting map[list.Segment]bool
}

func newLine() *line {
	return &line{places: semaphore.NewWeighted(lineWidth), waiting: map[list.Segment]bool{}}
}

// enter waits for a place. Unless it fails, leave must be called at least once.
func (l *line) enter(ctx context.Context, segment list.Segment) (leave func(), err error) {
	leave = sync.OnceFunc(func() { l.places.Release(1) })
	if l.places.TryAcquire(1) {
		return leave, nil
	}
	l.mu.Lock()
	l.waiting[segment] = true
	l.mu.Unlock()
	err = l.places.Acquire(ctx, 1)
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.waiting, segment)
	return leave, err
}

// delays reports whether a pack waits for a place, or would if it has yet to be asked for. A worker that is
// slower than its child is always in that state, so it is left to take in its own bytes.
func (l *line) delays(segment list.Segment, asked bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.waiting[segment] || !asked && len(l.waiting) > 0
}
