package control

import (
	"cmp"
	"context"
	"log/slog"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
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
		n.witness(tx, number, theSource, pin.GetId() != "" && getPin(tx, pin.Id) == nil && !hasEnded(tx, pin.Id, pin.Revision))
		if len(getCustody(tx).Lineage) == 0 && getInt(tx, heardKey) == 0 && pin.GetStores() > 0 {
			putInt(tx, expectedKey, int64(pin.Stores))
		}
		notePromise(tx, pin.GetSite(), pin.GetConfirmed())
		setInEpoch(tx, heardKey, true)
		return nil
	})
}

// HearGiven takes the highest number of the source's earlier runs. If the head is older, the destination
// may only lag, or may have been restored together with the source. Only the stores can say which.
func (n *Node) HearGiven(ctx context.Context, number uint64) error {
	return n.member.Do(ctx, func(tx *quorum.Tx) error {
		if number > getHead(tx).Number && unvouched(tx) {
			setInEpoch(tx, passedKey, true)
		}
		return nil
	})
}

// SourceAgrees records that the head has reached all that the source had offered
// when it first answered in this epoch, and so all that can have been shown before.
func (n *Node) SourceAgrees(ctx context.Context) error {
	return n.member.Do(ctx, func(tx *quorum.Tx) error { setInEpoch(tx, agreedKey, true); return nil })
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

// noteSeen keeps a store's word on which snapshot had its head's number. A restored source may have given that number to none, or its tree a lower one.
func noteSeen(tx *quorum.Tx, from *testimony) {
	theirs, ours := &pb.Snapshot{Number: from.header.Head, Uuid: from.header.HeadUuid}, getIfAny[pb.Snapshot](tx, seenKey)
	known := ours.GetNumber() == theirs.Number && !from.newest
	if len(theirs.Uuid) > 0 && !known && theirs.Number > getHead(tx).Number && theirs.Number >= getRestore(tx).Seen {
		tx.Put(seenKey, theirs)
	}
}

// seenUUID is that of Restore.Seen, or nil.
func seenUUID(tx *quorum.Tx) []byte {
	if noted := getIfAny[pb.Snapshot](tx, seenKey); noted.GetNumber() == getRestore(tx).Seen {
		return noted.GetUuid()
	}
	return nil
}

// mayHaveShown returns the newest snapshot that a job has got, or is about to.
func mayHaveShown(tx *quorum.Tx) (number uint64, id []byte) {
	newest := cmp.Or(getIfAny[pb.Snapshot](tx, nextKey), getIfAny[pb.Snapshot](tx, headKey))
	if seen := getRestore(tx).Seen; seen > newest.GetNumber() {
		return seen, seenUUID(tx)
	}
	return newest.GetNumber(), newest.GetUuid()
}

// dismissed reports whether the operator has called that high-water mark false. It
// does no harm once the head has passed it.
func dismissed(tx *quorum.Tx, mark uint64) bool {
	return mark > getHead(tx).Number && slices.Contains(getRestore(tx).Dismissed, mark)
}

// Dismiss leaves the grace running. Any true evidence that the false mark has
// hidden comes again with the next renewal or word from the source.
func (s service) Dismiss(ctx context.Context, request *pb.DismissRequest) (*pb.Empty, error) {
	switch {
	case request.Witnesses:
		return &pb.Empty{}, s.n.dismissWitnesses(ctx)
	case request.Names:
		return &pb.Empty{}, s.n.dismissOnceVouched(ctx, "names", knowNames)
	case request.Stores:
		return &pb.Empty{}, s.n.dismissOnceVouched(ctx, "stores", func(tx *quorum.Tx) { setInEpoch(tx, allStoresKey, true) })
	}
	err := s.n.member.Do(ctx, func(tx *quorum.Tx) error {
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
	if err != nil {
		return nil, err
	}
	slog.Warn("the operator dismissed a snapshot", "snapshot", request.Snapshot, "by", wire.Asker(ctx), "certificate", certificateName(ctx))
	state, err := s.n.State(ctx)
	if err != nil {
		return nil, err
	}
	pins := slices.DeleteFunc(state.Pins.List(), func(pin *pb.Pin) bool {
		return pin.Snapshot.GetNumber() != request.Snapshot || request.Snapshot <= state.Head.Number
	})
	return &pb.Empty{}, s.n.Repair(ctx, pins, func(*pb.Pin) *pb.Snapshot { return nil })
}

// dismissOnceVouched takes the operator's word once the witnesses have been heard, so that they can't undo it.
func (n *Node) dismissOnceVouched(ctx context.Context, what string, change func(*quorum.Tx)) error {
	slog.Warn("the operator dismissed what a restore may have lost", "what", what, "by", wire.Asker(ctx), "certificate", certificateName(ctx))
	if err := n.await(ctx, func(tx *quorum.Tx) (bool, error) {
		if namesInDoubt(tx) {
			return false, nil
		}
		change(tx)
		return true, checkReplaced(tx)
	}); err != nil {
		return err
	}
	return n.awaitWitnessed(ctx, amnesiaKey)
}

// dismissWitnesses ends the wait on the operator's word. The stores that are listed now become the voters.
func (n *Node) dismissWitnesses(ctx context.Context) error {
	slog.Warn("the operator dismissed the witnesses", "by", wire.Asker(ctx), "certificate", certificateName(ctx))
	return n.await(ctx, func(tx *quorum.Tx) (bool, error) {
		if !unvouched(tx) && getInt(tx, untoldKey) == 0 {
			return true, nil
		} else if tx.Young() || unvouched(tx) && getNext(tx).Number != 0 {
			return false, nil
		}
		tx.Delete(untoldKey)
		custody := getCustody(tx)
		custody.Voters, custody.NextVoters = nil, nil
		tx.Put(custodyKey, custody)
		n.beginAmnesia(tx)
		vouchForTries(tx, false)
		setVouched(tx)
		return true, nil
	})
}

// startGrace gives agents as long to reassert their pins as they have to renew
// them.
func (n *Node) startGrace(tx *quorum.Tx, restore *pb.Restore) {
	lifetime := n.lifetime(tx)
	restore.UntilUptimeNanos = int64(uptime(tx) + lifetime + tick(lifetime))
	tx.Put(restoreKey, restore)
	doubtTries(tx)
	if !inEpoch(tx, vouchedKey) {
		putInt(tx, lossKey, 1)
	}
}

// tendRestore starts the grace after a founding that may have lost pins, and
// ends it when it is over and the head has caught up.
func (n *Node) tendRestore(tx *quorum.Tx) {
	switch restore, shorthanded := getRestore(tx), tx.Roster().Shorthanded; {
	case restore.Shorthanded != shorthanded:
		restore.Shorthanded = shorthanded
		n.startGrace(tx, restore)
	case restore.UntilUptimeNanos != 0 && int64(uptime(tx)) >= restore.UntilUptimeNanos && getHead(tx).Number >= restore.Seen:
		putInt(tx, lostUntilKey, int64(n.lostUntil(tx))) // A pin's own lifetime may be longer than the grace.
		tx.Put(restoreKey, &pb.Restore{Shorthanded: shorthanded, Dismissed: restore.Dismissed})
	}
}

func getRestore(tx *quorum.Tx) *pb.Restore {
	restore := &pb.Restore{}
	tx.Get(restoreKey, restore)
	return restore
}
