package keep

import (
	"cmp"
	"context"
	"fmt"
	"slices"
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
	unpromised, owed := t.stores.room, map[uint32]int64{} // to each user's rules that have yet to be dealt with
	measured := t.stores.measured()
	for _, r := range t.ordered {
		if r.overdrawn = r.promised > unpromised && measured; !r.overdrawn {
			unpromised -= r.promised
			owed[r.Owner.GetUid()] += r.promised
		}
	}
	unpromised -= t.stores.absent // A failed disk ends no promise, but backs no new one.
	left, byUser := claim{t.stores.present(), indexBytes}, map[uint32]claim{}
	t.taken = 0
	all := t.versionsLocked()
	slices.SortStableFunc(all, func(a, b []*rule) int { return cmp.Compare(a[0].turn(), b[0].turn()) })
	for _, versions := range all {
		first, uid, backed := versions[0], versions[0].Owner.GetUid(), int64(0)
		if !first.overdrawn {
			backed = first.promised
		} else if first.promised > unpromised+t.stores.slack {
			first.promised = 0
		}
		own, limit := byUser[uid], left
		if both := own.plus(left, 1); uid != 0 {
			limit = claim{share.Of(both.room), share.Of(both.memory)}.plus(own, -1)
			owed[uid] -= backed
			limit.room -= owed[uid]
		}
		unpromised += backed
		limit.room = max(min(limit.room, unpromised), backed)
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

// turn puts overdrawn rules after those that fit, and trials last.
func (r *rule) turn() int {
	switch {
	case r.onTrial():
		return 2
	case r.overdrawn:
		return 1
	}
	return 0
}

// fitOne forgets a rule as soon as it passes its limit, so that it costs no more than one that fits. One that has
// had room is then counted again without the contents that are new since, or else without its arrivals too, and covers the rest if that fits.
func (t *term) fitOne(ctx context.Context, r *rule, limit claim) {
	head := t.index.snapshot.Number
	mayFit := r.tried != head && time.Now().After(r.retry) || r.lacked.within(limit)
	if r.top == nil && (r.unfit == nil || mayFit) || r.upTo != 0 && r.counted() && mayFit {
		t.recount(r, 0, noNames)
	}
	if r.upTo != 0 && r.promised > 0 {
		limit.room = max(limit.room, r.mostPromised())
	}
	need := claim{r.distinct().cost(), r.memory}
	if r.overflowed {
		need.room = hugeFile
	} else if r.reliesOnMarks() {
		need.room = min(need.room, r.promised)
	}
	switch {
	case r.top == nil:
	case need.room > limit.room && !r.inNeed && (claim{need.room - r.links.unsorted, need.memory + maxNamesInNeed*nameBytes}).within(limit):
		r.inNeed = true
		t.recount(r, r.upTo, r.omits)
	case !need.within(limit):
		if r.upTo == 0 {
			r.lacked, r.tried, r.retry = need, head, time.Now().Add(max(leastRecount, recountRest*r.worked))
			r.outgrown, r.fitted = r.lack(need, limit), cmp.Or(r.fitted, head-1)
		}
		if r.upTo == 0 && r.promised > 0 && r.fitted > 0 && !r.onTrial() {
			t.recount(r, r.fitted, noNames)
			return
		} else if r.upTo != 0 && r.omits == noNames && len(r.arrivals) > 0 {
			t.recount(r, r.upTo, notedArrivals)
			return
		} else if r.upTo != 0 && r.omits != allArrivals && r.promised > 0 {
			t.recount(r, r.upTo, allArrivals)
			return
		}
		t.forget(r)
		r.indexed, r.promised, r.unfit, r.outgrown = 0, 0, r.outgrown, nil
	case !r.counted():
	case r.upTo != 0:
		r.indexed, r.promised = need.memory, need.room
		r.stopFetching()
	default:
		r.indexed, r.promised, r.fitted, r.unfit, r.outgrown, r.arrivals = need.memory, need.room, head, nil, nil, nil
		if r.ctx == nil && !r.onTrial() {
			r.ctx, r.stop = context.WithCancel(ctx)
		}
	}
}

func (t *term) recount(r *rule, upTo uint64, omits omission) {
	t.forget(r)
	paths, _ := pb.UnpackPaths(r.packed) // Change has checked them.
	r.worked, r.upTo, r.omits, r.origin = 0, upTo, omits, 0
	t.index.begin(r, paths)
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
	r.sentIn, r.cold, r.coldLeft = 0, 0, 0
}
