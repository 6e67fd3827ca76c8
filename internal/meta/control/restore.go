package control

import (
	"context"
	"log/slog"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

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
		n.witness(tx, number, theSource, pin != nil && getPin(tx, pin.Id) == nil && !hasEnded(tx, pin.Id, pin.Revision))
		if founded := tx.Founded().UnixMicro(); getInt(tx, heardKey) != founded {
			putInt(tx, heardKey, founded)
		}
		return nil
	})
}

// SourceAgrees records that the head has reached all that the source had offered
// when it first answered in this epoch, and so all that can have been shown before.
func (n *Node) SourceAgrees(ctx context.Context) error {
	return n.member.Do(ctx, func(tx *quorum.Tx) error {
		putInt(tx, agreedKey, tx.Founded().UnixMicro())
		return nil
	})
}

// unvouched reports that the state may be an old one, whose witnesses are yet to be
// heard. Wiped nodes look like a new site, but get no head before the source has
// shown the loss.
func unvouched(tx *quorum.Tx) bool {
	return getInt(tx, vouchedKey) != tx.Founded().UnixMicro() && getInt(tx, heardKey) != 0 &&
		(tx.Roster().Refounded || getRestore(tx).UntilUptimeNanos != 0)
}

// vouch ends the doubt about this epoch once agents have had a moment to call, and
// most stores have been heard: any majority includes one that knew the newest head.
// The source breaks a tie. A wiped state lists no store until the first has enrolled.
func vouch(tx *quorum.Tx, recalled, stores int) {
	epoch := tx.Founded().UnixMicro()
	if getInt(tx, vouchedKey) == epoch || tx.Young() || getNext(tx).Number != 0 {
		return
	}
	tieBroken := recalled > 0 && 2*recalled == stores && getInt(tx, agreedKey) == epoch
	if 2*recalled > stores || tieBroken || stores == 0 && tx.Roster().Refounded {
		putInt(tx, vouchedKey, epoch)
	}
}

// hearStore takes the head of a store's copy as evidence, and reports whether its pins
// may be too. A copy that is older than one taken in before has only pins that the newer
// has too, or that have ended.
func (n *Node) hearStore(ctx context.Context, who string, record *pb.WitnessRecord) (news bool, err error) {
	err = n.member.Do(ctx, func(tx *quorum.Tx) error {
		thisEpoch := tx.Founded().UnixMicro() <= record.Revision && record.Revision <= tx.Revision()
		news = !thisEpoch && record.Revision > getInt(tx, recalledKey) && !dismissed(tx, record.Head)
		if !thisEpoch && record.Head > getNext(tx).Number {
			n.witness(tx, record.Head, who, false)
		}
		return nil
	})
	return news, err
}

// takeIn puts back what a store's copy has and the state has lost. It renews nothing.
func (n *Node) takeIn(ctx context.Context, who string, record *pb.WitnessRecord) error {
	for pins := range slices.Chunk(record.Pins, batch) {
		if err := checkRenewal(pins); err != nil {
			return err
		}
		if err := n.member.Do(ctx, func(tx *quorum.Tx) error { n.putBack(tx, pins, who); return nil }); err != nil {
			return err
		}
	}
	if err := n.tieAgain(ctx, record.Jobs); err != nil {
		return err
	}
	return n.member.Do(ctx, func(tx *quorum.Tx) error {
		putInt(tx, recalledKey, max(getInt(tx, recalledKey), min(record.Revision, tx.Revision())))
		return nil
	})
}

// putBack adds the lost ones among a store's pins. A store's word ends no pin: one
// whose name a newer pin has is left to its agents, and an older pin that had the name lapses.
func (n *Node) putBack(tx *quorum.Tx, pins []*pb.Pin, who string) {
	lost := false
	for _, pin := range pins {
		if getPin(tx, pin.Id) != nil || hasEnded(tx, pin.Id, pin.Revision) {
			continue
		}
		lost = true
		if rival := getPin(tx, lastOfName(tx, pin)); rival.GetRevision() < pin.Revision {
			addPin(tx, atOwnHold(pin), true)
		}
	}
	n.witness(tx, 0, who, lost)
}

// atOwnHold returns a lost pin as it was made. If it has been evacuated since, the
// source no longer has that hold, and asks for the evacuation to be repeated.
func atOwnHold(pin *pb.Pin) *pb.Pin {
	pin = proto.CloneOf(pin)
	pin.Hold, pin.NextHold, pin.IdleSeconds = pin.Snapshot.Number, 0, 0
	return pin
}

// tieAgain puts back the ties of jobs that have none: to live pins, and after a restore
// to ended ones too. Slurm's sweep removes those whose jobs have finished.
func (n *Node) tieAgain(ctx context.Context, pinIDs map[string]string) error {
	for jobs := range slices.Chunk(slices.Collect(maps.Keys(pinIDs)), batch) {
		err := n.member.Do(ctx, func(tx *quorum.Tx) error {
			for _, job := range jobs {
				if idOfJob(tx, job) == "" && (getPin(tx, pinIDs[job]) != nil || getRestore(tx).UntilUptimeNanos != 0) {
					tx.Put(jobPrefix+job, wrapperspb.String(pinIDs[job]))
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// takeBack adds a pin that the destination has lost. If another has its name, only
// one tree stays under it. The older pin goes if it had ended before the newer was made.
// Otherwise the newer was made only for want of it, and goes unless it has the same snapshot.
func takeBack(tx *quorum.Tx, pin *pb.Pin) {
	pin = atOwnHold(pin)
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
	end(tx, loser, false)
	if winner == pin {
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
	if err == nil {
		slog.Warn("the operator dismissed a snapshot", "snapshot", request.Snapshot, "by", wire.Asker(ctx), "certificate", certificateName(ctx))
	}
	return &pb.Empty{}, err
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
