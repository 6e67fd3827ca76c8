package control

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

func (s service) Unpin(ctx context.Context, request *pb.UnpinRequest) (*pb.UnpinReply, error) {
	if err := checkUnpin(request); err != nil {
		return nil, err
	}
	reply, ids := &pb.UnpinReply{}, request.Ids
	if len(ids) == 0 && request.Id != "" {
		ids = []string{request.Id}
	}
	// The stores may know of a pin that the state lacks, and of a later one under a name.
	if err := s.n.await(ctx, func(tx *quorum.Tx) (bool, error) {
		if replaced(tx) {
			return false, errReplaced
		}
		if len(request.Ids) > 0 || request.Id != "" {
			pin := getPin(tx, request.Id)
			return !namesInDoubt(tx) || pin != nil && pin.Name == "", nil
		}
		id, live := findNamed(tx, request.Name, request.Caller.Uid)
		if ids = []string{id}; live == nil && getPin(tx, id) != nil {
			ids = nil // It is another user's.
		}
		if id == "" && !namesInDoubt(tx) {
			return false, status.Errorf(codes.NotFound, "there is no pin named %q; `farsnap pins` lists them, and another user's is @USER/NAME", request.Name)
		}
		return !namesInDoubt(tx), nil
	}); err != nil {
		return nil, err
	}
	if request.UnrenewedNanos > 0 {
		if err := s.n.awaitFollowed(ctx); err != nil {
			return nil, err
		}
	}
	var names []string
	for some := range slices.Chunk(ids, batch) {
		spared, changed, err := s.n.unpin(ctx, request, some)
		if err != nil {
			return nil, err
		}
		reply.Spared, names = append(reply.Spared, spared...), append(names, changed...)
	}
	return reply, s.n.awaitWitnessed(ctx, names...)
}

// unpin ends all of those pins that meet the request's conditions, or none. It returns the
// ids of the others, and the keys of the names that have ended.
func (n *Node) unpin(ctx context.Context, request *pb.UnpinRequest, ids []string) (spared, names []string, err error) {
	var ended []*pb.Pin
	err = n.member.Do(ctx, func(tx *quorum.Tx) error {
		ended, spared, names = nil, nil, nil
		for _, id := range ids {
			pin := getPin(tx, id)
			if pin == nil {
				if record := getEnded(tx, id); record.GetName() != "" { // This may repeat the call that ended it.
					names = append(names, nameKey(record.Uid, record.Name))
				} else if record == nil && id == request.Id {
					end(tx, &pb.Pin{Id: id}, false) // the call that makes it may still be on its way
				}
				continue
			}
			if err := mayEnd(pin, request.Caller.Uid, storeOf(ctx)); err != nil {
				return err
			}
			if seen := request.Seen; seen != nil && seen.Id != id && (!seen.Live || getPin(tx, seen.Id) != nil) {
				return errLate // No attempt of this call has ended a pin, so a caller that still waits means this one.
			}
			if n.spares(tx, request, pin) {
				spared = append(spared, id)
				continue
			}
			end(tx, pin, false)
			if ended = append(ended, pin); pin.Name != "" {
				names = append(names, nameKey(pin.Owner.GetUid(), pin.Name))
			}
			if request.Withdraw && lastOfName(tx, pin) == id {
				restoreName(tx, pin)
			}
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	for _, pin := range ended {
		logPin(ctx, "a pin was ended", pin, request.Caller)
	}
	return spared, names, nil
}

// spares reports that a pin is no longer as it was when the caller decided to end it, or that the
// caller only clears up what is out of use, and its owner has asked to keep it.
func (n *Node) spares(tx *quorum.Tx, request *pb.UnpinRequest, pin *pb.Pin) bool {
	listed, swept := request.Uses[pin.Id]
	if swept && useOf(tx, pin.Id) != listed || (swept || request.UnrenewedNanos > 0) && pin.Kept() {
		return true
	}
	return request.Seen != nil && request.Seen.Id != pin.Id ||
		request.UnlessJoined && pin.Joined ||
		request.UnrenewedNanos > 0 && !n.unrenewedFor(tx, pin.Id, time.Duration(request.UnrenewedNanos))
}

func mayEnd(pin *pb.Pin, uid uint32, store string) error {
	if store != "" && pin.Store != store {
		return errStore
	}
	if owner, _ := pb.SplitName(pin.Name, pin.Owner.GetUid()); uid != 0 && uid != owner {
		return status.Errorf(codes.PermissionDenied, "pin %q belongs to %q (uid %d); only that user or root can end it",
			pin.Job(), pin.Owner.GetUser(), pin.Owner.GetUid())
	}
	return nil
}

func end(tx *quorum.Tx, pin *pb.Pin, lapsed bool) {
	remove(tx, pin)
	tx.Put(endedPrefix+pin.Id, &pb.EndedPin{
		Name: pin.Name, Uid: pin.Owner.GetUid(), Revision: pin.Revision, UptimeNanos: int64(uptime(tx)), Lapsed: lapsed,
	})
}

// remove takes a pin out of the live ones. Its name goes on leading to it.
func remove(tx *quorum.Tx, pin *pb.Pin) {
	tx.Delete(pinPrefix + pin.Id)
	tx.Delete(renewPrefix + pin.Id)
	tx.Delete(usePrefix + pin.Id)
	tx.Delete(ownedPrefixOf(pin.Owner.GetUid()) + pin.Id)
	for _, model := range pin.Inherits {
		tx.Delete(heirKey(model, pin.Id))
	}
	if pin.Name == "" {
		return
	}
	key := nameKey(pin.Owner.GetUid(), pin.Name)
	if markUnwitnessed(tx, key); pin.SiteWide() {
		markUnwitnessed(tx, commonNamePrefix+pin.Name)
		if idAt(tx, key) == "" {
			putNamed(tx, key, &pb.NamedPin{Id: pin.Id, Revision: pin.Revision}) // Its owner's name outlasts the common one.
		}
	}
}

// logPin records what was done to a pin, and who asked.
func logPin(ctx context.Context, what string, pin *pb.Pin, by *pb.Owner) {
	slog.Info(what, "id", pin.Id, "name", pin.Name, "user", pin.Owner.GetUser(), "snapshot", pin.Snapshot.GetNumber(), "shared", pin.Shared(),
		"by", by.GetUser(), "by_uid", by.GetUid(), "host", by.GetHost(), "certificate", certificateName(ctx))
}
