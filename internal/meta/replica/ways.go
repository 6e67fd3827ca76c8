package replica

import (
	"context"

	"farsnap/internal/model/tree"
)

// tellWays puts the ways to each head's top in the control state. Lead calls it again after an error.
func (r *Replica) tellWays(ctx context.Context) {
	var told, head tree.Snapshot
	for ; r.mu.Await(ctx, func() bool { head = r.headLocked(); return !head.Same(told) && r.history.Has(head) }); told = head {
		reader, err := r.catalog.At(head.Version())
		if err != nil {
			return
		}
		top, err := reader.Lookup(0, "")
		if reader.Close(); err != nil || r.control.KeepWays(ctx, head, top.Ways()) != nil {
			return
		}
	}
}
