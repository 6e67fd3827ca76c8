package place

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

// These benchmarks compare the designs of journal/placement.md.

// design returns a site's choice of a block's two holders.
type design func([]Store) func(block.ID) [2]int

var designs = []struct {
	name string
	design
}{
	{"names-only", byNamesOnly},
	{"farsnap", furthestSecond},
	{"top-down", topDown},
	{"groups-4096", inGroups(4096)},
	{"groups-65536", inGroups(65536)},
}

func furthestSecond(stores []Store) func(block.ID) [2]int {
	ring := NewRing(stores).Ungrouped()
	return func(id block.ID) [2]int { return ring.Holders(id, every) }
}

// byNamesOnly is release c593eaaa.
func byNamesOnly(stores []Store) func(block.ID) [2]int {
	stores = slices.Clone(stores)
	for i, s := range stores {
		stores[i] = Store{Name: s.Name}
	}
	return furthestSecond(stores)
}

// topDown draws two racks, or two machines, in proportion to their stores, and then a store in each.
func topDown(stores []Store) func(block.ID) [2]int {
	ring, sizes, domainOf := NewRing(stores).Ungrouped(), map[uint64]float64{}, make([]uint64, len(stores))
	for i, s := range stores {
		domainOf[i] = xxh3.HashString(cmp.Or(s.Rack, s.Machine))
		sizes[domainOf[i]]++
	}
	domains := slices.Compact(slices.Sorted(slices.Values(domainOf)))
	return func(id block.ID) (holders [2]int) {
		draws := make([]float64, len(domains))
		for i, domain := range domains {
			draws[i] = math.Log(float64(mix(ungroupedKey(id)^domain))/math.MaxUint64) / sizes[domain]
		}
		for n := range holders {
			won := slices.Index(draws, slices.Max(draws))
			holders[n], draws[won] = ring.Best(id, func(i int) bool { return domainOf[i] == domains[won] }), math.Inf(-1)
		}
		return holders
	}
}

// inGroups folds the blocks into a fixed number of groups, whose holders are in a table.
func inGroups(groups uint64) design {
	return func(stores []Store) func(block.ID) [2]int {
		holders, table := furthestSecond(stores), make([][2]int, groups)
		for g := range table {
			table[g] = holders(block.ID{Stub: tree.Stub{Ino: tree.Ino(g), Version: tree.Version{Tag: 1}}})
		}
		return func(id block.ID) [2]int { return table[ungroupedKey(id)%groups] }
	}
}

func equal(count, size int) []int { return slices.Repeat([]int{size}, count) }

var sites = []struct {
	name   string
	stores []Store
}{
	{"8x1", siteOf(equal(8, 1))},
	{"3x4", siteOf(equal(3, 4))},
	{"12+8+4+4+2", siteOf([]int{12, 8, 4, 4, 2})},
	{"12+2", siteOf([]int{12, 2})},
	{"racks-4x16", siteOf(equal(16, 1), equal(16, 1), equal(16, 1), equal(16, 1))},
	{"racks-24+16+8", siteOf(equal(6, 4), equal(4, 4), equal(2, 4))},
	{"racks-4x64", siteOf(equal(8, 8), equal(8, 8), equal(8, 8), equal(8, 8))},
}

// BenchmarkDesigns times the choice of both holders. It also counts the fullest store's copies over the
// mean, the blocks whose copies are nearer than they need be, the copies that move at an upgrade from
// placement by names, and those that move when a store joins the first machine, over that store's share.
func BenchmarkDesigns(b *testing.B) {
	const blocks = 1 << 20
	moved := func(from, to [2]int) (copies float64) {
		for _, store := range to {
			if store != from[0] && store != from[1] {
				copies++
			}
		}
		return copies
	}
	for _, site := range sites {
		for _, d := range designs {
			b.Run(fmt.Sprint(site.name, "/", d.name), func(b *testing.B) {
				stores, ring := site.stores, NewRing(site.stores)
				released, now := byNamesOnly(stores), d.design(stores)
				grown := d.design(append(slices.Clip(stores), Store{"new", stores[0].Machine, stores[0].Rack}))
				load := make([]float64, len(stores))
				var near, upgrade, join, joiner float64
				for i := range blocks {
					holders, later := now(nth(i)), grown(nth(i))
					load[holders[0]]++
					load[holders[1]]++
					if ring.Distance(holders[0], holders[1]) < ring.Widest() {
						near++
					}
					if slices.Contains(later[:], len(stores)) {
						joiner++
					}
					upgrade, join = upgrade+moved(released(nth(i)), holders), join+moved(holders, later)
				}
				for i := 0; b.Loop(); i++ {
					now(nth(i))
				}
				b.ReportMetric(slices.Max(load)*float64(len(stores))/(2*blocks), "fullest/mean")
				b.ReportMetric(100*near/blocks, "%near")
				b.ReportMetric(100*upgrade/(2*blocks), "%upgrade")
				b.ReportMetric(100*join/(2*blocks), "%join")
				b.ReportMetric(join/joiner, "join/least")
			})
		}
	}
}
