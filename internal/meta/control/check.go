package control

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// With this limit and tree.MaxSubtreesBytes, pb.PinsAtOnce pins fit in one message.
const maxOwnerBytes = 320

var validID = regexp.MustCompile(`^[A-Za-z0-9_.-]{1,64}$`)

func invalid(format string, args ...any) error {
	return status.Errorf(codes.InvalidArgument, format, args...)
}

func checkID(id string) error {
	if !validID.MatchString(id) {
		return invalid("%.80q is not a pin id; use 1 to 64 letters, digits and _.-", id)
	}
	return nil
}

func checkName(name string) error {
	if err := pb.CheckName(name); err != nil {
		return invalid("%v", err)
	}
	return nil
}

func checkPin(id, name string, subtree []byte, owner *pb.Owner) error {
	switch clean, err := tree.Subtrees(subtree).Clean(); {
	case err != nil:
		return invalid("%v", err)
	case clean != tree.Subtrees(subtree):
		return invalid("%.300q is not a subtree; give a path from the top of the tree, like \"projects/atlas\", without . or ..", subtree)
	case proto.Size(owner) > maxOwnerBytes:
		return invalid("the owner's user and host names are too long; together they may have %d bytes", maxOwnerBytes-12)
	case name != "":
		return cmp.Or(checkName(name), checkID(id))
	}
	return checkID(id)
}

func checkPinRequest(request *pb.PinRequest) error {
	caller := request.Owner.GetUid()
	_, name := pb.SplitName(request.Name, caller)
	if err := checkPin(request.Id, name, request.Subtree, request.Owner); err != nil {
		return err
	}
	if request.LifetimeNanos < 0 || name == "" && (request.LifetimeNanos != 0 || request.Like != "") {
		return invalid("only a pin with a name can have a lifetime of its own, or be like another")
	}
	if _, model := pb.SplitName(request.Like, caller); request.Like != "" && pb.CheckName(model) != nil {
		return checkName(model)
	} else if request.Like != "" && len(request.Subtree) > 0 {
		return invalid("a pin that is like another has its subtrees; leave out --subtree")
	} else if request.Fresh != 0 && (request.Like != "" || request.Claim != "") {
		return invalid("a pin that is claimed, or like another, has its snapshot already; leave out --fresh")
	}
	if pb.Sharing_name[int32(request.Sharing)] == "" || name == "" && request.Sharing == pb.Sharing_SHARING_SHARED {
		return invalid("only a pin with a name can be shared")
	}
	if uid, _ := pb.SplitName(name, 0); isSlurmName(name) && caller != 0 && !strings.HasPrefix(name, pb.SlurmPrefixOf(uid)) {
		return invalid("the pin name %q is kept for Slurm's jobs; choose one that doesn't begin with %s", name, pb.SlurmPrefix)
	}
	if request.Job != "" && (request.Name == "" || pb.CheckName(request.Job) != nil) {
		return invalid("%.140q can't be tied to a pin; give both the job and the pin a name in the form of a pin's", request.Job)
	}
	return nil
}

func checkRenewal(pins []*pb.Pin) error {
	if len(pins) > maxPins {
		return invalid("a renewal may have %d pins, and this one has %d", maxPins, len(pins))
	}
	for _, pin := range pins {
		if err := checkPin(pin.Id, pin.Name, pin.Subtree, pin.Owner); err != nil {
			return err
		}
		if len(pin.Inherits) > maxInherited || slices.ContainsFunc(pin.Inherits, func(id string) bool { return checkID(id) != nil }) {
			return invalid("pin %s inherits from what can't be pins; renew pins as they were granted", pin.Id)
		}
		if pin.Snapshot.GetNumber() == 0 || len(pin.Snapshot.Uuid) != 16 {
			return invalid("pin %s has no snapshot; renew pins as they were granted", pin.Id)
		}
	}
	return nil
}

func checkUnpin(request *pb.UnpinRequest) error {
	switch {
	case request.Caller == nil:
		return invalid("ending a pin needs the user who asks for it")
	case len(request.Ids) > 2*maxPins:
		return invalid("one call may end %d pins, and this one names %d", 2*maxPins, len(request.Ids))
	case len(request.Ids) > 0:
		return nil // One that is no id is the id of no pin.
	case request.Id != "":
		return checkID(request.Id)
	}
	_, name := pb.SplitName(request.Name, request.Caller.Uid)
	return checkName(name)
}
