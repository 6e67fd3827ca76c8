package replica

import (
	"context"
	"errors"

	"farsnap/internal/base/monitor"
	"farsnap/internal/meta/control"
	"farsnap/internal/model/tree"
)

// publish makes the offer the head once a majority of catalog nodes has it. A
// node lists a snapshot only when it is durable and its digest has been checked.
func (r *Replica) publish(ctx context.Context) {
	var head, offer tree.Snapshot
	defer r.mu.Update(func() { r.publishing = tree.Snapshot{} })
	for r.mu.Await(ctx, func() bool {
		if r.publishing = (tree.Snapshot{}); r.lastSync == nil {
			return false
		}
		head, offer = r.state.Head, r.lastSync.reply.Offer.Tree()
		if head.Same(r.lastSync.state.Head) && offer.Number > head.Number && r.majorityHasLocked(offer) {
			r.publishing = offer
		}
		return r.publishing.Number > 0
	}) {
		if err := r.control.Publish(ctx, head, offer); err != nil && !errors.Is(err, control.ErrConflict) {
			monitor.Sleep(ctx, retryDelay)
			continue
		}
		r.mu.AwaitFor(ctx, heartbeat, func() bool { return !r.state.Head.Same(head) })
	}
}

func (r *Replica) majorityHasLocked(s tree.Snapshot) bool {
	have := 0
	for _, m := range r.state.Catalogs {
		if n := r.neighbours[m.Name]; n != nil && n.up && n.snapshots.Has(s) || m.Name == r.cfg.Node.Name && r.history.Has(s) {
			have++
		}
	}
	return 2*have > len(r.state.Catalogs)
}
