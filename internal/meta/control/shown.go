package control

import (
	"context"
	"slices"

	"github.com/google/uuid"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// hearShown closes the names of the pins that a worker has had, and that a restore or a wipe has
// lost. If the stores lack them too, nobody else knows of them. It takes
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
	err := inBatches(ctx, n, lost, func(tx *quorum.Tx, pin *pb.Pin) {
		// One from before a wipe can't be told from another site's, so it ends no pin.
		if isOwn(tx, pin) || lastOfName(tx, pin) == "" {
			closeLostName(tx, pin)
		}
	})
	if err != nil {
		return err
	}
	return inBatches(ctx, n, lost, outdateEarlier)
}

// closeLostName takes the name of a pin that the state lacks for ended, so that its job gets an error
// and not a second tree. It also notes that the stores must account for that pin.
func closeLostName(tx *quorum.Tx, pin *pb.Pin) {
	key := nameKey(pin.Owner.GetUid(), pin.Name)
	last := getNamed(tx, key)
	closed := last.Id != "" && getPin(tx, last.Id) == nil
	if pin.Name == "" || closed || last.Revision >= pin.Revision || getPin(tx, pin.Id) != nil || hasEnded(tx, pin.Id, pin.Revision) {
		return
	}
	if isOwn(tx, pin) {
		notePromise(tx, getCustody(tx).KnownAs, pin.Revision)
	}
	if last.Id != "" {
		return
	}
	id := uuid.NewString()
	putNamed(tx, key, &pb.NamedPin{Id: id, Revision: 1})
	if isSlurmName(pin.Name) { // It is free to a later job with that id once this record has gone.
		tx.Put(endedPrefix+id, &pb.EndedPin{Name: pin.Name, Uid: pin.Owner.GetUid(), UptimeNanos: int64(uptime(tx))})
	}
}
