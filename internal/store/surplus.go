package store

import (
	"slices"

	"farsnap/internal/model/block"
	"farsnap/internal/store/disk"
)

// surplus is the evacuated blocks whose labels a store takes off if two others prove to have them.
//
// From before it asks for that proof until the labels are off, the store gives nobody such a proof
// itself. Two stores with different lists of the machines may each find its own copy to be the third,
// and would otherwise both drop theirs on the other's word.
type surplus struct {
	claim disk.Claim
	ids   map[block.ID]bool
}

func newSurplus(claim disk.Claim, ids []block.ID) *surplus {
	s := &surplus{claim: claim, ids: map[block.ID]bool{}}
	for _, id := range ids {
		s.ids[id] = true
	}
	return s
}

// has reports whether any of the blocks is part of the surplus, which may be nil.
func (s *surplus) has(claim disk.Claim, ids []block.ID) bool {
	return s != nil && s.claim == claim && slices.ContainsFunc(ids, func(id block.ID) bool { return s.ids[id] })
}
