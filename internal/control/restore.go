package control

import (
	"context"

	"farsnap/internal/quorum"
	"farsnap/internal/wire/pb"
)

// SawNewer takes the source's word that this destination once acknowledged
// snapshot number. If the head is older, the destination has been restored: no
// new pin is granted until the head is that new again, and the State is not
// Complete for one pin lifetime.
func (n *Node) SawNewer(ctx context.Context, number uint64) error {
	return n.member.Do(ctx, func(tx *quorum.Tx) error {
		n.witness(tx, number, "the source", false)
		return nil
	})
}

// witness records what someone's memory shows of the destination: that snapshot
// seen was applied, and whether it has lost a pin. It reports whether the head is
// as new as any that was ever shown.
func (n *Node) witness(tx *quorum.Tx, seen uint64, who string, lostPin bool) (current bool) {
	head, restore := getHead(tx).Number, getRestore(tx)
	news := seen > max(head, restore.Seen)
	if news {
		restore.Seen, restore.Witness = seen, who
	}
	if news || lostPin {
		n.startGrace(tx, restore)
	}
	return head >= restore.Seen
}

// startGrace gives agents as long to reassert their pins as they have to renew
// them.
func (n *Node) startGrace(tx *quorum.Tx, restore *pb.Restore) {
	lifetime := n.lifetime(tx)
	restore.UntilUptimeNanos = int64(uptime(tx) + lifetime + tick(lifetime))
	tx.Put(restoreKey, restore)
}

// tendRestore starts the grace after a founding that may have lost pins, and
// ends it when it is over and the head has caught up.
func (n *Node) tendRestore(tx *quorum.Tx) {
	switch restore, shorthanded := getRestore(tx), tx.Roster().Shorthanded; {
	case restore.Shorthanded != shorthanded:
		restore.Shorthanded = shorthanded
		n.startGrace(tx, restore)
	case restore.UntilUptimeNanos != 0 && int64(uptime(tx)) >= restore.UntilUptimeNanos && getHead(tx).Number >= restore.Seen:
		tx.Put(restoreKey, &pb.Restore{Shorthanded: shorthanded})
	}
}

func getRestore(tx *quorum.Tx) *pb.Restore {
	restore := &pb.Restore{}
	tx.Get(restoreKey, restore)
	return restore
}
