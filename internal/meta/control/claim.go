package control

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// A backup's pin may be an earlier one of its name, so every claim says which pin it means. An owner gives
// its id or its tree, and a Slurm job is tied to its id. An agent may have missed the pin's end, so its
// word opens no name: it only keeps the pin for the jobs that already had it.

// claimFor comes before a request joins a pin, and fails if that must be claimed first.
func claimFor(tx *quorum.Tx, pin *pb.Pin, request *pb.PinRequest, privileged bool) error {
	applyAmnesia(pin, getAmnesia(tx))
	own, submitted := pb.SplitJob(request.Job)
	tied := pin.Unclaimed && tieOf(tx, request.Job) == pin.Id
	switch {
	case request.Claim != "" && !privileged && !pin.Unclaimed:
		return status.Errorf(codes.PermissionDenied, "pin %q belongs to %q; only that user or root can claim it", pin.Name, pin.Owner.GetUser())
	case request.Claim != "" && privileged:
		if !pin.IsMeantBy(request.Claim, request.Subtree) {
			return errAnotherPin(pin, request)
		}
	case !pin.Unclaimed:
		return nil
	case tied && own != pin.Name && inUse(tx, pin):
		pin.Unclaimed = false // The job goes on, but speaks only for its own name.
		return nil
	case !privileged || own != pin.Name:
		return errUnclaimed(pin)
	case !tied && (!inUse(tx, pin) || madeBefore(pin, submitted)): // A pin that is handed back has lost its tie.
		return errUnclaimed(pin)
	}
	opensName := pin.Unclaimed && lastOfName(tx, pin) == pin.Id
	pin.Unclaimed, pin.Claimed, pin.Chosen = false, revision(tx), revision(tx)
	addPin(tx, pin, opensName)
	markUnwitnessed(tx, settingsMark(pin))
	return nil
}

// inUse reports that an agent has had a view of a pin since the restore, and that no later pin of its name is known.
func inUse(tx *quorum.Tx, pin *pb.Pin) bool {
	return knownSince(pin, getAmnesia(tx).GetEpoch()) && !isOutdated(pin)
}

// errUnclaimed leaves the snapshot out of its command, since one that is pasted would prove nothing.
func errUnclaimed(pin *pb.Pin) error {
	why := "can't tell whether it had ended"
	if isOutdated(pin) {
		why = "has lost a later pin of that name"
	}
	return status.Errorf(codes.FailedPrecondition, "pin %q "+pb.IsUnclaimed+": the destination was restored, and %s; "+
		"its owner can run `farsnap pin %[1]s --claim SNAPSHOT`, with the snapshot that its jobs last had, "+
		"or if no job still has it, take the newest with `farsnap unpin %[1]s` and `farsnap pin --afresh %[1]s`",
		pin.Name, why)
}

func errAnotherPin(pin *pb.Pin, request *pb.PinRequest) error {
	return status.Errorf(codes.FailedPrecondition, "the claim is for snapshot %.80q and subtree %s, but the pin %q that the destination has was made at %s, on snapshot %d and subtree %s; "+
		"check --claim and --subtree, and if a restore has lost your pin, take the newest snapshot with `farsnap unpin %[3]s` and `farsnap pin --afresh %[3]s`",
		request.Claim, tree.Subtrees(request.Subtree).Quoted(), pin.Name, time.Unix(pin.CreatedUnix, 0).UTC().Format(time.RFC3339),
		pin.Snapshot.GetNumber(), pin.Subtrees().Quoted())
}

// isOutdated reports that a pin's name has had a later pin, and that its owner hasn't chosen this one since.
func isOutdated(pin *pb.Pin) bool { return pin.LaterLost > pin.Chosen }

// outdate notes in a pin that a lost one of its name is later, and reports whether that is news.
func outdate(pin, lost *pb.Pin) bool {
	if lost.GetRevision() <= max(pin.Revision, pin.LaterLost) || !sameOrigin(pin, lost) {
		return false
	}
	pin.LaterLost = lost.Revision
	return true
}

// outdateEarlier takes a worker's word that it has had a pin which the state lacks. The name
// keeps a note of it, for an earlier pin that an agent has yet to hand back.
func outdateEarlier(tx *quorum.Tx, lost *pb.Pin) {
	key := nameKey(lost.Owner.GetUid(), lost.Name)
	last := getNamed(tx, key)
	if last.Id == "" || getPin(tx, lost.Id) != nil || hasEnded(tx, lost.Id, lost.Revision) {
		return
	}
	if live := getPin(tx, last.Id); live != nil && outdate(live, lost) {
		tx.Put(pinPrefix+live.Id, live)
	}
	if lost.Revision > max(last.Revision, last.Lost.GetRevision()) {
		last.Lost = &pb.Pin{Revision: lost.Revision, Site: lost.Site}
		putNamed(tx, key, last)
	}
}
