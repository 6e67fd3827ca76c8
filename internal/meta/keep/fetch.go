package keep

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
)

const (
	// One user's batches under way cover 384 MiB or 49,000 small files, as a warm's do.
	batchBytes, batchBlocks, batchesOut = 8 << 20, 1024, 48
	// A batch that takes batchTimeout is checked against the head, which may no longer want it.
	batchTimeout = 5 * time.Minute
	// coverPatience is less than a store waits.
	coverPatience = 300 * time.Millisecond
	// A pass that left something undone is repeated after a rest, which doubles each time.
	firstRest, longestRest = 10 * time.Second, time.Hour
)

var (
	errUnreadable = errors.New("the source can't read some of its files")
	errGone       = errors.New("the source no longer has some of its files in the newest snapshot")
)

// queue is where batches take turns. A rule's first pass only marks what is hydrated, and so waits behind nothing cold.
// Nor does a rule that jobs wait for stand behind those in the background.
type queue struct {
	uid                   uint32
	hydratedOnly, awaited bool
}

func (t *term) turnsLocked(q queue) *semaphore.Weighted {
	if t.turns[q] == nil {
		t.turns[q] = semaphore.NewWeighted(batchesOut)
	}
	return t.turns[q]
}

// fetchLocked starts a goroutine for each rule that has room and something to fetch.
func (t *term) fetchLocked() {
	for _, r := range t.ordered {
		if !r.again.IsZero() && time.Now().After(r.again) {
			r.wantAll()
		}
		if r.feeding || !r.mayFetch() {
			continue
		}
		if r.feeding = true; len(r.flying) == 0 {
			r.fetched, r.flying = 0, map[uint64]int{}
		}
		f, ctx := &feeder{term: t, hydratedOnly: !r.secured, rule: r}, r.ctx
		t.running.Go(func() { f.run(ctx) })
	}
}

func (r *rule) mayFetch() bool { return r.ctx != nil && r.counted() && len(r.unfetched) > 0 }

// feeder cuts a rule's files into batches. A user's rules take turns, batch by batch.
type feeder struct {
	*term
	rule         *rule
	hydratedOnly bool
	counting     sync.WaitGroup // the first pass's batches

	batch   []block.ID
	bytes   int64
	tookAll uint64 // of that snapshot
}

func (f *feeder) run(ctx context.Context) {
	for more := true; more; {
		var files []file
		files, more = f.next(ctx)
		for _, one := range files {
			for id := range block.Data(one.stub, one.holes) {
				f.batch, f.bytes = append(f.batch, id), f.bytes+int64(id.Len())
				if (len(f.batch) == batchBlocks || f.bytes >= batchBytes) && !f.flush(ctx) {
					break
				}
			}
		}
	}
	f.flush(ctx)
	f.counting.Wait()
	f.mu.Update(func() {
		r := f.rule
		if !f.hydratedOnly && ctx.Err() == nil {
			r.sentIn = max(r.sentIn, f.tookAll)
		}
		if r.feeding = false; f.hydratedOnly && ctx.Err() == nil && len(r.unfetched) == 0 {
			r.secured, r.cold = true, min(r.cold, r.distinct().bytes) // It may have come to some files twice.
			r.coldLeft = r.cold
			r.wantAll()
		}
		f.orderInputsLocked()
	})
	monitor.Signal(f.wake)
}

func (f *feeder) next(ctx context.Context) (files []file, more bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if ctx.Err() != nil || !f.rule.mayFetch() {
		if f.rule.counted() {
			f.tookAll = f.index.snapshot.Number
		}
		return nil, false
	}
	f.readLocked(func() (err error) {
		files, err = f.index.take(f.rule)
		return cmp.Or(err, f.noteMarkingLocked(files))
	})
	return files, true
}

func (f *feeder) flush(ctx context.Context) (sent bool) {
	ids, bytes := f.batch, f.bytes
	if f.batch, f.bytes = nil, 0; len(ids) == 0 {
		return false
	}
	turns, account := f.awaitTurn(ctx)
	if turns.Acquire(ctx, 1) != nil {
		return false
	}
	var before uint64
	var cold int64 // the batch's part of the rule's, if that is spread evenly
	r := f.rule
	f.mu.Update(func() {
		before = r.sentIn
		r.flying[before]++
		if f.hydratedOnly {
			f.counting.Add(1)
		} else {
			cold = int64(math.Ceil(float64(bytes) * min(float64(r.cold)/float64(max(r.distinct().bytes, 1)), 1)))
			if r.coldOut += cold; f.inputs.byKey[r.key] != nil {
				f.orderInputsLocked()
			}
		}
	})
	f.running.Go(func() {
		defer turns.Release(1)
		var missing int64
		if f.hydratedOnly {
			defer f.counting.Done()
			missing, bytes = f.secure(ctx, account, ids), 0
		} else {
			f.mark(ctx, account, ids)
		}
		f.mu.Update(func() {
			r.fetched, r.stalled, r.coldOut = r.fetched+bytes, nil, r.coldOut-cold
			if r.flying[before]--; r.flying[before] == 0 {
				delete(r.flying, before)
			}
			if ctx.Err() == nil {
				r.cold, r.coldLeft = r.cold+missing, max(r.coldLeft-cold, 0)
				f.noteFetchedLocked(r, cold)
			}
		})
	})
	return true
}

// secure marks those of the blocks that are hydrated, and returns the bytes of the rest. In doubt that is all.
func (f *feeder) secure(ctx context.Context, account string, ids []block.ID) (missing int64) {
	attempt, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	if short, err := f.Stores.Mark(attempt, account, ids, true); err == nil { // The next pass repeats it.
		ids = short.Lost
	}
	for _, id := range ids {
		missing += int64(id.Len())
	}
	return missing
}

// mark tries until the blocks are marked, or no rule has them. The source lets go of a snapshot
// as soon as the next is applied, so the first failures may mean nothing.
func (f *feeder) mark(ctx context.Context, account string, ids []block.ID) {
	const quietTries = 4
	for try, r := 0, f.rule; len(ids) > 0; try++ {
		attempt, cancel := context.WithTimeout(ctx, batchTimeout)
		short, err := f.Stores.Mark(attempt, account, ids, false)
		slow := attempt.Err() != nil
		if cancel(); err == nil {
			ids = short.Lost
		}
		f.mu.Update(func() {
			if ctx.Err() != nil {
				return
			}
			if len(short.Unreadable) > 0 {
				r.failure = errUnreadable
			}
			if (short.Astray || len(short.Unreadable) > 0) && r.again.IsZero() {
				r.lastRest = min(max(2*r.lastRest, firstRest), longestRest)
				r.again = time.Now().Add(r.lastRest)
			}
			if len(ids) > 0 && try >= quietTries && !slow {
				r.stalled = cmp.Or(err, errGone)
			}
		})
		if len(ids) == 0 || !monitor.Sleep(ctx, 250*time.Millisecond<<min(try, quietTries)) {
			return
		}
		ids = f.cover(ctx, slices.Clone(ids))
	}
}

// cover removes the blocks that no rule has. In doubt they stay.
func (t *term) cover(ctx context.Context, ids []block.ID) []block.ID {
	t.mu.Lock()
	defer t.mu.Unlock()
	unsure := func(r *rule) bool { return r.unfit == nil && !r.counted() }
	if ctx.Err() != nil || !t.readyLocked() || slices.ContainsFunc(t.ordered, unsure) {
		return ids
	}
	t.readLocked(func() (failure error) {
		deadline := time.Now().Add(coverPatience)
		ids = slices.DeleteFunc(ids, func(id block.ID) bool {
			covered, err := t.index.covers(id.Stub, deadline)
			failure = cmp.Or(failure, err)
			return !covered && err == nil && id.Stub.Version.Number <= t.index.snapshot.Number
		})
		return failure
	})
	return ids
}
