// Package place decides which stores hold a block. It does no I/O.
//
// There are three steps. A block belongs to a group. A group ranks all stores, by rendezvous
// hashing of their names, and the first is its owner. The second copy goes to the first of
// the stores that are furthest from the owner: in another rack, or else on another machine.
//
// Which of two stores ranks first depends on their names alone, and never on machines, racks or
// the other stores. So processes with different lists of the stores still agree on it, and
// requests that are passed up the order can't go round in a circle. For the same reason, the
// hash functions here are part of the protocol.
package place

import (
	"cmp"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"farsnap/internal/model/block"
)

// Store is a store, and where it stands. A machine whose stores name no rack is a rack of its own.
type Store struct{ Name, Machine, Rack string }

// Machine returns the machine of a node: the one that its config names, or else the host of its
// address. Different spellings of one host name or IP address give the same result.
func Machine(named, address string) string {
	host, _, _ := net.SplitHostPort(address)
	machine := cmp.Or(named, host, address)
	if ip, err := netip.ParseAddr(machine); err == nil {
		return ip.Unmap().String()
	}
	return strings.ToLower(strings.TrimSuffix(machine, "."))
}

// Rack returns the same result for a rack's name in any case.
func Rack(named string) string { return strings.ToLower(named) }

// Distance says how much must fail for two stores to be lost together.
type Distance int

// The distances, from the least.
const (
	SameMachine Distance = iota
	SameRack
	OtherRack
)

// Ring ranks a fixed set of stores for each block. It is immutable.
type Ring struct {
	seeds     []uint64
	spots     []spot
	widest    Distance
	ungrouped bool
}

// spot numbers a machine and a rack, each by one of its stores.
type spot struct{ machine, rack int }

// NewRing returns the ring of the stores. Its methods give indexes into stores.
func NewRing(stores []Store) Ring {
	r := Ring{seeds: make([]uint64, len(stores)), spots: make([]spot, len(stores))}
	machines, racks := map[string]int{}, map[string]int{}
	for i, s := range stores {
		// A machine stands in one rack, whichever of its stores names that.
		if first, seen := machines[s.Machine]; !seen || s.Rack > stores[first].Rack {
			machines[s.Machine] = i
		}
	}
	for i, s := range stores {
		machine := machines[s.Machine]
		name := Rack(stores[machine].Rack)
		if _, seen := racks[name]; !seen || name == "" {
			racks[name] = machine
		}
		r.seeds[i], r.spots[i] = xxh3.HashString(s.Name), spot{machine, racks[name]}
		r.widest = max(r.widest, r.Distance(0, i))
	}
	return r
}

// Distance returns how far apart two stores are.
func (r Ring) Distance(a, b int) Distance {
	switch {
	case r.spots[a].rack != r.spots[b].rack:
		return OtherRack
	case r.spots[a].machine != r.spots[b].machine:
		return SameRack
	}
	return SameMachine
}

// Widest returns the greatest distance between two stores. Every store has another that far away.
func (r Ring) Widest() Distance { return r.widest }

// Ungrouped returns the ring as release c593eaaa had it, when each stripe ranked the stores by itself.
func (r Ring) Ungrouped() Ring {
	r.ungrouped = true
	return r
}

func (r Ring) key(id block.ID) uint64 {
	if r.ungrouped {
		return ungroupedKey(id)
	}
	return GroupOf(id).key()
}

// Best returns the first store in the block's order for which usable is true,
// or -1.
func (r Ring) Best(id block.ID, usable func(store int) bool) int { return r.best(r.key(id), usable) }

func (r Ring) best(key uint64, usable func(store int) bool) int {
	best, bestScore := -1, uint64(0)
	for i, seed := range r.seeds {
		if score := mix(key ^ seed); score >= bestScore && usable(i) {
			best, bestScore = i, score
		}
	}
	return best
}

// Second returns the store for a block's other copy, given the store that has one. That is the
// first in the block's order of the usable stores that are furthest from it, or -1.
func (r Ring) Second(id block.ID, first int, usable func(store int) bool) int {
	return r.second(r.key(id), first, usable)
}

func (r Ring) second(key uint64, first int, usable func(store int) bool) int {
	for least := r.widest; least >= SameMachine; least-- {
		if second := r.best(key, func(i int) bool { return i != first && r.Distance(first, i) >= least && usable(i) }); second >= 0 {
			return second
		}
	}
	return -1
}

// Holders returns the block's owner among the usable stores, and the store for its second copy.
// It returns -1 for each that is lacking.
func (r Ring) Holders(id block.ID, usable func(store int) bool) [2]int {
	return r.holders(r.key(id), usable)
}

// GroupHolders is Holders for all blocks of a group.
func (r Ring) GroupHolders(g Group, usable func(store int) bool) [2]int {
	return r.holders(g.key(), usable)
}

func (r Ring) holders(key uint64, usable func(store int) bool) [2]int {
	owner := r.best(key, usable)
	if owner < 0 {
		return [2]int{-1, -1}
	}
	return [2]int{owner, r.second(key, owner, usable)}
}

// Order returns all stores in the block's order: its owner, and those who stand in for it.
func (r Ring) Order(id block.ID) []int {
	key := r.key(id)
	order := make([]int, len(r.seeds))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(mix(key^r.seeds[b]), mix(key^r.seeds[a])) })
	return order
}

// mix is the SplitMix64 finaliser.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
