package keep

import (
	"cmp"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"farsnap/internal/model/tree"
)

// A move or a changed link can bring a rule more old files than it has room for, and their versions don't tell
// them from those that it had. So it notes the names that have arrived since it last fitted, and can leave those out.

// The state has the first recordedArrivals, for the next leader.
const maxArrivals, recordedArrivals = 1024, 32

// arrivals has the hashes of those names, each with its place in their order.
type arrivals map[uint32]int

func arrivalsOf(recorded []uint32) arrivals {
	a := arrivals{}
	for i, hash := range recorded {
		a[hash] = i
	}
	return a
}

func hashOf(link tree.Link) uint32 {
	return uint32(xxh3.HashStringSeed(link.Name, uint64(link.Parent)))
}

func (a arrivals) toRecord() []uint32 {
	hashes := slices.SortedFunc(maps.Keys(a), func(x, y uint32) int { return cmp.Compare(a[x], a[y]) })
	return hashes[:min(len(hashes), recordedArrivals)]
}

// noteArrival takes a name that the rule has read, as it was and as it is.
func (r *rule) noteArrival(link tree.Link, old, now *tree.Attr) {
	leadsElsewhere := now.Mode != 0 && now.Ino != old.Ino
	if now.IsSymlink() {
		leadsElsewhere = now.Target != old.Target
	}
	if _, known := r.arrivals[hashOf(link)]; known || !leadsElsewhere || len(r.arrivals) == maxArrivals || now.IsRegular() && now.Stub().Version.Number > r.fitted {
		return
	}
	if r.arrivals == nil {
		r.arrivals = arrivals{}
	}
	r.arrivals[hashOf(link)] = len(r.arrivals)
}

func (r *rule) leavesOut(link tree.Link) (out bool) {
	if r.withoutArrivals {
		_, out = r.arrivals[hashOf(link)]
	}
	return out
}
