package control

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// If the stores' copies were lost or restored along with the state, nobody knows which names were
// made, ended or closed since. The site doesn't try to work that out. It follows two rules:
//
//	A named pin from before is unclaimed. Nobody joins it by its name until its
//	owner has claimed it, and it is then private. It keeps its hold until it lapses.
//
//	For a pin lifetime, a name is made only on its owner's word, or if it is known to be new.
//
// One record says so for all pins, so beginning an amnesia changes none of them.

// getAmnesia returns nil if the site has never had one.
func getAmnesia(tx *quorum.Tx) *pb.Amnesia {
	if amnesia := (&pb.Amnesia{}); tx.Get(amnesiaKey, amnesia) {
		return amnesia
	}
	return nil
}

// nothingVouches is asked once the stores have said all that they can. Intact copies on most of them are proof. One is
// enough while nobody has shown a loss, so that a blackout which costs a disk needs no operator. But no blackout
// puts a backup in place, and the few stores that are intact beside one may have been down since it was taken.
func nothingVouches(tx *quorum.Tx, proven bool, listed []string, stores standings) bool {
	custody := getCustody(tx)
	voters, dropped := custody.Voters, int(getInt(tx, droppedKey))
	switch {
	case proven && (dropped == 0 || tally(voters, stores.intact) > dropped):
		return false
	case getInt(tx, vouchedKey) == 0 && bytes.Equal(custody.KnownAs, origin(tx)) && stores.mostOf(listed, stores.kept) && tally(voters, stores.kept) >= 0:
		return false // A state that was wiped along with the source has another id than its copies.
	case len(voters) > 0 && tally(voters, stores.intact) <= 0 && fromBackup(tx): // The other half may have gone on alone.
		return true
	case tally(voters, stores.intact) < 0 && slices.ContainsFunc(slices.Concat(voters, listed), stores.restored):
		return true
	}
	hadCopies := len(voters)+dropped > 0
	return getInt(tx, lossKey) != 0 || hadCopies && !slices.ContainsFunc(listed, stores.whole)
}

// fromBackup reports that the catalog nodes' own files were restored since the stores last vouched for them.
func fromBackup(tx *quorum.Tx) bool { return tx.Roster().Restored >= max(getInt(tx, vouchedKey), 1) }

// setVouched ends the wait for this epoch's witnesses, and drops what was noted for nothingVouches.
func setVouched(tx *quorum.Tx) {
	tx.Delete(droppedKey)
	tx.Delete(lossKey)
	setInEpoch(tx, vouchedKey, true)
}

func promiseKey(site []byte) string { return promisedPrefix + hex.EncodeToString(site) }

// isNewLoss reports that the state lacks a revision, and that no amnesia accounts for that. An amnesia doubts all
// that came before its epoch. What was lost then stays lost, and those who remember it say so again in every epoch.
func isNewLoss(tx *quorum.Tx, custody *pb.Custody, confirmed int64) bool {
	return confirmed >= getAmnesia(tx).GetEpoch() && !covers(custody.Lineage, confirmed)
}

// notePromise records the word of the source or an agent that most stores of a site once had a
// revision. If that shows a new loss, names wait until brokePromise has judged that.
func notePromise(tx *quorum.Tx, site []byte, confirmed int64) {
	if confirmed > getInt(tx, promiseKey(site)) && isNewLoss(tx, getCustody(tx), confirmed) {
		putInt(tx, promiseKey(site), confirmed)
	}
}

func promisePending(tx *quorum.Tx) bool {
	for range quorum.ListFrom[wrapperspb.Int64Value](tx, promisedPrefix, "", 1) {
		return true
	}
	return false
}

// passPromise reports that the revisions had yet to pass a promised one, as after the clock was put back, and
// makes them do so from the next transaction on. An amnesia accounts only for what came before it.
func passPromise(tx *quorum.Tx, custody *pb.Custody) bool {
	confirmed := getInt(tx, promiseKey(custody.KnownAs))
	ahead := confirmed > revision(tx) && confirmed <= math.MaxInt64/2
	if ahead {
		passRevision(tx, confirmed)
	}
	return ahead
}

// brokePromise is asked once the stores' copies have been taken in, and forgets the promises. It reports
// that those copies lack what was confirmed, however intact they look. Images of whole disks do that.
func brokePromise(tx *quorum.Tx, custody *pb.Custody) bool {
	for site := range quorum.List[wrapperspb.Int64Value](tx, promisedPrefix) {
		tx.Delete(promisedPrefix + site)
	}
	confirmed := getInt(tx, promiseKey(custody.KnownAs))
	return confirmed != 0 && isNewLoss(tx, custody, confirmed)
}

// beginAmnesia does nothing a second time in an epoch, since only a restart can bring another restore.
func (n *Node) beginAmnesia(tx *quorum.Tx) {
	epoch := thisSpan(tx).Epoch
	if getAmnesia(tx).GetEpoch() == epoch {
		return
	}
	n.startGrace(tx, getRestore(tx))
	tx.Put(amnesiaKey, &pb.Amnesia{
		Epoch: epoch, Unix: min(tx.Founded().Unix(), time.Now().Unix()), Found: revision(tx), UptimeNanos: int64(uptime(tx)), NamesUnknown: true,
	})
}

// takeInAmnesia takes a store's record, if that is later than the state's. Its uptime is another state's, so its time starts again.
func takeInAmnesia(tx *quorum.Tx, theirs *pb.Amnesia) {
	switch ours := getAmnesia(tx); {
	case theirs == nil:
	case theirs.Epoch > ours.GetEpoch():
		ours = proto.CloneOf(theirs)
		ours.UptimeNanos = int64(uptime(tx))
		tx.Put(amnesiaKey, ours)
	case theirs.Epoch == ours.GetEpoch() && !theirs.NamesUnknown:
		knowNames(tx)
	}
}

// namesUnknownFor is how long a pin that the restore has lost could still be live.
func (n *Node) namesUnknownFor(tx *quorum.Tx) time.Duration {
	lifetime := n.lifetime(tx)
	return time.Duration(getAmnesia(tx).GetUptimeNanos()) + lifetime + tick(lifetime) - uptime(tx)
}

func (n *Node) tendAmnesia(tx *quorum.Tx) {
	if n.namesUnknownFor(tx) <= 0 {
		knowNames(tx)
	}
}

// knowNames lets jobs make names again. Unclaimed pins stay so.
func knowNames(tx *quorum.Tx) {
	if amnesia := getAmnesia(tx); amnesia.GetNamesUnknown() {
		amnesia.NamesUnknown = false
		tx.Put(amnesiaKey, amnesia)
		markUnwitnessed(tx, amnesiaKey)
	}
}

// mayBeLost reports whether the name that a request would make may have a pin that the site has forgotten.
// A job's time of submission proves nothing, since it is from the clock of whoever submitted it.
func mayBeLost(request *pb.PinRequest, amnesia *pb.Amnesia) bool {
	return amnesia.GetNamesUnknown() && !request.DespiteRestore && request.FirstUseUnix <= amnesia.Unix
}

// knownSince reports whether a pin was made, claimed or renewed by an agent at that revision or later.
func knownSince(pin *pb.Pin, revision int64) bool { return max(pin.Revision, pin.Claimed) >= revision }

// isUnclaimed is false of a pin without a name, which only its own agent can ask for anyway.
// An agent's word does for a shell's pin, whose random name no other job or pin has had.
func isUnclaimed(pin *pb.Pin, amnesia *pb.Amnesia) bool {
	claimed := max(pin.Revision, pin.Chosen) >= amnesia.GetEpoch() || pin.Shell && knownSince(pin, amnesia.GetEpoch())
	return pin.Name != "" && (!claimed || isOutdated(pin))
}

// madeOnItsOwnersWord reports that a pin was made knowing that its name might have a lost one.
func madeOnItsOwnersWord(tx *quorum.Tx, pin *pb.Pin) bool {
	amnesia := getAmnesia(tx)
	return amnesia != nil && isOwn(tx, pin) && pin.Revision >= amnesia.Found
}

// applyAmnesia turns a pin as it is stored into the pin as it counts.
func applyAmnesia(pin *pb.Pin, amnesia *pb.Amnesia) {
	pin.Unclaimed = isUnclaimed(pin, amnesia)
	if pin.Shared() && pin.Changed < amnesia.GetEpoch() {
		pin.Sharing = pb.Sharing_SHARING_PRIVATE
	}
}

func (n *Node) amnesiaProblems(tx *quorum.Tx, unclaimed []*pb.Pin) (problems []*pb.Problem) {
	if len(unclaimed) > 0 {
		problems = append(problems, &pb.Problem{
			What: fmt.Sprintf("%d pins from before a restore are unclaimed, such as %q of user %q; nobody can join them, and they keep their holds until they lapse",
				len(unclaimed), unclaimed[0].Name, unclaimed[0].Owner.GetUser()),
			Remedy: "`farsnap pins` lists them; their owners or root can run `farsnap pin NAME --claim SNAPSHOT`, or `farsnap unpin NAME`",
		})
	}
	if getAmnesia(tx).GetNamesUnknown() {
		problems = append(problems, &pb.Problem{
			What: fmt.Sprintf("%s; for another %s, a name is made only with `farsnap pin --afresh NAME`",
				pb.NamesUnknown, max(0, n.namesUnknownFor(tx)).Round(time.Second)),
			Remedy: "once no job from before the restore will ask for its name again, run `farsnap dismiss --names` on a catalog node",
		})
	}
	return problems
}
