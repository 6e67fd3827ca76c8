package control

import (
	"cmp"
	"context"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

func (s service) Renew(ctx context.Context, request *pb.RenewRequest) (*pb.RenewReply, error) {
	if err := cmp.Or(checkRenewal(request.Pins), checkRenewal(request.Shown)); err != nil {
		return nil, err
	}
	if err := inBatches(ctx, s.n, request.Shown, s.n.renewAgain); err != nil { // first, since a worker's call lets pins lapse
		return nil, err
	}
	reply := &pb.RenewReply{Source: s.n.source.Load().For(request.Pins...)}
	for pins, first := request.Pins, true; first || len(pins) > 0; first = false {
		some := pins[:min(batch, len(pins))]
		pins = pins[len(some):]
		ended, err := s.n.renewPins(ctx, some, request.HighWater, !request.Listed && storeOf(ctx) == "")
		if err != nil {
			return nil, err
		}
		reply.Ended = append(reply.Ended, ended...)
	}
	return reply, s.n.hearShown(ctx, request.Shown)
}

// renewAgain repeats a worker's last join of an idle pin, if a restore has lost it. A join waits for no witness.
func (n *Node) renewAgain(tx *quorum.Tx, shown *pb.Pin) {
	if live := getPin(tx, shown.Id); live != nil && live.Resumed < shown.Resumed {
		live.Resumed = shown.Resumed
		tx.Put(pinPrefix+live.Id, live)
		n.renew(tx, live)
	}
}

// renewPins also takes back the pins that the destination has lost: those that
// it knows nothing of, and that are too recent to have ended and been forgotten.
// That may end other pins, and a transaction doesn't see its own writes, so each takes
// back one pin of a name, and the answer comes from one that takes back none.
func (n *Node) renewPins(ctx context.Context, pins []*pb.Pin, seen uint64, claims bool) (ended []string, err error) {
	for lost := true; lost && err == nil; {
		err = n.member.Do(ctx, func(tx *quorum.Tx) error {
			if ended, lost = nil, false; replaced(tx) {
				return errReplaced
			}
			noteCaller(ctx, tx)
			changed := map[string]bool{} // names
			for _, pin := range pins {
				switch live := getPin(tx, pin.Id); {
				case changed[pin.Name]:
				case live != nil:
					if claims && !pin.Unclaimed && live.Name != "" && !knownSince(live, thisSpan(tx).Epoch) {
						live.Claimed = revision(tx)
						tx.Put(pinPrefix+live.Id, live)
					}
					n.renew(tx, live)
				case hasEnded(tx, pin.Id, pin.Revision):
					ended = append(ended, pin.Id)
				case nameOutlived(tx, pin):
					if !unvouched(tx) { // Till then a later copy may bring it back.
						ended = append(ended, pin.Id)
					}
				case storeOf(ctx) != "" && pin.Name != "": // Taking it back could end another.
				default:
					takeBack(tx, pin)
					seen, lost, changed[pin.Name] = max(seen, pin.Snapshot.Number), true, pin.Name != ""
				}
			}
			n.witness(tx, seen, callerName(ctx), lost)
			return nil
		})
	}
	return ended, err
}
