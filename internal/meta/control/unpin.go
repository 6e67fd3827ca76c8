package control

import (
	"context"
	"log/slog"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

func (s service) Unpin(ctx context.Context, request *pb.UnpinRequest) (*pb.Empty, error) {
	if err := checkUnpin(request); err != nil {
		return nil, err
	}
	if len(request.Ids) == 0 {
		return &pb.Empty{}, s.n.unpin(ctx, request, func(tx *quorum.Tx) ([]*pb.Pin, error) { return findUnpinned(tx, request) })
	}
	for ids := range slices.Chunk(request.Ids, batch) {
		err := s.n.unpin(ctx, request, func(tx *quorum.Tx) (pins []*pb.Pin, _ error) {
			for _, id := range ids {
				if pin := getPin(tx, id); pin != nil {
					pins = append(pins, pin)
				}
			}
			return pins, nil
		})
		if err != nil {
			return nil, err
		}
	}
	return &pb.Empty{}, nil
}

// findUnpinned returns the pin that a request names, if it is live.
func findUnpinned(tx *quorum.Tx, request *pb.UnpinRequest) ([]*pb.Pin, error) {
	id, pin := request.Id, getPin(tx, request.Id)
	if id == "" {
		id, pin = findNamed(tx, request.Name, request.Caller.Uid)
	}
	switch {
	case pin != nil:
		return []*pb.Pin{pin}, nil
	case id == "":
		return nil, status.Errorf(codes.NotFound, "there is no pin named %q; `farsnap pins` lists them, and another user's is @USER/NAME", request.Name)
	case request.Id != "" && getEnded(tx, id) == nil:
		end(tx, &pb.Pin{Id: id}, false) // the call that makes it may still be on its way
	}
	return nil, nil
}

// unpin ends all the pins that find returns, or none.
func (n *Node) unpin(ctx context.Context, request *pb.UnpinRequest, find func(*quorum.Tx) ([]*pb.Pin, error)) error {
	var pins []*pb.Pin
	err := n.member.Do(ctx, func(tx *quorum.Tx) (err error) {
		if pins, err = find(tx); err != nil {
			return err
		}
		for _, pin := range pins {
			if err := mayEnd(pin, request.Caller.Uid, storeOf(ctx)); err != nil {
				return err
			}
			end(tx, pin, false)
			if request.Withdraw && !pin.JoinedByOther && lastOfName(tx, pin) == pin.Id {
				restoreName(tx, pin)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, pin := range pins {
		logPin(ctx, "a pin was ended", pin, request.Caller)
	}
	return nil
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
	tx.Delete(pinPrefix + pin.Id)
	tx.Delete(renewPrefix + pin.Id)
	tx.Delete(ownedPrefixOf(pin.Owner.GetUid()) + pin.Id)
	tx.Put(endedPrefix+pin.Id, &pb.EndedPin{Name: pin.Name, Revision: pin.Revision, UptimeNanos: int64(uptime(tx)), Lapsed: lapsed})
	if key := nameKey(pin.Owner.GetUid(), pin.Name); pin.SiteWide() && idAt(tx, key) == "" {
		tx.Put(key, &pb.NamedPin{Id: pin.Id, Revision: pin.Revision}) // Its owner's name outlasts the common one.
	}
}

// logPin records what was done to a pin, and who asked.
func logPin(ctx context.Context, what string, pin *pb.Pin, by *pb.Owner) {
	slog.Info(what, "id", pin.Id, "name", pin.Name, "user", pin.Owner.GetUser(), "snapshot", pin.Snapshot.GetNumber(), "shared", pin.Shared(),
		"by", by.GetUser(), "by_uid", by.GetUid(), "host", by.GetHost(), "certificate", certificateName(ctx))
}
