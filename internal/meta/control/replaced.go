package control

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// A machine can come back after all catalog nodes were replaced by others at new addresses. It may have a
// majority of its own, but hears no renewals. The stores decide which nodes are the site's:
//
//	A pin ends for want of renewals only once most stores have since taken a record from this leader.
//
// A leader neither reads nor writes the copy of a store that follows other nodes. While most
// stores do, it says nothing to the source, and sends its callers on.

// followedKey is no key of the state, only a mark that asks for a new record.
const followedKey = "followed"

var replacedProblem = &pb.Problem{
	What:   "most stores follow other catalog nodes than these, which so don't speak for the site",
	Remedy: "if these were replaced, stop them for good; otherwise restart the stores with only these in destination.catalogs",
}

var errReplaced = status.Errorf(codes.Unavailable, "%s; %s", replacedProblem.What, replacedProblem.Remedy)

func replaced(tx *quorum.Tx) bool { return inEpoch(tx, replacedKey) }

func checkReplaced(tx *quorum.Tx) error {
	if replaced(tx) {
		return errReplaced
	}
	return nil
}

func (s standings) estranged(name string) bool { return s[name].estranged }

// claimStore reports whether a store is these nodes'. One that lists two sets follows the one that was set up last,
// unless the other has replaced it: a node that returns with an empty disk looks newly set up.
func claimStore(tx *quorum.Tx, store *pb.WitnessSummary) bool {
	ours, writers := getCatalogSet(tx), store.Header.GetWriters()
	if len(store.Catalogs) > 0 && !ours.HasAny(store.Catalogs) {
		return false
	}
	if writers == nil {
		return true
	}
	others := !writers.HasAny(ours.Addresses)
	later := writers.Since > ours.Since || ours.HasAny(writers.Former()) && !writers.HasAny(ours.Former())
	if others && later && writers.HasAny(store.Catalogs) {
		return false
	}
	if writers.Since > ours.Since {
		ours.Since = writers.Since + 1 // The operator has gone back to these.
	}
	ours.Left, ours.Retired = ours.Others(writers.Left, ours.Left), ours.Others(writers.Retired, ours.Retired)
	if others && !writers.HasAny(ours.Former()) {
		ours.Left = ours.Others(ours.Left, writers.Addresses)
	}
	putCatalogSet(tx, ours)
	return true
}

func getCatalogSet(tx *quorum.Tx) *pb.CatalogSet {
	set := &pb.CatalogSet{}
	tx.Get(catalogSetKey, set)
	return set
}

// putCatalogSet writes only a change. It drops a successor from which the site has come back.
func putCatalogSet(tx *quorum.Tx, set *pb.CatalogSet) {
	if !set.Successor.Outranks(set.Since, set.Former()) || set.Successor.HasAny(set.Addresses) {
		set.Successor = nil
	}
	if !proto.Equal(set, getCatalogSet(tx)) {
		tx.Put(catalogSetKey, set)
	}
}

// noteCatalogSet follows the roster. Nodes that are added and retired in turn stay one set. An earlier
// release's state has a head but no record, and counts as the oldest.
func noteCatalogSet(tx *quorum.Tx) {
	was := getCatalogSet(tx)
	set := &pb.CatalogSet{Since: was.Since, Successor: was.Successor}
	for _, seat := range tx.Roster().Seats {
		set.Addresses = append(set.Addresses, seat.Address)
	}
	set.Left, set.Retired = set.Others(was.Left), set.Others(was.Retired)
	if was.HasAny(set.Addresses) {
		set.Retired = set.Others(was.Retired, was.Addresses)
	} else if len(was.Addresses) > 0 || getHead(tx).Number == 0 {
		set.Since, set.Left = max(tx.Founded().UnixMicro(), was.Since+1), set.Others(was.Left, was.Addresses)
	}
	putCatalogSet(tx, set)
}

// awaitFollowed returns once most stores have taken a record that is newer than the call. No other
// nodes had replaced these by then, so none have had the renewals that these lack.
func (n *Node) awaitFollowed(ctx context.Context) error {
	if err := n.member.Do(ctx, func(tx *quorum.Tx) error { markUnwitnessed(tx, followedKey); return nil }); err != nil {
		return err
	}
	return n.awaitWitnessed(ctx, followedKey)
}
