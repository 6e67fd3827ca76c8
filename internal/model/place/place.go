// Package place decides which store owns a block, by rendezvous hashing. It
// does no I/O.
//
// Every process must compute the same order from the same names, so the hash
// functions here are part of the protocol.
package place

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"farsnap/internal/model/block"
)

// In a file over stripedSize, stripeBlocks neighbouring blocks share their stores, so
// that a stream makes fewer calls. Other files are placed block by block, which
// spreads a popular set of them more evenly.
const (
	stripedSize  = 64 << 20
	stripeBlocks = 4
)

// Ring ranks a fixed set of stores for each block. It is immutable.
type Ring struct{ seeds []uint64 }

// NewRing returns the ring of the named stores. Its methods give indexes into
// names.
func NewRing(names []string) Ring {
	seeds := make([]uint64, len(names))
	for i, name := range names {
		seeds[i] = xxh3.HashString(name)
	}
	return Ring{seeds: seeds}
}

// Best returns the first store in the block's order for which usable is true,
// or -1.
func (r Ring) Best(id block.ID, usable func(store int) bool) int {
	key, best, bestScore := stripeKey(id), -1, uint64(0)
	for i, seed := range r.seeds {
		if score := mix(key ^ seed); score >= bestScore && usable(i) {
			best, bestScore = i, score
		}
	}
	return best
}

// Order returns all stores in the block's order: its owner, the holder of its
// second copy, and those who stand in for them.
func (r Ring) Order(id block.ID) []int {
	key := stripeKey(id)
	order := make([]int, len(r.seeds))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(mix(key^r.seeds[b]), mix(key^r.seeds[a])) })
	return order
}

func stripeKey(id block.ID) uint64 {
	stripe := id.Index
	if id.Stub.Size > stripedSize {
		stripe /= stripeBlocks
	}
	return mix(mix(mix(uint64(id.Stub.Ino))+id.Stub.Version.Tag) + uint64(stripe))
}

// mix is the SplitMix64 finaliser.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
