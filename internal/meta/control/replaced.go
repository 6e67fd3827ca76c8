package control

import (
	"slices"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// A machine can come back after all catalog nodes were replaced by empty ones at other addresses. It may have a
// majority of its own, but hears no renewals. So a leader neither reads nor writes the copy of a store that
// follows other nodes, and says nothing to the source while most stores do.

var replacedProblem = &pb.Problem{
	What:   "most stores follow other catalog nodes than these, which so don't speak for the site",
	Remedy: "if these were replaced, stop them for good; otherwise correct destination.catalogs on the stores",
}

func replaced(tx *quorum.Tx) bool { return inEpoch(tx, replacedKey) }

func (s standings) estranged(name string) bool { return s[name].estranged }

// noneAmong reports that a store follows some addresses, and no catalog node of this state is at one.
func noneAmong(catalogs []*pb.Member, addresses []string) bool {
	return len(addresses) > 0 && !slices.ContainsFunc(catalogs, func(m *pb.Member) bool { return slices.Contains(addresses, m.Address) })
}
