package place

import "farsnap/internal/model/block"

// Groups is how many groups there are. With fewer, 256 stores would fill unevenly.
const Groups = 1 << 16

// Group is a set of blocks that have the same stores, and the same disk in each.
type Group uint16

// In a file over stripedSize, stripeBlocks neighbouring blocks share a group, so that a stream makes fewer
// calls and connections. Other files of several blocks go block by block, which spreads a popular set more evenly.
const (
	stripeBlocks = 16
	stripedSize  = stripeBlocks * block.Size
)

// Files that were made together have close inode numbers, and are often read together. So files
// of one block share a group with the others in a run of numbers. Those over smallSize have shorter
// runs, so that no run puts more than 4 MiB on one store.
const (
	smallSize = 64 << 10
	smallRun  = 64
	mediumRun = 8
)

// Grouping is the version of GroupOf. A disk that was filled under another is indexed again, and its blocks move.
const Grouping = "2"

// GroupOf returns a block's group. It is part of the protocol, and of the store's format.
func GroupOf(id block.ID) Group {
	switch ino := uint64(id.Stub.Ino); {
	case id.Stub.Size <= smallSize:
		return Group(mix(ino | (smallRun - 1)))
	case id.Stub.Size <= block.Size:
		return Group(mix(ino | (mediumRun - 1)))
	case id.Stub.Size <= stripedSize:
		return Group(stripeKey(id, 1))
	}
	return Group(stripeKey(id, stripeBlocks))
}

// Score ranks something, such as a disk, for the group. The highest comes first.
func (g Group) Score(seed uint64) uint64 { return mix(g.key() ^ seed) }

func (g Group) key() uint64 { return mix(Groups + uint64(g)) }

// stripeKey leaves the version out, so that a block's store also has the older ones that it could reuse.
func stripeKey(id block.ID, blocks int64) uint64 {
	return mix(mix(uint64(id.Stub.Ino)) + uint64(id.Index/blocks))
}

// ungroupedKey is that by which release c593eaaa ranked the stores.
func ungroupedKey(id block.ID) uint64 {
	stripe := id.Index
	if id.Stub.Size > 64<<20 {
		stripe /= 4
	}
	return mix(mix(mix(uint64(id.Stub.Ino))+id.Stub.Version.Tag) + uint64(stripe))
}
