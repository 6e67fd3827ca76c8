package keep

import (
	"context"
	"fmt"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/model/share"
	"farsnap/internal/rpc/pb"
)

const (
	// indexBytes bounds the index, to about 800,000 directories.
	indexBytes = 512 << 20
	// A rule that doesn't fit is counted again in a newer snapshot after leastRecount, or recountRest times as long as that took.
	leastRecount, recountRest = time.Second, 100
)

// claim is what a rule takes: room on the stores, and the leader's memory.
type claim struct{ room, memory int64 }

func (c claim) plus(o claim, times int64) claim {
	return claim{c.room + times*o.room, c.memory + times*o.memory}
}

func (c claim) within(limit claim) bool { return c.room <= limit.room && c.memory <= limit.memory }

// fitLocked deals out the room: first what is promised, and then the rest, oldest rule first.
// A rule that outgrows what is left is forgotten at once, and so costs no more than one that fits.
func (t *term) fitLocked(ctx context.Context) {
	left, byUser := claim{t.stores.room, indexBytes}, map[uint32]claim{}
	take := func(r *rule, c claim) {
		left, byUser[r.Owner.GetUid()] = left.plus(c, -1), byUser[r.Owner.GetUid()].plus(c, 1)
	}
	for _, r := range t.ordered {
		r.promised = min(r.promised, left.room) // The stores may have shrunk.
		take(r, claim{room: r.promised})
	}
	t.taken = 0
	for _, r := range t.ordered {
		take(r, claim{room: -r.promised})
		uid := r.Owner.GetUid()
		own, limit := byUser[uid], left
		if both := own.plus(left, 1); uid != 0 {
			limit = claim{share.Of(both.room), share.Of(both.memory)}.plus(own, -1)
		}
		limit.room = max(limit.room, r.promised)
		t.fitOne(ctx, r, limit)
		r.renewPromise(limit.room)
		take(r, claim{max(r.granted.room, r.promised), r.granted.memory})
		if t.taken += r.granted.room; t.stores.room == 0 { // No store has answered yet, as after a blackout.
			r.promised = r.recorded
		}
	}
}

func (t *term) fitOne(ctx context.Context, r *rule, limit claim) {
	changed := r.tried != t.index.snapshot.Number && time.Now().After(r.retry)
	if r.top == nil && (r.unfit == nil || changed || r.lacked.within(limit)) {
		paths, _ := pb.UnpackPaths(r.packed) // Change has checked them.
		r.worked = 0
		t.index.begin(r, paths)
	}
	need := claim{r.distinct().cost(), r.memory}
	if r.overflowed {
		need.room = hugeFile
	}
	switch {
	case r.top == nil:
	case !need.within(limit):
		t.forget(r)
		r.granted, r.lacked, r.tried, r.retry = claim{}, need, t.index.snapshot.Number, time.Now().Add(max(leastRecount, recountRest*r.worked))
		r.unfit = r.problem("it goes through too many directories and paths", "keep less, or remove other rules")
		if need.room > limit.room {
			why := fmt.Sprintf("it needs %v or more, and %v of the stores is left for it", config.Size(need.room), config.Size(limit.room))
			r.unfit = r.problem(why, "keep less, remove other rules, or start or add stores")
		}
	case r.counted():
		if r.granted, r.unfit = need, nil; r.ctx == nil {
			r.ctx, r.stop = context.WithCancel(ctx)
		}
	}
}

// forget takes a rule out of the index, and ends its fetches.
func (t *term) forget(r *rule) {
	if t.index.end(r); r.ctx != nil {
		r.stop()
	}
	r.ctx, r.failure, r.stalled = nil, nil, nil
}
