package keep

import (
	"context"
	"log/slog"

	"farsnap/internal/base/monitor"
)

// A rule is promised the room that it had when it last fitted, so that no other can grow over it.
// The promises are in the control state, for the next leader.

const (
	// A promise is recorded again once it is off by this part of itself. So few snapshots change the state.
	promiseSlack = 16
	// promisesAtOnce bounds one change of the state.
	promisesAtOnce = 500
)

func (t *term) recordPromises(ctx context.Context) {
	for monitor.Sleep(ctx, pollEvery) {
		promises, rules := map[string]int64{}, map[string]*rule{}
		t.mu.Lock()
		for key, r := range t.rules {
			if off := r.promised - r.recorded; max(off, -off) > r.promised/promiseSlack && len(promises) < promisesAtOnce {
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
