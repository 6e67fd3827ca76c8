package control

import (
	"context"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// Empty catalog nodes and a source that was wiped with them look like a new site, until the stores
// have been heard. These values of untoldKey say what is in doubt meanwhile.
const (
	untoldNames = 1 + iota
	// The head's number too: a lost pin may have it for another tree. A catalog has one tree
	// of each number, so a new pin on that head would cost the lost one its tree.
	untoldNumbers
	// The same after a restart, which may have been a restore. That lasts until the state is vouched for.
	untoldRestored
)

// DoubtNumbers comes before a head from a source that has no record of the numbers that it gave. It changes nothing once the site knows its pins.
func (n *Node) DoubtNumbers(ctx context.Context) error {
	return n.member.Do(ctx, func(tx *quorum.Tx) error {
		if getHead(tx).Number == 0 {
			putInt(tx, untoldKey, untoldNumbers)
		} else if unvouched(tx) && getInt(tx, untoldKey) == 0 {
			putInt(tx, untoldKey, untoldRestored)
		}
		return nil
	})
}

func numbersInDoubt(tx *quorum.Tx) bool { return getInt(tx, untoldKey) > untoldNames }

// settleUntold is told whether most of the listed stores have been heard.
func settleUntold(tx *quorum.Tx, told bool) {
	untold := getInt(tx, untoldKey)
	if untold == untoldRestored {
		told = !unvouched(tx)
	}
	if untold != 0 && told && (untold == untoldNames || !pinRivalsHead(tx)) {
		tx.Delete(untoldKey)
	}
}

// pinRivalsHead reports whether a pin's tree has a number that the head has for another, or may yet get.
func pinRivalsHead(tx *quorum.Tx) bool {
	head := getHead(tx)
	for _, pin := range quorum.List[pb.Pin](tx, pinPrefix) {
		if s := pin.Snapshot.Tree(); s.Number >= head.Number && s.UUID != head.UUID {
			return true
		}
	}
	return false
}

func untoldProblem(tx *quorum.Tx) *pb.Problem {
	waiting := "named pins"
	if numbersInDoubt(tx) {
		if waiting = "new jobs"; pinRivalsHead(tx) {
			return &pb.Problem{
				What:   "the catalog nodes have no snapshot yet that follows those of the pins that came back; new jobs wait",
				Remedy: "let them reach the source; they catch up by themselves",
			}
		}
	}
	return &pb.Problem{
		What:   "the catalog nodes began empty, and too few stores have answered to show whether they were wiped; " + waiting + " wait",
		Remedy: "start the stores; `farsnap dismiss --witnesses` on a catalog node goes on without them",
	}
}
