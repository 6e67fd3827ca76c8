package store

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

// A block that awaits its recheck takes that with it to any other store. That one lists it in memory,
// and compares it with the source soon. Meanwhile its file says that all are due, in case it restarts.

// maxTaken bounds the list. Past that, all blocks are rechecked.
const maxTaken = 1 << 18

// taken lists those blocks, each with whether its write has ended.
type taken struct {
	some atomic.Bool

	mu       sync.Mutex
	settled  map[block.ID]*atomic.Bool
	overflow []*atomic.Bool // the writes of those that aren't listed
}

// doubts reports whether any of the blocks may have yet to be rechecked.
func (r *recheck) doubts(ids []block.ID) bool {
	if t := &r.taken; t.some.Load() {
		t.mu.Lock()
		listed := len(t.overflow) > 0 || slices.ContainsFunc(ids, func(id block.ID) bool { return t.settled[id] != nil })
		if t.mu.Unlock(); listed {
			return true
		}
	}
	state := r.state.Load()
	return !state.done() && slices.ContainsFunc(ids, func(id block.ID) bool { return state.Left.has(id) || state.Due.has(id) })
}

// take comes before the frames are written, and settle after that.
func (r *recheck) take(frames ...block.Frame) (settle func()) {
	t, settled := &r.taken, new(atomic.Bool)
	t.mu.Lock()
	if len(t.settled) >= maxTaken {
		t.overflow = append(slices.DeleteFunc(t.overflow, (*atomic.Bool).Load), settled)
	} else {
		for _, frame := range frames {
			t.settled[frame.ID()] = settled
		}
	}
	t.some.Store(true)
	if t.mu.Unlock(); !r.allSaved.Load() {
		_ = r.update(func(*recheckState) {}) // The end of the recheck reports a full disk.
	}
	return func() { settled.Store(true) }
}

// next returns a page of the blocks that can be checked now, and a function that takes them off the list.
func (t *taken) next() (ids []block.ID, checked func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	page := map[block.ID]*atomic.Bool{}
	for id, settled := range t.settled {
		if len(page) == pb.MaxCallBlocks/2 {
			break
		} else if settled.Load() {
			page[id] = settled
		}
	}
	return slices.Collect(maps.Keys(page)), func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		for id, settled := range page {
			if t.settled[id] == settled {
				delete(t.settled, id)
			}
		}
		t.some.Store(len(t.settled)+len(t.overflow) > 0)
	}
}

// spill makes all blocks due, if some that aren't listed have been written.
func (t *taken) spill(r *recheck) {
	t.mu.Lock()
	written := slices.DeleteFunc(slices.Clone(t.overflow), func(settled *atomic.Bool) bool { return !settled.Load() })
	if t.mu.Unlock(); len(written) == 0 {
		return
	}
	_ = r.update(func(state *recheckState) { state.Due = allBlocks })
	t.mu.Lock()
	defer t.mu.Unlock()
	t.overflow = slices.DeleteFunc(t.overflow, func(settled *atomic.Bool) bool { return slices.Contains(written, settled) })
}

// recheckTaken goes on until it has had less than a page.
func (a *auditor) recheckTaken(ctx context.Context, source pb.ComparerClient, audit *pb.StoreAudit) error {
	for r, more := a.recheck, true; more && r.taken.some.Load(); {
		r.taken.spill(r)
		ids, checked := r.taken.next()
		if err := a.recheckPage(ctx, source, ids, audit); err != nil {
			return err
		}
		checked()
		more = len(ids) == pb.MaxCallBlocks/2
	}
	return nil
}
