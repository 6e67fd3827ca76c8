package tree

import (
	"cmp"
	"slices"
)

// History is snapshots in the order of their numbers.
type History []Snapshot

// Newest returns the last snapshot, or the empty tree.
func (h History) Newest() Snapshot {
	if len(h) == 0 {
		return Snapshot{}
	}
	return h[len(h)-1]
}

// Numbered returns the snapshot with that number.
func (h History) Numbered(number uint64) (Snapshot, bool) {
	i, found := slices.BinarySearchFunc(h, number, func(s Snapshot, n uint64) int { return cmp.Compare(s.Number, n) })
	if !found {
		return Snapshot{}, false
	}
	return h[i], true
}

// Before returns the newest snapshot below that number, or the empty tree.
func (h History) Before(number uint64) Snapshot {
	i, _ := slices.BinarySearchFunc(h, number, func(s Snapshot, n uint64) int { return cmp.Compare(s.Number, n) })
	return h[:i].Newest()
}

// Has reports whether s is in h. Every history has the empty tree.
func (h History) Has(s Snapshot) bool {
	found, _ := h.Numbered(s.Number)
	return found.Same(s)
}

// With returns a history that also has those of more whose numbers h lacks.
func (h History) With(more ...Snapshot) History {
	all := slices.DeleteFunc(slices.Concat(h, more), func(s Snapshot) bool { return s.Number == 0 })
	slices.SortStableFunc(all, func(a, b Snapshot) int { return cmp.Compare(a.Number, b.Number) })
	return slices.CompactFunc(all, func(a, b Snapshot) bool { return a.Number == b.Number })
}
