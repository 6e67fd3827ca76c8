// Package recovery tells how a destination's history relates to the source's, and gives a source
// that has lost trees those that its destinations lend. Their stubs then mean the same at all
// sites, and the next snapshot is an ordinary diff on top of the newest head.
package recovery

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/google/uuid"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// Standing is how the source's history relates to a destination's.
type Standing int

const (
	// InStep means that the destination's head is in the source's history, or once was.
	InStep Standing = iota
	// Behind means that the destination has snapshots of this source that the source's
	// catalog has lost, and the source can take the destination's catalog.
	Behind
	// Apart means that it is behind, but the catalog can't take its trees beside another destination's.
	// It gets new snapshots all the same.
	Apart
	// Diverged means that only the operator can say whether the two belong together.
	Diverged
)

// Ours is what the source knows.
type Ours struct {
	History        tree.History
	Held           map[uuid.UUID]bool
	Acknowledged   tree.Snapshot
	Offer, Adopted tree.Snapshot
	Ancestor       func(tree.Snapshot) bool // may be nil
	Highest, Given uint64                   // at the start: by the ledger, and by the record beside the holds
	SameSite       bool                     // the caller has the id of the site that acknowledged
}

func (o Ours) reclaimed(s tree.Snapshot) bool { return o.Ancestor != nil && o.Ancestor(s) }

// precedes reports whether a site's head is one that it had before it acknowledged a snapshot of this history.
// That needs no record of the head, which a lost catalog takes with it. A head that is later in time
// is another source's, which has taken the restored site over.
func (o Ours) precedes(head tree.Snapshot) bool {
	_, taken := o.History.Numbered(head.Number)
	return o.SameSite && !taken && o.History.Has(o.Acknowledged) && head.Number < o.Acknowledged.Number && head.Taken.Before(o.Acknowledged.Taken)
}

// lostWith reports whether a site was restored when the source lost its state: the site's witnesses
// have seen a number that this file system has given, and that both its head and the ledger were short of.
// Other sites may have raised the ledger's since, even in an earlier run. This one's page is then still empty.
func (o Ours) lostWith(t Theirs) bool {
	forgotten := t.Seen > o.Highest || o.Acknowledged.Number == 0 && o.Offer.Number == 0 && o.Adopted.Number == 0
	return o.SameSite && forgotten && t.Seen > t.Head.Number && t.Seen <= o.Given
}

// Theirs is what a destination says.
type Theirs struct {
	Head    tree.Snapshot
	Catalog tree.History    // of its leading node, which may lag or lead the head
	Used    map[uint64]bool // the snapshots that its pins show or hold
	Seen    uint64          // see pb.SyncRequest
	// Recognized has those that the source's catalog lacks, but that its driver once held.
	Recognized map[uuid.UUID]bool
}

// Locate compares two histories by number, UUID and digest. If they have
// Diverged, it says how.
func Locate(o Ours, t Theirs) (Standing, string) {
	newest := t.Catalog.Newest()
	if t.Head.Number > 0 && o.precedes(t.Head) {
		o.Ancestor = func(s tree.Snapshot) bool { return s.Number < o.Acknowledged.Number }
	}
	restored := !o.History.Has(t.Head) && t.Head.Number < o.History.Newest().Number && o.reclaimed(t.Head)
	if o.History.Has(t.Head) || restored || o.Adopted.Same(t.Head) && t.Head.Number > 0 && !t.Catalog.Has(t.Head) {
		// An offer that the source has forgotten may be about to become the head.
		if newest.Number > t.Head.Number && !o.History.Has(newest) && (o.Held[newest.UUID] || t.Recognized[newest.UUID]) {
			return Behind, ""
		}
		// After a recovery from another destination, this one's pins may be on trees that only it has.
		missing := func(s tree.Snapshot) bool {
			return !o.History.Has(s) && (o.Held[s.UUID] || t.Used[s.Number] && (t.Recognized[s.UUID] || !o.reclaimed(s)))
		}
		if t.Catalog.Has(t.Head) && slices.ContainsFunc(t.Catalog, missing) {
			return Behind, ""
		}
		return InStep, ""
	}
	known := func(s tree.Snapshot) bool { return o.History.Has(s) || o.Held[s.UUID] || t.Recognized[s.UUID] }
	all := t.Catalog.With(t.Head)
	switch {
	case o.lostWith(t) && t.Catalog.Has(t.Head):
	case !o.Acknowledged.Same(t.Head) && !slices.ContainsFunc(all, known):
		return Diverged, fmt.Sprintf("it has no snapshot in common with this source: its head is %s, and the source has %s",
			describe(t.Head), describeRange(o.History))
	case !o.Acknowledged.Same(t.Head) && !slices.ContainsFunc(all, func(s tree.Snapshot) bool { return s.Number >= t.Head.Number && known(s) }):
		// Another source may have taken over since, or this file system may be an old copy.
		return Diverged, fmt.Sprintf("its head, %s, is not from this source's file system, though older snapshots are", describe(t.Head))
	case !t.Catalog.Has(t.Head):
		return Diverged, fmt.Sprintf("neither the source nor its leading catalog node has the tree of its head, %s", describe(t.Head))
	}
	return Behind, ""
}

// Fit reports whether one catalog can have two destinations' trees, and serve both from the
// newest. A source that went on alone from an old disk may have made that impossible: it
// gave a number twice, or a lower number to a later snapshot.
func Fit(a, b Theirs, held []driver.Snapshot) bool {
	first, second := a.Catalog.With(a.Head), b.Catalog.With(b.Head)
	for _, x := range first {
		for _, y := range second {
			if !first.Has(y) && !second.Has(x) && !InOrder(x, y, held) {
				return false
			}
		}
	}
	newest := a.Catalog.With(b.Catalog...).Newest()
	// A head that isn't held may be another source's, and mustn't pass to one that has a tree of its own.
	needsNot := func(t Theirs) bool { return len(t.Catalog) == 0 || t.Catalog.Has(newest) }
	return slices.ContainsFunc(held, driver.Is(newest.UUID)) || a.Recognized[newest.UUID] || b.Recognized[newest.UUID] || needsNot(a) && needsNot(b)
}

// InOrder reports whether two snapshots have different numbers, and the higher is not the older.
func InOrder(x, y tree.Snapshot, held []driver.Snapshot) bool {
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
