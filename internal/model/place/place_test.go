package place

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

func nth(i int) block.ID { return block.ID{Stub: tree.Stub{Ino: tree.Ino(i) * smallRun, Size: 1}} }

func every(int) bool { return true }

// siteOf takes, for each rack, the number of stores on each of its machines. A lone rack has no name.
func siteOf(racks ...[]int) (stores []Store) {
	for r, machines := range racks {
		for m, disks := range machines {
			for d := range disks {
				s := Store{Name: fmt.Sprintf("r%d-m%d-d%d", r, m, d), Machine: fmt.Sprintf("r%d-m%d", r, m)}
				if len(racks) > 1 {
					s.Rack = fmt.Sprint("r", r)
				}
				stores = append(stores, s)
			}
		}
	}
	return stores
}

func TestBlocksSpreadEvenly(t *testing.T) {
	ring, owned := NewRing(siteOf([]int{1, 1, 1, 1})), make([]int, 4)
	for i := range 40000 {
		owned[ring.Order(nth(i))[0]]++
	}
	assert.InEpsilonSlice(t, []int{10000, 10000, 10000, 10000}, owned, 0.05)
}

func TestLosingAStoreMovesItsBlocksToTheirSecondCopy(t *testing.T) {
	all, without := NewRing(siteOf([]int{1, 1, 1, 1})), NewRing(siteOf([]int{1, 1, 1}))
	for i := range 1000 {
		order := all.Order(nth(i))
		want := order[0]
		if want == 3 {
			want = order[1]
		}
		require.Equal(t, want, without.Order(nth(i))[0])
		require.Equal(t, want, all.Best(nth(i), func(store int) bool { return store != 3 }))
	}
}

func TestCopiesAreAsFarApartAsTheUsableStoresAllow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		stores := siteOf(rapid.SliceOfN(rapid.SliceOfN(rapid.IntRange(1, 3), 1, 3), 1, 3).Draw(t, "racks")...)
		up := rapid.SliceOfN(rapid.Bool(), len(stores), len(stores)).Draw(t, "up")
		ring, id := NewRing(stores), nth(rapid.Int().Draw(t, "block"))
		order, want := slices.DeleteFunc(ring.Order(id), func(i int) bool { return !up[i] }), [2]int{-1, -1}
		copy(want[:], order)
		for _, apart := range []func(i int) bool{
			func(i int) bool { return stores[i].Machine != stores[want[0]].Machine },
			func(i int) bool { return stores[i].Rack != stores[want[0]].Rack },
		} {
			if at := slices.IndexFunc(order, apart); at >= 0 {
				want[1] = order[at]
			}
		}
		require.Equal(t, want, ring.Holders(id, func(i int) bool { return up[i] }))
	})
}

func TestAStoreThatComesOrGoesMovesOnlyItsOwnCopies(t *testing.T) {
	stores := siteOf([]int{3, 1}, []int{2, 2}, []int{4})
	ring := NewRing(stores)
	for gone := range stores {
		rest := slices.Delete(slices.Clone(stores), gone, gone+1)
		smaller := NewRing(rest)
		for i := range 300 {
			after := smaller.Holders(nth(i), every)
			for _, holder := range ring.Holders(nth(i), every) {
				require.Contains(t, []Store{stores[gone], rest[after[0]], rest[after[1]]}, stores[holder])
			}
		}
	}
}

// Stores of release c593eaaa have their data where these orders say.
func TestTheUngroupedOrderIsThatOfTheRelease(t *testing.T) {
	ring := NewRing([]Store{{"a", "x", "1"}, {"b", "x", "1"}, {"c", "y", "1"}, {"d", "z", "2"}, {"e", "z", "2"}})
	var orders [][]int
	for _, size := range []int64{2 << 20, 1 << 30} {
		for _, index := range []int64{0, 3, 5} {
			orders = append(orders, ring.Ungrouped().Order(block.ID{Stub: tree.Stub{Ino: 42, Version: tree.Version{Number: 1, Tag: 7}, Size: size}, Index: index}))
		}
	}
	assert.Equal(t, "[[2 3 4 1 0] [4 2 3 0 1] [2 0 4 1 3] [2 3 4 1 0] [2 3 4 1 0] [1 3 4 0 2]]", fmt.Sprint(orders))
}

func TestAMachineHasOneRackAndWithoutAnyIsItsOwn(t *testing.T) {
	ring := NewRing([]Store{{"a", "x", ""}, {"b", "x", "1"}, {"c", "y", "1"}, {"d", "v", ""}, {"e", "w", ""}, {"f", "v", ""}})
	assert.Equal(t, []Distance{SameMachine, SameRack, OtherRack, OtherRack, SameMachine},
		[]Distance{ring.Distance(0, 1), ring.Distance(0, 2), ring.Distance(0, 3), ring.Distance(3, 4), ring.Distance(3, 5)})
}

func TestARacksNameIgnoresCase(t *testing.T) {
	assert.Equal(t, SameRack, NewRing([]Store{{"a", "x", "b4"}, {"b", "y", "B4"}}).Distance(0, 1))
}

func TestAMachineIsItsHostUnlessItIsNamed(t *testing.T) {
	for address, want := range map[string]string{
		"Node1.Example.:7400": "node1.example", "[FD00:0::1]:7400": "fd00::1", "[::ffff:10.0.0.1]:1": "10.0.0.1", "10.0.0.1:2": "10.0.0.1",
	} {
		assert.Equal(t, want, Machine("", address))
		assert.Equal(t, "big", Machine("Big", address))
	}
}

// Stores have their blocks indexed by these groups, and all processes must agree on these orders.
func TestGroupsAndTheirOrdersAreThoseOfTheProtocol(t *testing.T) {
	ring, got := NewRing([]Store{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}}), ""
	for _, size := range []int64{1, smallSize + 1, 2 << 20} {
		id := block.ID{Stub: tree.Stub{Ino: 42, Version: tree.Version{Number: 1, Tag: 7}, Size: size}}
		got += fmt.Sprint(GroupOf(id), ring.Order(id))
		assert.Equal(t, ring.Holders(id, every), ring.GroupHolders(GroupOf(id), every))
	}
	assert.Equal(t, "2: 32789 [1 0 2 3]56348 [1 2 3 0]165 [3 0 2 1]", Grouping+": "+got, "other groups need another Grouping")
}

func TestSmallNeighboursShareAGroupOfBoundedSize(t *testing.T) {
	for size, groups := range map[int64]int{1: 2, smallSize: 2, block.Size: 16} {
		seen := map[Group]bool{}
		for i := range uint64(128) {
			seen[GroupOf(block.ID{Stub: tree.Stub{Ino: tree.Ino(1024 + i), Version: tree.Version{Number: i, Tag: i}, Size: size}})] = true
		}
		assert.Len(t, seen, groups)
	}
}
