package catalog

import (
	"cmp"
	"slices"

	"farsnap/internal/model/tree"
)

func (c *Catalog) listed() []tree.Snapshot {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.snapshots
}

func (c *Catalog) editSnapshots(edit func([]tree.Snapshot) []tree.Snapshot) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.snapshots = edit(slices.Clone(c.snapshots))
}

// Snapshots returns the complete snapshots, oldest first.
func (c *Catalog) Snapshots() []tree.Snapshot { return slices.Clone(c.listed()) }

// Newest returns the newest complete snapshot, or the zero one.
func (c *Catalog) Newest() tree.Snapshot { return newestOf(c.listed()) }

// Before returns the complete snapshot on which one with that number is built, or the zero one.
func (c *Catalog) Before(number uint64) tree.Snapshot { return tree.History(c.listed()).Before(number) }

// Has reports whether a snapshot is complete here.
func (c *Catalog) Has(v tree.Version) bool {
	list := c.listed()
	i := firstFrom(list, v.Number)
	return i < len(list) && list[i].Version() == v
}

func newestOf(list []tree.Snapshot) tree.Snapshot {
	if len(list) == 0 {
		return tree.Snapshot{}
	}
	return list[len(list)-1]
}

// firstFrom returns the index of the first snapshot with at least that number.
func firstFrom(list []tree.Snapshot, number uint64) int {
	i, _ := slices.BinarySearchFunc(list, number, func(s tree.Snapshot, n uint64) int { return cmp.Compare(s.Number, n) })
	return i
}

// anyShows reports whether a listed snapshot shows a version that snapshot
// `written` wrote and snapshot `replaced` replaced.
func anyShows(list []tree.Snapshot, written, replaced uint64) bool {
	i := firstFrom(list, written)
	return i < len(list) && list[i].Number < replaced
}
