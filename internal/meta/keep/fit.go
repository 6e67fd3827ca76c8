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
func (t *term) fitLocked(ctx context.Context) {
	unpromised := t.stores.room
	for _, r := range t.ordered {
		if r.promised > unpromised && t.stores.room > 0 { // The stores have shrunk.
			r.promised = 0
		}
		unpromised -= r.promised
	}
	left, byUser := claim{t.stores.room, indexBytes}, map[uint32]claim{}
	t.taken = 0
	for _, versions := range t.versionsLocked() {
		first, uid := versions[0], versions[0].Owner.GetUid()
		own, limit := byUser[uid], left
		if both := own.plus(left, 1); uid != 0 {
			limit = claim{share.Of(both.room), share.Of(both.memory)}.plus(own, -1)
		}
		unpromised += first.promised
		limit.room = max(min(limit.room, unpromised), first.promised)
		var most claim
		for _, r := range versions {
			t.fitOne(ctx, r, limit)
			most = claim{max(most.room, r.promised), max(most.memory, r.indexed)}
		}
		if !first.onTrial() {
			t.taken += first.promised
		}
		unpromised, left, byUser[uid] = unpromised-most.room, left.plus(most, -1), own.plus(most, 1)
	}
}

// fitOne forgets a rule that has never had room as soon as it passes its limit, so that it costs no more than
// one that fits. One that outgrows its room fetches no more, but stays in the index to cover what it had.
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
	case need.memory > limit.memory || need.room > limit.room && (r.promised == 0 || r.onTrial() || r.overflowed):
		t.forget(r)
		r.indexed, r.promised, r.outgrown = 0, 0, nil
		r.lacked, r.tried, r.retry = need, t.index.snapshot.Number, time.Now().Add(max(leastRecount, recountRest*r.worked))
		r.unfit = r.lack(need, limit)
	case need.room > limit.room:
		r.stopFetching()
		r.indexed, r.outgrown = need.memory, r.lack(need, limit)
	case r.counted():
		if r.outgrown != nil {
			r.wantAll()
		}
		r.indexed, r.promised, r.unfit, r.outgrown = need.memory, need.room, nil, nil
		if r.ctx == nil && !r.onTrial() {
			r.ctx, r.stop = context.WithCancel(ctx)
		}
	}
}

func (r *rule) lack(need, limit claim) *pb.Problem {
	if need.room <= limit.room {
		return r.problem("it goes through too many directories and paths", "keep less, or remove other rules")
	}
	why := fmt.Sprintf("it needs %v or more, and %v of the stores is left for it", config.Size(need.room), config.Size(limit.room))
	return r.problem(why, "keep less, remove other rules, or start or add stores")
}

// forget takes a rule out of the index, and ends its fetches.
func (t *term) forget(r *rule) {
	t.index.end(r)
	r.stopFetching()
}

func (r *rule) stopFetching() {
	if r.ctx != nil {
		r.stop()
	}
	for _, p := range r.unfetched {
		p.step.unfetched = false
	}
	r.ctx, r.failure, r.stalled, r.unfetched, r.secured = nil, nil, nil, nil, false
}
