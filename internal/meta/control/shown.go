package control

import (
	"context"
	"slices"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// hearShown closes the names of the pins that a worker has had, and that a restore or a wipe has
// lost. If the stores and the source lack them too, nobody else knows of them. It takes
// no pin back, since the worker can't tell whether one has ended.
func (n *Node) hearShown(ctx context.Context, shown []*pb.Pin) error {
	if err := checkRenewal(shown); err != nil || len(shown) == 0 || storeOf(ctx) != "" {
		return err
	}
	var lost []*pb.Pin
	if err := n.member.Do(ctx, func(tx *quorum.Tx) error {
		lineage := getCustody(tx).Lineage
		lost = slices.DeleteFunc(slices.Clone(shown), func(pin *pb.Pin) bool { return hasHad(lineage, pin) })
		return nil
	}); err != nil {
		return err
	}
	return inBatches(ctx, n, lost, func(tx *quorum.Tx, pin *pb.Pin) {
		// One from before a wipe can't be told from another site's, so it ends no pin.
		if isOwn(tx, pin) || lastOfName(tx, pin) == "" {
			closeLostName(tx, pin.NameClaim())
		}
	})
}
