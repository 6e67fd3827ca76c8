package control

import (
	"maps"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// Trees returns, by name, the snapshots of the catalog nodes that are up and sound. A node
// lists one only when it is durable there and its digest has been checked.
type Trees func() map[string]tree.History

// KnowTrees lets retirements wait for the trees. A vote is no proof of one.
func (n *Node) KnowTrees(trees Trees) { n.trees.Store(&trees) }

// KnowSlow keeps a report from giving up on nodes that answer late.
func (n *Node) KnowSlow(addresses func() []string) { n.member.KnowSlow(addresses) }

// checkHeirs fails with ABORTED while a voter that is to leave may have a tree that is
// needed, and most of the rest lack it.
func (n *Node) checkHeirs(tx *quorum.Tx, leaving string) error {
	seats := tx.Roster().Seats
	rest := slices.DeleteFunc(slices.Clone(seats), func(seat *pb.Seat) bool { return seat.Name == leaving })
	known := n.trees.Load()
	if known == nil || len(rest) == len(seats) {
		return nil
	}
	trees := (*known)()
	own, up := trees[leaving]
	needed := tree.History{}.With(getHead(tx), getNext(tx))
	for _, group := range n.live.Load().upTo(tx).Groups() {
		needed = append(needed, group.Snapshot)
		for _, hold := range []uint64{group.Hold, group.NextHold, group.CopiedTo} {
			if held, ok := own.Numbered(hold); ok {
				needed = append(needed, held)
			}
		}
	}
	behind := map[string]bool{}
	for _, snapshot := range needed {
		lacking := slices.DeleteFunc(slices.Clone(rest), func(seat *pb.Seat) bool { return trees[seat.Name].Has(snapshot) })
		if (!up || own.Has(snapshot)) && 2*len(lacking) >= len(rest) {
			for _, seat := range lacking {
				behind[seat.Name] = true
			}
		}
	}
	if len(behind) == 0 {
		return nil
	}
	remedy := "`farsnap status` shows any trouble there"
	if !up {
		remedy = "it is down or damaged, so start it, or stop it and use --dead if its disk is lost"
	}
	return status.Errorf(codes.Aborted, "%q stays until the newest tree and each pinned one have reached %s; %s",
		leaving, strings.Join(slices.Sorted(maps.Keys(behind)), " and "), remedy)
}
