package control

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

const (
	theSource    = "the source" // as a witness
	maxDismissed = 64
)

// Hear takes the source's word that this destination once acknowledged snapshot
// number, and had that pin, if any. If the head is older or the pin is lost, the
// destination has been restored: no new pin is granted until the head is that new
// again, and the State is not Complete for one pin lifetime.
func (n *Node) Hear(ctx context.Context, number uint64, pin *pb.PinMark) error {
	return n.member.Do(ctx, func(tx *quorum.Tx) error {
		n.witness(tx, number, theSource, pin != nil && getPin(tx, pin.Id) == nil && !hasEnded(tx, pin.Id, pin.Revision))
		if founded := tx.Founded().UnixMicro(); getInt(tx, heardKey) != founded {
			putInt(tx, heardKey, founded)
		}
		return nil
	})
}

// unvouched reports that the head may be an old one, and that a source which has
// answered before may be just about to show it.
func unvouched(tx *quorum.Tx) bool {
	if !tx.Fresh() {
		return false
	}
	heard := getInt(tx, heardKey)
	return heard != 0 && heard != tx.Founded().UnixMicro()
}

// namesInDoubt reports that a name may belong to a lost pin which an agent is just
// about to hand back. A state that no source has answered, as after a wipe, gets no
// head before the source has shown the restore. A node that rejoins the others later is Young too.
func namesInDoubt(tx *quorum.Tx) bool {
	if !tx.Young() || time.Since(tx.Founded()) > time.Minute {
		return false
	}
	return getRestore(tx).UntilUptimeNanos != 0 || tx.Fresh() && getInt(tx, heardKey) != 0
}

// takeBack adds a pin that the destination has lost. If another has its name, only
// one tree stays under it. The older pin goes if it had ended before the newer was made.
// Otherwise the newer was made only for want of it, and goes unless it has the same snapshot.
func takeBack(tx *quorum.Tx, pin *pb.Pin) {
	pin = proto.CloneOf(pin)
	pin.Hold, pin.NextHold, pin.IdleSeconds = pin.Snapshot.Number, 0, 0 // where evacuation had got to is lost too
	rival := getPin(tx, lastOfName(tx, pin))
	if rival == nil {
		addPin(tx, pin, true)
		return
	}
	winner, loser := rival, pin
	if pin.Revision < rival.Revision {
		winner, loser = pin, rival
	}
	if succeeds(tx, loser, winner) {
		winner, loser = loser, winner
	} else if pin.Snapshot.Tree().Same(rival.Snapshot.Tree()) {
		addPin(tx, pin, false)
		return
	}
	slog.Warn("after a restore two pins have one name; ending one, so its views go stale", "name", pin.Name,
		"kept_snapshot", winner.Snapshot.Number, "ended_snapshot", loser.Snapshot.Number, "ended_id", loser.Id)
	if end(tx, loser, false); winner == pin {
		addPin(tx, pin, true)
	}
}

// succeeds reports whether newer started its name afresh after older, or a pin later still, had ended.
func succeeds(tx *quorum.Tx, newer, older *pb.Pin) bool {
	replaced := getEnded(tx, newer.Replaces)
	return newer.Replaces != "" && newer.Replaces != older.Replaces && (replaced == nil || replaced.Revision >= older.Revision)
}

// witness records what someone's memory shows of the destination: that snapshot
// seen was applied, and whether it has lost a pin. It reports whether the head is
// as new as any that was ever shown.
func (n *Node) witness(tx *quorum.Tx, seen uint64, who string, lostPin bool) (current bool) {
	head, restore := getHead(tx).Number, getRestore(tx)
	news := seen > max(head, restore.Seen) && (who == theSource || !dismissed(tx, seen))
	if news {
		restore.Seen, restore.Witness = seen, who
	}
	if news || lostPin {
		n.startGrace(tx, restore)
	}
	return head >= restore.Seen
}

// dismissed reports whether the operator has called that high-water mark false. It
// does no harm once the head has passed it.
func dismissed(tx *quorum.Tx, mark uint64) bool {
	return mark > getHead(tx).Number && slices.Contains(getRestore(tx).Dismissed, mark)
}

// Dismiss leaves the grace running. Any true evidence that the false mark has
// hidden comes again with the next renewal or word from the source.
func (s service) Dismiss(ctx context.Context, request *pb.DismissRequest) (*pb.Empty, error) {
	return &pb.Empty{}, s.n.member.Do(ctx, func(tx *quorum.Tx) error {
		switch restore := getRestore(tx); {
		case restore.Seen == request.Snapshot && restore.Witness == theSource:
			return status.Errorf(codes.FailedPrecondition, "the source has had snapshot %d acknowledged; let the destination catch up with it", restore.Seen)
		case dismissed(tx, request.Snapshot):
		case restore.Seen != request.Snapshot || restore.Seen <= getHead(tx).Number:
			return status.Errorf(codes.FailedPrecondition, "new pins aren't waiting for snapshot %d; give the number that `farsnap status` names", request.Snapshot)
		default:
			restore.Dismissed = append(restore.Dismissed[max(len(restore.Dismissed)+1-maxDismissed, 0):], restore.Seen)
			restore.Seen, restore.Witness = 0, ""
			tx.Put(restoreKey, restore)
		}
		return nil
	})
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
		tx.Put(restoreKey, &pb.Restore{Shorthanded: shorthanded, Dismissed: restore.Dismissed})
	}
}

func getRestore(tx *quorum.Tx) *pb.Restore {
	restore := &pb.Restore{}
	tx.Get(restoreKey, restore)
	return restore
}
