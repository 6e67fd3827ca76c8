package source

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/google/uuid"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// standing is how the source's history relates to a destination's.
type standing int

const (
	// inStep: the destination's head is in the source's history, or once was.
	inStep standing = iota
	// behind: the destination has snapshots of this source that the source's
	// catalog has lost, and the source can take the destination's catalog.
	behind
	// apart: it is behind, but the catalog can't take its trees beside another destination's.
	// It gets new snapshots all the same.
	apart
	// diverged: only the operator can say whether the two belong together.
	diverged
)

// ours is what the source knows.
type ours struct {
	history        tree.History
	held           map[uuid.UUID]bool
	acknowledged   tree.Snapshot
	offer, adopted tree.Snapshot
	ancestor       func(tree.Snapshot) bool // may be nil
	highest, given uint64                   // at the start: by the ledger, and by the record beside the holds
	sameSite       bool                     // the caller has the id of the site that acknowledged
}

func (o ours) reclaimed(s tree.Snapshot) bool { return o.ancestor != nil && o.ancestor(s) }

// precedes reports whether a site's head is one that it had before it acknowledged a snapshot of this history.
// That needs no record of the head, which a lost catalog takes with it. A head that is later in time
// is another source's, which has taken the restored site over.
func (o ours) precedes(head tree.Snapshot) bool {
	_, taken := o.history.Numbered(head.Number)
	return o.sameSite && !taken && o.history.Has(o.acknowledged) && head.Number < o.acknowledged.Number && head.Taken.Before(o.acknowledged.Taken)
}

// lostWith reports whether a site was restored when the source lost its state: the site's witnesses
// have seen a number that this file system has given, and that both its head and the ledger were short of.
// Other sites may have raised the ledger's since, even in an earlier run. This one's page is then still empty.
func (o ours) lostWith(t theirs) bool {
	forgotten := t.seen > o.highest || o.acknowledged.Number == 0 && o.offer.Number == 0 && o.adopted.Number == 0
	return o.sameSite && forgotten && t.seen > t.head.Number && t.seen <= o.given
}

// theirs is what a destination says.
type theirs struct {
	head    tree.Snapshot
	catalog tree.History    // of its leading node, which may lag or lead the head
	used    map[uint64]bool // the snapshots that its pins show or hold
	seen    uint64          // see pb.SyncRequest
	// recognized has those that the source's catalog lacks, but that its driver once held.
	recognized map[uuid.UUID]bool
}

// locate compares two histories by number, UUID and digest. If they have
// diverged, it says how.
func locate(o ours, t theirs) (standing, string) {
	newest := t.catalog.Newest()
	if t.head.Number > 0 && o.precedes(t.head) {
		o.ancestor = func(s tree.Snapshot) bool { return s.Number < o.acknowledged.Number }
	}
	restored := !o.history.Has(t.head) && t.head.Number < o.history.Newest().Number && o.reclaimed(t.head)
	if o.history.Has(t.head) || restored || o.adopted.Same(t.head) && t.head.Number > 0 && !t.catalog.Has(t.head) {
		// An offer that the source has forgotten may be about to become the head.
		if newest.Number > t.head.Number && !o.history.Has(newest) && (o.held[newest.UUID] || t.recognized[newest.UUID]) {
			return behind, ""
		}
		// After a recovery from another destination, this one's pins may be on trees that only it has.
		missing := func(s tree.Snapshot) bool {
			return !o.history.Has(s) && (o.held[s.UUID] || t.used[s.Number] && (t.recognized[s.UUID] || !o.reclaimed(s)))
		}
		if t.catalog.Has(t.head) && slices.ContainsFunc(t.catalog, missing) {
			return behind, ""
		}
		return inStep, ""
	}
	known := func(s tree.Snapshot) bool { return o.history.Has(s) || o.held[s.UUID] || t.recognized[s.UUID] }
	all := t.catalog.With(t.head)
	switch {
	case o.lostWith(t) && t.catalog.Has(t.head):
	case !o.acknowledged.Same(t.head) && !slices.ContainsFunc(all, known):
		return diverged, fmt.Sprintf("it has no snapshot in common with this source: its head is %s, and the source has %s",
			describe(t.head), describeRange(o.history))
	case !o.acknowledged.Same(t.head) && !slices.ContainsFunc(all, func(s tree.Snapshot) bool { return s.Number >= t.head.Number && known(s) }):
		// Another source may have taken over since, or this file system may be an old copy.
		return diverged, fmt.Sprintf("its head, %s, is not from this source's file system, though older snapshots are", describe(t.head))
	case !t.catalog.Has(t.head):
		return diverged, fmt.Sprintf("neither the source nor its leading catalog node has the tree of its head, %s", describe(t.head))
	}
	return behind, ""
}

// fit reports whether one catalog can have two destinations' trees, and serve both from the
// newest. A source that went on alone from an old disk may have made that impossible: it
// gave a number twice, or a lower number to a later snapshot.
func fit(a, b theirs, held []driver.Snapshot) bool {
	first, second := a.catalog.With(a.head), b.catalog.With(b.head)
	for _, x := range first {
		for _, y := range second {
			if !first.Has(y) && !second.Has(x) && !inOrder(x, y, held) {
				return false
			}
		}
	}
	newest := a.catalog.With(b.catalog...).Newest()
	// A head that isn't held may be another source's, and mustn't pass to one that has a tree of its own.
	needsNot := func(t theirs) bool { return len(t.catalog) == 0 || t.catalog.Has(newest) }
	return slices.ContainsFunc(held, driver.Is(newest.UUID)) || a.recognized[newest.UUID] || b.recognized[newest.UUID] || needsNot(a) && needsNot(b)
}

// inOrder reports whether two snapshots have different numbers, and the higher is not the older.
func inOrder(x, y tree.Snapshot, held []driver.Snapshot) bool {
	order := x.Taken.Compare(y.Taken) // The last resort, since clocks step.
	if i, j := slices.IndexFunc(held, driver.Is(x.UUID)), slices.IndexFunc(held, driver.Is(y.UUID)); i >= 0 && j >= 0 && held[i].Age.FileSystem != "" {
		order = cmp.Compare(i, j)
	}
	return x.Number != y.Number && cmp.Compare(x.Number, y.Number)*order >= 0
}

func describe(s tree.Snapshot) string { return fmt.Sprintf("%d (%s)", s.Number, s.UUID) }

func describeRange(h tree.History) string {
	switch len(h) {
	case 0:
		return "none"
	case 1:
		return describe(h[0])
	}
	return describe(h[0]) + " to " + describe(h.Newest())
}
