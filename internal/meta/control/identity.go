package control

import (
	"bytes"
	"context"
	"log/slog"

	"github.com/google/uuid"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// There are two ids. The origin is the state's own, which a restore keeps and a wipe doesn't.
// It tells this state's pins from those of an earlier one, which may be another set-up's.
// The source knows the destination by its first origin, which outlives a wipe on the stores.

// origin is empty until a node has led.
func origin(tx *quorum.Tx) []byte {
	id := &wrapperspb.BytesValue{}
	tx.Get(idKey, id)
	return id.Value
}

func takeOrigin(tx *quorum.Tx) {
	if len(origin(tx)) == 0 {
		id := uuid.New()
		tx.Put(idKey, wrapperspb.Bytes(id[:]))
	}
}

func isOwn(tx *quorum.Tx, pin *pb.Pin) bool { return bytes.Equal(pin.Site, origin(tx)) }

// newToSource reports that the source knew no site of this name, and nothing has been witnessed since.
// It then holds nothing that the stores could speak for, whatever a worker of an earlier set-up remembers.
func newToSource(tx *quorum.Tx) bool {
	custody := getCustody(tx)
	return len(custody.Lineage) == 0 && len(custody.KnownAs) > 0 && bytes.Equal(custody.KnownAs, origin(tx))
}

func sameOrigin(a, b *pb.Pin) bool { return bytes.Equal(a.Site, b.Site) }

// Identify takes the source's answer to a state that has no id there. If a site has claimed the
// name, this is that site with its state lost, or a second one, and only the stores can say which.
func (n *Node) Identify(ctx context.Context, claimed bool) error {
	return n.member.Do(ctx, func(tx *quorum.Tx) error {
		switch custody := getCustody(tx); {
		case len(custody.KnownAs) > 0:
		case !claimed:
			setKnownAs(tx, custody, origin(tx))
			tx.Put(custodyKey, custody)
			tx.Delete(expectedKey) // It was another site's.
			if getHead(tx).Number == 0 {
				putInt(tx, untoldKey, 1) // The source may have been wiped too, and only the stores can say.
			}
		case getHead(tx).Number == 0 && getRestore(tx).UntilUptimeNanos == 0:
			n.startGrace(tx, getRestore(tx))
		}
		return nil
	})
}

// setKnownAs leaves it to the caller to put the custody, whose changes wake nobody.
func setKnownAs(tx *quorum.Tx, custody *pb.Custody, id []byte) {
	if custody.KnownAs = id; len(id) > 0 {
		wakeSync(tx)
	}
}

// wakeSync has the leader tell the source of a change to a quiet key.
func wakeSync(tx *quorum.Tx) {
	if id := origin(tx); len(id) > 0 {
		tx.Put(idKey, wrapperspb.Bytes(id))
	}
}

// Repair mends pins whose trees no catalog node has. The source may have listed such a snapshot
// again, with another digest, and listed then has it. The other pins can never be read, and are ended.
func (n *Node) Repair(ctx context.Context, pins []*pb.Pin, listed func(*pb.Pin) *pb.Snapshot) error {
	return inBatches(ctx, n, pins, func(tx *quorum.Tx, asked *pb.Pin) {
		switch pin := getPin(tx, asked.Id); {
		case pin == nil:
		case listed(pin) != nil:
			pin.Snapshot = listed(pin)
			tx.Put(pinPrefix+pin.Id, pin)
		default:
			slog.Warn("neither the catalog nodes nor the source have a pin's snapshot; ending it, so its views go stale",
				"id", pin.Id, "name", pin.Name, "snapshot", pin.Snapshot.GetNumber())
			end(tx, pin, false)
		}
	})
}
