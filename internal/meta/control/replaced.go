package control

import (
	"slices"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// A machine can come back after all catalog nodes were replaced by empty ones at other addresses. It may have a
// majority of its own, but hears no renewals. So a leader neither reads nor writes the copy of a store that
// follows other nodes, and says nothing to the source while most stores do. While no store answers,
// it can't tell, and the source releases nothing on its word.

var replacedProblem = &pb.Problem{
	What:   "most stores follow other catalog nodes than these, which so don't speak for the site",
	Remedy: "if these were replaced, stop them for good; otherwise correct destination.catalogs on the stores",
}

// judgeReplacement ends an isolation only on a store's answer, since a new leader takes those that it hasn't asked for well.
func judgeReplacement(tx *quorum.Tx, all []string, stores standings) {
	setInEpoch(tx, replacedKey, tally(all, stores.estranged) > 0)
	if len(all) == 0 || slices.ContainsFunc(all, func(name string) bool { return stores.heard(name) && stores.well(name) }) {
		setInEpoch(tx, isolatedKey, false)
	} else if !slices.ContainsFunc(all, stores.well) {
		setInEpoch(tx, isolatedKey, true)
	}
}

func replaced(tx *quorum.Tx) bool { return inEpoch(tx, replacedKey) }

func (s standings) estranged(name string) bool { return s[name].estranged }

// noneAmong reports that a store follows some addresses, and no catalog node of this state is at one.
func noneAmong(catalogs []*pb.Member, addresses []string) bool {
	return len(addresses) > 0 && !slices.ContainsFunc(catalogs, func(m *pb.Member) bool { return slices.Contains(addresses, m.Address) })
}
