package keep

import (
	"context"
	"log/slog"
	"slices"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

// A rule is promised the room that it had when it last fitted, so that no other can grow over it.
// The promises are in the control state, for the next leader.

const (
	// A promise is recorded again once it is off by this part of itself. So few snapshots change the state.
	promiseSlack = 16
	// promisesAtOnce bounds one change of the state.
	promisesAtOnce = 500
)

// mostPromised allows for growth that the last leader didn't record.
func (r *rule) mostPromised() int64 {
	if r.indexed > 0 { // This one has counted it.
		return r.promised
	}
	return r.promised + r.promised/(promiseSlack-1)
}

// promiseToRecord returns nil if the state's will do.
func (r *rule) promiseToRecord() *pb.Rule {
	var fitted uint64
	var arrived []uint32
	if r.outgrown != nil {
		fitted, arrived = r.fitted, r.arrivals
	}
	off := r.promised - r.recorded.GetPromisedBytes()
	same := fitted == r.recorded.GetFittedIn() && slices.Equal(arrived, r.recorded.GetArrivals())
	if !r.counted() && r.unfit == nil || max(off, -off) <= r.promised/promiseSlack && same {
		return nil
	}
	return &pb.Rule{PromisedBytes: r.promised, FittedIn: fitted, Arrivals: arrived}
}

func (t *term) recordPromises(ctx context.Context) {
	for monitor.Sleep(ctx, pollEvery) {
		promises, rules := map[string]*pb.Rule{}, map[string]*rule{}
		t.mu.Lock()
		for key, r := range t.rules {
			if promise := r.promiseToRecord(); promise != nil && len(promises) < promisesAtOnce {
				promises[key], rules[key] = promise, r
			}
		}
		t.mu.Unlock()
		if len(promises) == 0 {
			continue
		} else if err := t.Control.PromiseRoom(ctx, promises); err != nil {
			slog.Debug("can't record the room of `keep`'s rules; trying again", "error", err)
			continue
		}
		t.mu.Update(func() {
			for key, r := range rules {
				r.recorded = promises[key]
			}
		})
	}
}
