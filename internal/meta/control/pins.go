package control

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
)

// service is pb.Control.
type service struct {
	pb.UnimplementedControlServer
	n *Node
}

func (s service) Pin(ctx context.Context, request *pb.PinRequest) (*pb.PinReply, error) {
	if err := cmp.Or(checkPin(request.Id, request.Name, request.Subtree, request.Owner), checkJob(request)); err != nil {
		return nil, err
	}
	var pin *pb.Pin
	err := s.n.await(ctx, func(tx *quorum.Tx) (_ bool, err error) {
		if request.Name != "" && namesInDoubt(tx) {
			return false, nil
		}
		if pin, err = findPin(tx, request); pin != nil {
			join(tx, pin, request.Owner)
		} else if err == nil {
			pin, err = s.n.newPin(tx, request, callerName(ctx))
		}
		if pin != nil && request.Job != "" {
			err = tie(tx, request.Job, pin)
		}
		return pin != nil, err
	})
	if err != nil {
		return nil, err
	}
	return &pb.PinReply{Pin: pin, Created: pin.Id == request.Id}, nil
}

// findPin returns the live pin that a request repeats or joins, or nil if it may
// make one.
func findPin(tx *quorum.Tx, request *pb.PinRequest) (*pb.Pin, error) {
	if id := idOfJob(tx, request.Job); id != "" {
		return tiedPin(tx, id, request)
	}
	if pin := getPin(tx, request.Id); pin != nil {
		if pin.Name != request.Name {
			return nil, status.Errorf(codes.AlreadyExists, "pin id %s belongs to another pin; choose a random id for each", request.Id)
		}
		return pin, nil
	}
	if getEnded(tx, request.Id) != nil {
		return nil, status.Errorf(codes.FailedPrecondition, "pin %s has ended; start the job again", request.Id)
	}
	id := idOfName(tx, request.Name)
	if id == "" {
		return nil, nil
	}
	switch pin := getPin(tx, id); {
	case pin != nil && len(request.Subtree) > 0 && !slices.Equal(request.Subtree, pin.Subtree):
		return nil, status.Errorf(codes.FailedPrecondition, "pin %q shows %q, not %q; leave out --subtree to join it, or use another name",
			pin.Name, cmp.Or(string(pin.Subtree), "."), request.Subtree)
	case pin != nil || request.Afresh:
		return pin, nil
	}
	how := "was ended"
	if getEnded(tx, id).GetLapsed() {
		how = "lapsed because nothing renewed it"
	}
	return nil, status.Errorf(codes.FailedPrecondition, "pin %q %s; run `farsnap pin %s` to start it afresh on the newest snapshot",
		request.Name, how, request.Name)
}

func join(tx *quorum.Tx, pin *pb.Pin, user *pb.Owner) {
	renew(tx, pin.Id)
	if len(pin.Subtree) > 0 && !pin.JoinedByOther && user.GetUid() != pin.Owner.GetUid() {
		pin.JoinedByOther = true
		tx.Put(pinPrefix+pin.Id, pin)
	}
}

// newPin pins the head, or returns nil if the caller must wait for a newer one.
// The transaction got the head, so it commits only if that is still the head.
func (n *Node) newPin(tx *quorum.Tx, request *pb.PinRequest, caller string) (*pb.Pin, error) {
	head := getHead(tx)
	if dismissed(tx, request.AtLeast) {
		return nil, status.Errorf(codes.FailedPrecondition, "this worker remembers snapshot %d, which the operator has dismissed; "+
			"run `farsnap agent --stop`, delete high-water.json from agent.dir, and start the agent", request.AtLeast)
	}
	if !n.witness(tx, request.AtLeast, caller, false) || head.Number == 0 || unvouched(tx) {
		return nil, nil
	}
	if tx.Count(pinPrefix) >= maxPins {
		return nil, status.Errorf(codes.ResourceExhausted,
			"the destination has %d pins, which is the limit; end some that `farsnap pins` lists, or give a job's workers one --pin", maxPins)
	}
	pin := &pb.Pin{
		Id: request.Id, Name: request.Name, Snapshot: pb.FromSnapshot(head), Subtree: request.Subtree, Owner: request.Owner,
		CreatedUnix: time.Now().Unix(), Hold: head.Number, Revision: tx.Revision(), Replaces: idOfName(tx, request.Name),
	}
	addPin(tx, pin, true)
	return pin, nil
}

func (s service) Renew(ctx context.Context, request *pb.RenewRequest) (*pb.RenewReply, error) {
	if err := checkRenewal(request.Pins); err != nil {
		return nil, err
	}
	reply := &pb.RenewReply{}
	for pins, first := request.Pins, true; first || len(pins) > 0; first = false {
		some := pins[:min(batch, len(pins))]
		pins = pins[len(some):]
		ended, err := s.n.renewPins(ctx, some, request.HighWater)
		if err != nil {
			return nil, err
		}
		reply.Ended = append(reply.Ended, ended...)
	}
	return reply, nil
}

// renewPins also takes back the pins that the destination has lost: those that
// it knows nothing of, and that are too recent to have ended and been forgotten.
// That may end other pins, and a transaction doesn't see its own writes, so each takes
// back one pin of a name, and the answer comes from one that takes back none.
func (n *Node) renewPins(ctx context.Context, pins []*pb.Pin, seen uint64) (ended []string, err error) {
	for lost := true; lost && err == nil; {
		err = n.member.Do(ctx, func(tx *quorum.Tx) error {
			ended, lost = nil, false
			changed := map[string]bool{} // names
			for _, pin := range pins {
				switch {
				case changed[pin.Name]:
				case getPin(tx, pin.Id) != nil:
					renew(tx, pin.Id)
				case hasEnded(tx, pin.Id, pin.Revision):
					ended = append(ended, pin.Id)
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

func (s service) Unpin(ctx context.Context, request *pb.UnpinRequest) (*pb.Empty, error) {
	if err := checkUnpin(request); err != nil {
		return nil, err
	}
	return &pb.Empty{}, s.n.member.Do(ctx, func(tx *quorum.Tx) error {
		id := request.Id
		if id == "" {
			if id = idOfName(tx, request.Name); id == "" {
				return status.Errorf(codes.NotFound, "there is no pin named %q; `farsnap pins` lists them", request.Name)
			}
		}
		switch pin := getPin(tx, id); {
		case pin == nil && getEnded(tx, id) == nil:
			end(tx, &pb.Pin{Id: id}, false) // the call that makes it may still be on its way
		case pin == nil:
		case request.Caller.Uid != 0 && request.Caller.Uid != pin.Owner.GetUid():
			return status.Errorf(codes.PermissionDenied, "pin %q belongs to %q (uid %d); only that user or root can end it",
				pin.Job(), pin.Owner.GetUser(), pin.Owner.GetUid())
		default:
			end(tx, pin, false)
			if request.Withdraw && !pin.JoinedByOther && idOfName(tx, pin.Name) == pin.Id {
				restoreName(tx, pin)
			}
		}
		return nil
	})
}

// restoreName makes a pin's name as it was before the pin: ended, or never used.
func restoreName(tx *quorum.Tx, pin *pb.Pin) {
	if getEnded(tx, pin.Replaces) != nil {
		tx.Put(namePrefix+pin.Name, wrapperspb.String(pin.Replaces))
	} else {
		tx.Delete(namePrefix + pin.Name)
	}
}

func (s service) Pins(ctx context.Context, _ *pb.Empty) (*pb.PinsReply, error) {
	state, err := s.n.State(ctx)
	if err != nil {
		return nil, err
	}
	return &pb.PinsReply{Pins: state.Pins, Revision: state.Revision, Head: pb.FromSnapshot(state.Head), Complete: state.Complete}, nil
}

func getPin(tx *quorum.Tx, id string) *pb.Pin {
	if pin := (&pb.Pin{}); tx.Get(pinPrefix+id, pin) {
		return pin
	}
	return nil
}

func getEnded(tx *quorum.Tx, id string) *pb.EndedPin {
	if ended := (&pb.EndedPin{}); tx.Get(endedPrefix+id, ended) {
		return ended
	}
	return nil
}

// hasEnded takes a pin that isn't live for ended, if it is old enough to have been forgotten.
func hasEnded(tx *quorum.Tx, id string, revision int64) bool {
	return getEnded(tx, id) != nil || revision <= getInt(tx, forgottenKey)
}

// idOfName returns the id of the last pin of that name, live or ended, or "".
func idOfName(tx *quorum.Tx, name string) string {
	id := &wrapperspb.StringValue{}
	tx.Get(namePrefix+name, id)
	return id.Value
}

func addPin(tx *quorum.Tx, pin *pb.Pin, takeName bool) {
	tx.Put(pinPrefix+pin.Id, pin)
	putInt(tx, renewPrefix+pin.Id, int64(uptime(tx)))
	if pin.Name != "" && takeName {
		tx.Put(namePrefix+pin.Name, wrapperspb.String(pin.Id))
	}
}

func end(tx *quorum.Tx, pin *pb.Pin, lapsed bool) {
	tx.Delete(pinPrefix + pin.Id)
	tx.Delete(renewPrefix + pin.Id)
	tx.Put(endedPrefix+pin.Id, &pb.EndedPin{Name: pin.Name, Revision: pin.Revision, UptimeNanos: int64(uptime(tx)), Lapsed: lapsed})
}

func callerName(ctx context.Context) string {
	return fmt.Sprintf("worker %q", wire.Caller(ctx).Subject.CommonName)
}
