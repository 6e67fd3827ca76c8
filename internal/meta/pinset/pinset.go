// Package pinset is an immutable set of pins, grouped by what they need. Replication
// cares only for the groups, of which there are about as many as held snapshots.
package pinset

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/tidwall/btree"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// Set shares nearly all of its memory with the set that it was made from. The zero
// value is empty. Nobody may change its pins.
type Set struct {
	byID, byAge *btree.BTreeG[*pb.Pin]
	groups      []Group // in order; none is empty
}

// Group is the pins that have one tree and the same holds.
type Group struct {
	Snapshot                 tree.Snapshot
	Hold, NextHold, CopiedTo uint64

	pins *btree.BTreeG[*pb.Pin]
}

// Of returns the set of those pins.
func Of(pins ...*pb.Pin) Set {
	byID := map[string]*pb.Pin{}
	for _, pin := range pins {
		byID[pin.Id] = pin
	}
	return Set{}.With(byID)
}

// With returns the set in which those ids have those pins, or none where that is nil.
func (s Set) With(changed map[string]*pb.Pin) Set {
	if len(changed) == 0 {
		return s
	} else if s.byID == nil {
		s.byID, s.byAge = btree.NewBTreeG(lowerID), btree.NewBTreeG(older)
	}
	next := Set{byID: s.byID.Copy(), byAge: s.byAge.Copy(), groups: slices.Clone(s.groups)}
	copied := map[*btree.BTreeG[*pb.Pin]]bool{}
	groupOf := func(pin *pb.Pin) *btree.BTreeG[*pb.Pin] {
		g := Group{Snapshot: pin.Snapshot.Tree(), Hold: pin.Hold, NextHold: pin.NextHold, CopiedTo: pin.CopiedTo}
		i, found := slices.BinarySearchFunc(next.groups, g, compareGroups)
		if !found {
			g.pins = btree.NewBTreeG(older)
			next.groups = slices.Insert(next.groups, i, g)
		} else if !copied[next.groups[i].pins] {
			next.groups[i].pins = next.groups[i].pins.Copy()
		}
		copied[next.groups[i].pins] = true
		return next.groups[i].pins
	}
	for id, pin := range changed {
		if old, had := next.byID.Delete(&pb.Pin{Id: id}); had {
			next.byAge.Delete(old)
			groupOf(old).Delete(old)
		}
		if pin != nil {
			next.byID.Set(pin)
			next.byAge.Set(pin)
			groupOf(pin).Set(pin)
		}
	}
	next.groups = slices.DeleteFunc(next.groups, func(g Group) bool { return g.Len() == 0 })
	return next
}

func lowerID(a, b *pb.Pin) bool { return a.Id < b.Id }

func older(a, b *pb.Pin) bool {
	return a.Revision < b.Revision || a.Revision == b.Revision && a.Id < b.Id
}

func compareGroups(a, b Group) int {
	x, y := a.Snapshot, b.Snapshot
	return cmp.Or(cmp.Compare(a.Hold, b.Hold), cmp.Compare(a.NextHold, b.NextHold), cmp.Compare(a.CopiedTo, b.CopiedTo), cmp.Compare(x.Number, y.Number),
		bytes.Compare(x.UUID[:], y.UUID[:]), cmp.Compare(x.Digest.Lo, y.Digest.Lo), cmp.Compare(x.Digest.Hi, y.Digest.Hi))
}

// Len counts the pins.
func (s Set) Len() int {
	if s.byID == nil {
		return 0
	}
	return s.byID.Len()
}

// Get returns nil if no pin has that id.
func (s Set) Get(id string) (pin *pb.Pin) {
	if s.byID != nil {
		pin, _ = s.byID.Get(&pb.Pin{Id: id})
	}
	return pin
}

// Newest returns the pin that was made last, or nil.
func (s Set) Newest() (pin *pb.Pin) {
	if s.byID != nil {
		pin, _ = s.byAge.Max()
	}
	return pin
}

// List returns all pins, by id.
func (s Set) List() []*pb.Pin {
	if s.byID == nil {
		return nil
	}
	return s.byID.Items()
}

// Groups returns the groups, oldest hold first. The caller must not change the slice.
func (s Set) Groups() []Group { return s.groups }

// Len counts the pins.
func (g Group) Len() int { return g.pins.Len() }

// Pins yields the pins, oldest first.
func (g Group) Pins() iter.Seq[*pb.Pin] { return g.pins.Scan }
