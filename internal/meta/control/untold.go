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
)

// DoubtNumbers comes before the first head from a source that has no record of the numbers that it gave.
func (n *Node) DoubtNumbers(ctx context.Context) error {
	return n.member.Do(ctx, func(tx *quorum.Tx) error {
		if getHead(tx).Number == 0 {
			putInt(tx, untoldKey, untoldNumbers)
		}
		return nil
	})
}

// settleUntold is for when most of the listed stores have been heard.
func settleUntold(tx *quorum.Tx) {
	if untold := getInt(tx, untoldKey); untold == untoldNames || untold == untoldNumbers && !pinRivalsHead(tx) {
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
	if getInt(tx, untoldKey) == untoldNumbers {
		if waiting = "new jobs"; pinRivalsHead(tx) {
			return &pb.Problem{
				What:   "the catalog nodes began empty, and have no snapshot yet that follows those of the pins that came back; new jobs wait",
				Remedy: "let them reach the source; they catch up by themselves",
			}
		}
	}
	return &pb.Problem{
		What:   "the catalog nodes began empty, and too few stores have answered to show whether they were wiped; " + waiting + " wait",
		Remedy: "start the stores; `farsnap dismiss --witnesses` on a catalog node goes on without them",
	}
}
