package keep

import (
	"context"
	"log/slog"

	"farsnap/internal/base/monitor"
)

// A rule is promised the room that it has, and a margin, so that an older one can't grow over it.
// The promises are in the control state, for the next leader.

const (
	// marginShare is the part of a rule's size that it is promised for growth. So few snapshots change a promise.
	marginShare = 8
	// promisesAtOnce bounds one change of the state.
	promisesAtOnce = 100
)

// renewPromise changes one that has less than half of the margin, or more than twice.
func (r *rule) renewPromise(limit int64) {
	has, margin := r.granted.room, r.granted.room/marginShare
	if (r.counted() || r.unfit != nil) && (r.promised < has+margin/2 || r.promised > has+2*margin) {
		r.promised = min(has+margin, limit)
	}
}

func (t *term) recordPromises(ctx context.Context) {
	for monitor.Sleep(ctx, pollEvery) {
		promises, rules := map[string]int64{}, map[string]*rule{}
		t.mu.Lock()
		for key, r := range t.rules {
			if r.promised != r.recorded && len(promises) < promisesAtOnce {
				promises[key], rules[key] = r.promised, r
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
