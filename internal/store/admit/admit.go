// Package admit decides how much work a store takes on. While its cores keep up, the bounds are wide, and only
// limit memory. Once work queues for a core, streams and prefetch queue here instead, and reads that a job
// waits for pass them. journal/overload.md and journal/copies-in-batches.md have the figures.
package admit

import (
	"container/list"
	"context"
	"runtime"
	"sync"
	"time"
)

// strainedDelay is the wait for a core at which a store holds work back. A cold read has about ten such waits.
const strainedDelay = 20 * time.Millisecond

// Lane is how urgent a call is.
type Lane int

// The lanes, of which none waits for another.
const (
	Prefetch Lane = iota
	Stream
	// Begun is another store's look for copies. Holding that back would only strand the work which that store has done.
	Begun
	Waited
	lanes
)

// wideTurns keeps many disks busy. strainedTurns is for each core.
const wideTurns, strainedTurns = 256, 4

// Gate gives calls turns to look for blocks and fill a reply. A turn must not be kept while its call
// waits for the caller, another store or the source. So turns can't deadlock, and no hydrated block waits behind a cold one.
type Gate struct {
	delay func() time.Duration

	mu    sync.Mutex
	lanes [lanes]struct {
		taken int
		line  list.List // of chan struct{}
	}
}

// NewGate is given how long work waits for a core.
func NewGate(delay func() time.Duration) *Gate { return &Gate{delay: delay} }

// turns returns how many a lane has just now.
func (g *Gate) turns(lane Lane) int {
	if lane >= Begun || g.delay() < strainedDelay {
		return wideTurns
	}
	return min(strainedTurns*runtime.GOMAXPROCS(0), wideTurns)
}

// Enter waits for a turn. Unless it fails, Leave must follow.
func (g *Gate) Enter(ctx context.Context, lane Lane) error {
	l, turns := &g.lanes[lane], g.turns(lane)
	g.mu.Lock()
	if l.line.Len() == 0 && l.taken < turns {
		l.taken++
		g.mu.Unlock()
		yieldIf(turns < wideTurns)
		return nil
	}
	admitted := make(chan struct{})
	place := l.line.PushBack(admitted)
	g.mu.Unlock()
	select {
	case <-admitted:
		yieldIf(g.turns(lane) < wideTurns)
		return nil
	case <-ctx.Done():
	}
	g.mu.Lock()
	l.line.Remove(place)
	g.mu.Unlock()
	select {
	case <-admitted:
		g.Leave(lane)
	default:
	}
	return ctx.Err()
}

// yieldIf goes to the end of the scheduler's queue. Calls would otherwise run in their order of arrival, each within one turn.
func yieldIf(strained bool) {
	if strained {
		runtime.Gosched()
	}
}

// Leave ends a turn.
func (g *Gate) Leave(lane Lane) {
	l, turns := &g.lanes[lane], g.turns(lane)
	g.mu.Lock()
	defer g.mu.Unlock()
	for l.taken--; l.taken < turns && l.line.Len() > 0; l.taken++ {
		close(l.line.Remove(l.line.Front()).(chan struct{}))
	}
}
