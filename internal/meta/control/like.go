package control

import (
	"bytes"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// A pin that is made like another takes that model's snapshot, subtrees and hold in one transaction, so
// the hold is never without a pin. It falls within the model's labels, and takes the record of
// what those have. An earlier release labelled blocks with the model's id. The stores keep those for as
// long as it has an heir, even once it has ended: see journal/rerunning.md.

const (
	heirPrefix = "heir/" // MODEL/HEIR
	// maxInherited bounds Pin.inherits.
	maxInherited = 16
)

func heirKey(model, heir string) string { return heirPrefix + model + "/" + heir }

func hasHeir(tx *quorum.Tx, id string) bool {
	for range quorum.ListFrom[pb.Empty](tx, heirKey(id, ""), "", 1) {
		return true
	}
	return false
}

// modelOf returns the live pin that a request's should be like, or nil if it names none.
func modelOf(tx *quorum.Tx, request *pb.PinRequest) (*pb.Pin, error) {
	if request.Like == "" {
		return nil, nil
	}
	caller := request.Owner.GetUid()
	if owner, _ := pb.SplitName(request.Like, caller); owner != caller {
		return nil, status.Errorf(codes.PermissionDenied, "permission denied: --like takes only a pin of your own; a shared one can be joined with --pin %s", request.Like)
	}
	id, model := findNamed(tx, request.Like, caller)
	if byID := getPin(tx, request.Like); id == "" && byID != nil && byID.Owner.GetUid() == caller {
		id, model = byID.Id, byID
	}
	if id == "" {
		return nil, status.Errorf(codes.NotFound, "--like: you have no pin named %q; `farsnap pins` lists them", request.Like)
	} else if model == nil {
		return nil, status.Errorf(codes.FailedPrecondition, "--like: pin %q %s, so its tree is no longer kept", request.Like, howItEnded(tx, id))
	}
	if applyAmnesia(model, getAmnesia(tx)); model.Unclaimed {
		return nil, errUnclaimed(model)
	}
	return model, nil
}

// checkAlike refuses to join a pin that isn't like the request's model.
func checkAlike(tx *quorum.Tx, pin *pb.Pin, request *pb.PinRequest) error {
	model, err := modelOf(tx, request)
	if model == nil || model.Snapshot.Tree().Same(pin.Snapshot.Tree()) && bytes.Equal(model.Subtree, pin.Subtree) {
		return err
	}
	return status.Errorf(codes.FailedPrecondition, "pin %q is live, with another snapshot or other subtrees than %q; end it first, or use another name", pin.Name, request.Like)
}

// makeLike gives a new pin its model's tree.
func makeLike(tx *quorum.Tx, pin, model *pb.Pin) error {
	pin.Snapshot, pin.Subtree, pin.Hold, pin.LostFiles, pin.Inherits = model.Snapshot, model.Subtree, model.Hold, model.LostFiles, model.Inherits
	pin.Moved, pin.Abandoned, pin.FirstCopies, pin.CopiedTo = model.Moved, model.Abandoned, model.FirstCopies, model.CopiedTo
	if model.KeptWhole {
		pin.KeptWhole, pin.WholeMove, pin.Move = true, model.WholeMove, model.Move
	}
	// Any restart may have been a restore that lost the model's evacuation, and no witness shows that.
	if model.Hold > model.Snapshot.Number || model.Move != 0 || model.KeptWhole || model.FirstCopies != nil || model.Revision < thisSpan(tx).Epoch || getRestore(tx).UntilUptimeNanos != 0 {
		pin.Inherits = slices.Concat(model.Inherits, []string{model.Id})
	}
	if len(pin.Inherits) > maxInherited {
		return status.Errorf(codes.FailedPrecondition, "--like: pin %q is the last of %d pins that were each made like the one before; name an earlier one, or join it",
			model.Name, maxInherited)
	}
	return nil
}
