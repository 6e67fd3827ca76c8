package control

import (
	"context"
	"slices"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// The names of the stores that keep the trees are part of the custody, so every store's copy has them.
// Package replica says what they are for.

// maxReserves bounds the names that stores' copies can add.
const maxReserves = 16

// eligible returns the stores that may be reserves. One that is also a catalog node shares that one's disk, so it
// serves only at a site that has no others. Once there is another, it hands over as if it were retiring.
func eligible(site *pb.Site, reserves []string) []*pb.Member {
	plain := slices.Clone(site.Stores)
	for _, m := range slices.Concat(site.Catalogs, site.Mirrors) {
		plain = withoutMember(plain, m)
	}
	if !slices.ContainsFunc(plain, func(m *pb.Member) bool { return !m.Retiring }) {
		return site.Stores
	}
	for _, m := range site.Stores {
		if slices.Contains(reserves, m.Name) && !slices.Contains(plain, m) {
			plain = append(plain, &pb.Member{Name: m.Name, Address: m.Address, Retiring: true})
		}
	}
	return plain
}

// CanReserve reports whether a store answers, and the state has taken in its copy. One that was appointed
// sooner might drop trees that a wiped state doesn't yet know to be pinned.
func (n *Node) CanReserve(name string) bool {
	stores := n.standings.Load()
	return stores != nil && stores.heard(name) && stores.well(name)
}

// SetReserves changes nothing unless the reserves are still the old ones.
func (n *Node) SetReserves(ctx context.Context, old, next []string) error {
	return n.member.Do(ctx, func(tx *quorum.Tx) error {
		if slices.Equal(getCustody(tx).Reserves, old) {
			putReserves(tx, next)
		}
		return nil
	})
}

// takeInReserves comes before a copy's pins, which would otherwise seem to have lost their trees. It takes
// another site's too: this one has a new id if it reached a source that had lost its state before any store.
func (n *Node) takeInReserves(ctx context.Context, theirs []string) error {
	return n.member.Do(ctx, func(tx *quorum.Tx) error {
		own := getCustody(tx).Reserves
		all := slices.Concat(own, without(theirs, func(name string) bool { return slices.Contains(own, name) }))
		if all = all[:min(len(all), maxReserves)]; len(all) > len(own) {
			putReserves(tx, all)
			n.startGrace(tx, getRestore(tx)) // They drop nothing meanwhile.
		}
		return nil
	})
}

func putReserves(tx *quorum.Tx, names []string) {
	custody := getCustody(tx)
	custody.Reserves = names
	tx.Put(custodyKey, custody)
	if id := origin(tx); len(id) > 0 {
		tx.Put(idKey, wrapperspb.Bytes(id)) // The custody's changes wake nobody.
	}
}
