package plans

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/fair"
	"farsnap/internal/rpc/pb"
)

// A job can hardly move until nearly all of its plan has landed. Plans that shared the source and the stores equally
// would all land at the end, so large ones take turns. journal/plans-in-turn.md has the figures.

const (
	// blockWork is what any block costs the source and the stores, as the bytes that would cost as much again.
	blockWork = 32 << 10
	// A node's plans may have lineWork on its way, which is all that one order of large files can have.
	lineWork = batchesOut * (pb.PlanBatchBytes + pb.PlanBatchBytes/block.Size*blockWork)
	// An environment of 1.4 GB in 42,000 blocks fits in one turn.
	turnWork = 3 << 30
	// An order within smallWork, such as one package's, costs the others little, and passes them. Hundreds
	// would take the link, so beyond the first two they pass only at smallRate a second.
	smallWork, smallRate = 192 << 20, 2 << 20
	// longestStay is how long a batch counts against lineWork. One that is stuck or slow then holds up nobody.
	longestStay = 10 * time.Second
	// blockGap, for each of its blocks, follows a batch. Otherwise they would reach the source in any order.
	// It allows several times the rate of a source.
	blockGap = 5 * time.Microsecond
	// pruneGap is how long an idle plan keeps its place, at the least.
	pruneGap = 10 * time.Second
)

// line lets batches go to the stores: users in turn, and each one's plans in turn, in the order of their arrival.
type line struct {
	mu     sync.Mutex
	queue  *fair.Flow[*stay]
	out    int64     // work
	next   time.Time // the earliest for another call
	pruned time.Time
	passes *rate.Limiter
}

// stay is a batch's time in the line, and then at the stores.
type stay struct {
	line  *line
	item  fair.Item[*stay]
	gap   time.Duration
	work  int64 // that has yet to land
	begun chan struct{}
	due   time.Time
	lapse *time.Timer // nil until it has begun
}

func newLine() *line {
	l := &line{queue: fair.New[*stay](0, 0), passes: rate.NewLimiter(smallRate, 2*smallWork)}
	l.queue.SetTurn(turnWork)
	return l
}

func workOf(ids []block.ID) (work int64) {
	for _, id := range ids {
		work += blockWork + int64(id.Len())
	}
	return work
}

func isSmall(order []block.ID) bool {
	return len(order) <= smallWork/blockWork && workOf(order) <= smallWork
}

// enter never waits. A batch of a small order may pass, and then takes no room. The stay must be ended.
func (l *line) enter(user uint32, plan subtree, ids []block.ID, small bool) *stay {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := &stay{line: l, begun: make(chan struct{})}
	if small && l.out >= lineWork && l.passes.AllowN(time.Now(), int(workOf(ids))) {
		s.beginLocked(time.Time{})
		return s
	}
	if time.Since(l.pruned) >= pruneGap {
		l.queue.Prune()
		l.pruned = time.Now()
	}
	plans := l.queue.Child(user, 1)
	plans.SetTurn(turnWork)
	s.work, s.gap = workOf(ids), time.Duration(len(ids))*blockGap
	s.item = plans.Child(plan, 1).Push(s)
	l.admitLocked()
	return s
}

func (l *line) admitLocked() {
	for s, ok := l.queue.Next(); ok && l.out < lineWork; s, ok = l.queue.Next() {
		s.item.Flow().Charge(s.work)
		s.item.Remove()
		if now := time.Now(); l.next.Before(now) {
			l.next = now
		}
		s.beginLocked(l.next)
		l.next = l.next.Add(s.gap)
	}
}

func (s *stay) beginLocked(due time.Time) {
	s.line.out += s.work
	s.due, s.lapse = due, time.AfterFunc(longestStay, s.end)
	close(s.begun)
}

func (s *stay) hasBegun() bool {
	s.line.mu.Lock()
	defer s.line.mu.Unlock()
	return s.lapse != nil
}

// awaitBeginning reports false if ctx ends first.
func (s *stay) awaitBeginning(ctx context.Context) bool {
	select {
	case <-s.begun:
		return true
	case <-ctx.Done():
		return false
	}
}

// await returns when it is the batch's turn, or ctx has ended.
func (s *stay) await(ctx context.Context) {
	if s.awaitBeginning(ctx) {
		monitor.Sleep(ctx, time.Until(s.due))
	}
}

// landed makes room for others. The stay must have begun.
func (s *stay) landed(ids []block.ID) {
	s.line.mu.Lock()
	defer s.line.mu.Unlock()
	s.landedLocked(workOf(ids))
}

func (s *stay) landedLocked(work int64) {
	work = min(work, s.work)
	s.work -= work
	s.line.out -= work
	s.line.admitLocked()
}

func (s *stay) end() {
	s.line.mu.Lock()
	defer s.line.mu.Unlock()
	if s.lapse == nil {
		s.item.Remove()
		return
	}
	s.lapse.Stop()
	s.landedLocked(s.work)
}
