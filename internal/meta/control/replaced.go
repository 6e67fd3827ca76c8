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

// claimStore reports whether a store is these nodes'. One that lists two sets follows the one that was set up last.
func claimStore(tx *quorum.Tx, store *pb.WitnessSummary) bool {
	ours, writers := getCatalogSet(tx), store.Header.GetWriters()
	if len(store.Catalogs) > 0 && !ours.HasAny(store.Catalogs) {
		return false
	}
	if writers.GetSince() > ours.Since {
		if !writers.HasAny(ours.Addresses) && writers.HasAny(store.Catalogs) {
			return false
		}
		ours.Since = writers.Since + 1 // The operator has gone back to these.
		tx.Put(catalogSetKey, ours)
	}
	return true
}

func getCatalogSet(tx *quorum.Tx) *pb.CatalogSet {
	set := &pb.CatalogSet{}
	tx.Get(catalogSetKey, set)
	return set
}

// noteCatalogSet follows the roster. Nodes that are added and retired in turn stay one set. An earlier
// release's state has a head but no record, and counts as the oldest.
func noteCatalogSet(tx *quorum.Tx) {
	was := getCatalogSet(tx)
	set := &pb.CatalogSet{Since: was.Since}
	for _, seat := range tx.Roster().Seats {
		set.Addresses = append(set.Addresses, seat.Address)
	}
	if !was.HasAny(set.Addresses) && (len(was.Addresses) > 0 || getHead(tx).Number == 0) {
		set.Since = tx.Founded().UnixMicro()
	}
	if !proto.Equal(set, was) {
		tx.Put(catalogSetKey, set)
	}
}

// awaitFollowed returns once most stores have taken a record that is newer than the call. No other
// nodes had replaced these by then, so none have had the renewals that these lack.
func (n *Node) awaitFollowed(ctx context.Context) error {
	if err := n.member.Do(ctx, func(tx *quorum.Tx) error { markUnwitnessed(tx, followedKey); return nil }); err != nil {
		return err
	}
	return n.awaitWitnessed(ctx, followedKey)
}
