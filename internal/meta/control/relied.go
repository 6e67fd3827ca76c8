package control

import (
	"cmp"
	"context"
	"slices"

	"farsnap/internal/meta/pinset"
	"farsnap/internal/meta/quorum"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// The stores label an evacuated block with a user, a subtree and a range of snapshots. Each pin that falls
// within those relies on it, unless its record shows that it doesn't: see journal/range-labels.md.

func (s service) Relied(ctx context.Context, request *pb.ReliedRequest) (reply *pb.ReliedReply, err error) {
	var live pinset.Set
	var span *pb.Span
	var complete bool
	last := s.n.live.Load() // before the transaction, which is then the later
	if err := s.n.member.Do(ctx, func(tx *quorum.Tx) error {
		state := s.n.getState(tx)
		// Wiped catalog nodes look like a new site without pins, until the source gives them a head.
		live, span, complete = last.upTo(tx).Set, thisSpan(tx), state.Complete && state.Head.Number != 0
		return nil
	}); err != nil {
		return nil, err
	}
	return relied(live, request.Claims, span, complete), nil
}

// family is the pins of one user that have one subtree.
type family struct {
	uid     uint32
	subtree uint64
}

// familiesOf lists each family's pins from the newest snapshot to the oldest.
func familiesOf(live pinset.Set) map[family][]*pb.Pin {
	groups := slices.Clone(live.Groups())
	slices.SortFunc(groups, func(a, b pinset.Group) int { return cmp.Compare(b.Snapshot.Number, a.Snapshot.Number) })
	families := map[family][]*pb.Pin{}
	for _, group := range groups {
		for pin := range group.Pins() {
			for _, path := range pin.Subtrees().Paths() {
				key := family{pin.Owner.GetUid(), tree.HashSubtree(path)}
				families[key] = append(families[key], pin)
			}
		}
	}
	return families
}

func relied(live pinset.Set, claims []*pb.RangeClaim, span *pb.Span, complete bool) *pb.ReliedReply {
	reply, families := &pb.ReliedReply{}, familiesOf(live)
	for _, claim := range claims {
		remembered := span.Epoch <= claim.Move && claim.Move <= span.Last // No restore can have lost who took part in it.
		newest, givenUp := newestReliant(families[family{claim.Uid, claim.Subtree}], claim, remembered)
		// Waiting for pins that may be handed back mustn't keep the room of a try that has been given up since.
		known := complete || remembered && givenUp
		reply.Newest, reply.Unknown = append(reply.Newest, newest), append(reply.Unknown, !known)
	}
	return reply
}

// newestReliant also reports whether a pin on a later snapshot has given the claim up.
func newestReliant(family []*pb.Pin, claim *pb.RangeClaim, remembered bool) (snapshot uint64, givenUp bool) {
	for _, pin := range family {
		switch snapshot := pin.Snapshot.GetNumber(); {
		case snapshot > claim.Last:
		case snapshot < claim.First:
			return 0, givenUp
		case !pin.ReliesOn(claim.Move, claim.FirstCopy):
			givenUp = true
		case !remembered || mayHaveJoined(pin, claim.Move):
			return snapshot, givenUp
		}
	}
	return 0, givenUp
}

// mayHaveJoined is false for a pin that has been at rest since before a move began.
func mayHaveJoined(pin *pb.Pin, move int64) bool {
	return pin.Move != 0 || pin.WholeMove != 0 || move <= max(pin.Moved, pin.FirstCopies.GetLast())
}
