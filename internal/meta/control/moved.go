package control

import (
	"bytes"
	"context"
	"math"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

// Nodes that come back with stores of their own are a whole site whose jobs seem to have died, and the
// source may not know of the move. Only the new nodes and their workers do, so they tell the old ones.
// Those name their successor in each call to the source, which then releases nothing on their word.
// They go on serving, since the operator may have gone back to them.

const maxMoveBytes = 128 << 10

// getMove returns nil unless these nodes have replaced others. It leaves out the addresses that members have now.
func getMove(tx *quorum.Tx, members []*pb.Member) *pb.Move {
	set := getCatalogSet(tx)
	if len(set.Left) == 0 {
		return nil
	}
	id := getCustody(tx).KnownAs
	if len(id) == 0 {
		return nil
	}
	for _, m := range members {
		set.Left = slices.DeleteFunc(set.Left, func(address string) bool { return address == m.Address })
	}
	return &pb.Move{Site: id, To: &pb.CatalogSet{Addresses: set.Addresses, Since: set.Since, Left: set.Left}}
}

func (n *Node) announceMove(ctx context.Context) {
	site.AnnounceMove(ctx, n.id, func() *pb.Move { return n.Site().GetMove() })
}

func (s service) Moved(ctx context.Context, move *pb.Move) (*pb.Empty, error) {
	to := move.GetTo()
	if len(to.GetAddresses()) == 0 || to.Since > math.MaxInt64/2 || proto.Size(move) > maxMoveBytes {
		return nil, invalid("a move needs the new nodes' addresses and epoch, in under %d bytes", maxMoveBytes)
	}
	return &pb.Empty{}, s.n.member.Do(ctx, func(tx *quorum.Tx) error {
		switch id, ours := getCustody(tx).KnownAs, getCatalogSet(tx); {
		case len(id) == 0 || len(ours.Addresses) == 0:
			return status.Error(codes.Unavailable, "these catalog nodes have yet to learn which site's they are")
		case !bytes.Equal(id, move.Site) || !ours.HasAny(to.Left) || ours.HasAny(to.Addresses):
		case to.Since > ours.Successor.GetSince() && to.Outranks(ours.Since, ours.Former()):
			ours.Successor = &pb.CatalogSet{Addresses: to.Addresses, Since: to.Since}
			putCatalogSet(tx, ours)
			wakeSync(tx)
		}
		return nil
	})
}
