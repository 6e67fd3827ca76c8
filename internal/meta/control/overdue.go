package control

import (
	"context"
	"slices"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// Catalog nodes that no worker has called since they all restarted may be an old copy of a site whose
// workers renew their pins elsewhere. So a pin from before the restart doesn't lapse there. It becomes
// overdue, and keeps its hold until a worker calls or its room is needed.

func noteCaller(ctx context.Context, tx *quorum.Tx) {
	if pki.HasRole(wire.Caller(ctx), pki.Worker) {
		setInEpoch(tx, calledKey, true)
	}
}

func lapseIsSeen(tx *quorum.Tx, pin *pb.Pin) bool {
	return knownSince(pin, thisSpan(tx).Epoch) || inEpoch(tx, calledKey)
}

// EndOverdue ends those of the pins that are overdue, because the source or the stores need their room.
func (n *Node) EndOverdue(ctx context.Context, pins []*pb.Pin) error {
	overdue := slices.DeleteFunc(slices.Clone(pins), func(pin *pb.Pin) bool { return !pin.Overdue })
	return n.lapseInBatches(ctx, overdue, func(tx *quorum.Tx, some []*pb.Pin, lapse func(*pb.Pin)) {
		for _, asked := range some {
			// A restore may have lost the renewal that cleared the mark.
			if pin := getPin(tx, asked.Id); pin.GetOverdue() && n.unrenewedFor(tx, pin.Id, n.allowance(pin)) {
				lapse(pin)
			}
		}
	})
}
