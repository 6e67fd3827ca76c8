package evacuate

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/store"
)

// The stores get so many of a round's blocks at once, and a call counts as at least so many. With more, the
// calls would wait for each other there until they timed out, and be made again.
const blocksAtOnce, leastCall = 4 * maxBatchBlocks, 512

// paced is stores whose calls take turns. Those that are under way give way when none has ended for a turn, since they may never.
type paced struct {
	Stores
	room  *semaphore.Weighted
	ended atomic.Int64 // calls
}

func pace(stores Stores) *paced {
	return &paced{Stores: stores, room: semaphore.NewWeighted(blocksAtOnce)}
}

func (p *paced) Keep(ctx context.Context, move store.Move, ids []block.ID, waiting func(error)) (store.Shortfall, error) {
	weight := int64(max(len(ids), leastCall))
	if err := p.room.Acquire(ctx, weight); err != nil {
		return store.Shortfall{}, err
	}
	giveWay := sync.OnceFunc(func() { p.room.Release(weight) })
	defer giveWay()
	defer p.ended.Add(1)
	watch, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for before := p.ended.Load(); monitor.Sleep(watch, turn); before = p.ended.Load() {
			if p.ended.Load() == before {
				giveWay()
			}
		}
	}()
	return p.Stores.Keep(ctx, move, ids, func(why error) {
		giveWay() // It waits for a store that is down, and first copies mustn't.
		waiting(why)
	})
}
