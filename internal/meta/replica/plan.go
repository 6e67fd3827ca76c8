package replica

import (
	"slices"

	"farsnap/internal/model/tree"
)

// triesInTurn is how often a sender may fail before the next is asked.
const triesInTurn = 3

// planInput is all that decides a node's next step.
type planInput struct {
	own        tree.History
	wanted     tree.History
	neighbours []holdings     // those that are up, in name order
	failures   map[string]int // of transfers since the last that succeeded, by sender

	// Only the leader may use the source.
	sourcePath  tree.History
	baseUnknown bool // the source can't diff from own's newest
}

// step is one change to a node's catalog. The zero value is "nothing to do".
type step struct {
	fetch  tree.Snapshot
	sender string // a neighbour, or "" for the source
	whole  bool   // the sender can't diff from the node's snapshot before it
	// These make way for fetch instead, as after an offer that was withdrawn.
	rewind bool // drop all from its number on, of which none is wanted
	drop   bool // drop only the other tree that has its number
}

// next works through the wanted snapshots in order. It passes over one that
// nobody can supply, so that a lost pin doesn't stop replication.
func (o planInput) next() step {
	newest := o.own.Newest()
	for _, want := range o.wanted {
		if o.own.Has(want) {
			continue
		}
		s, found := o.supplier(want, o.own.Before(want.Number))
		_, taken := o.own.Numbered(want.Number)
		switch {
		case found && want.Number <= newest.Number && !slices.ContainsFunc(o.own, func(s tree.Snapshot) bool { return s.Number > want.Number && o.wanted.Has(s) }):
			return step{fetch: want, rewind: true}
		case found && taken:
			return step{fetch: want, drop: true}
		case found:
			return s
		case want.Number > newest.Number && o.coming(want):
			return step{}
		}
	}
	return step{}
}

// supplier prefers a neighbour's diff, then a neighbour's whole tree. Failing those,
// the leader uses the WAN, and the others take what it is receiving as it arrives. A damaged
// catalog comes last, and one that keeps failing gives the next its turn.
func (o planInput) supplier(want, base tree.Snapshot) (step, bool) {
	var ways []step
	for _, whole := range []bool{false, true} {
		for _, n := range o.neighbours {
			if n.snapshots.Has(want) && (whole || n.snapshots.Has(base)) {
				ways = append(ways, step{fetch: want, sender: n.name, whole: whole})
			}
		}
	}
	if o.sourcePath.Has(want) {
		ways = append(ways, step{fetch: want, whole: o.baseUnknown && base.Same(o.own.Newest())})
	}
	for _, n := range o.neighbours {
		if n.receiving.Same(want) && n.snapshots.Before(want.Number).Same(base) {
			ways = append(ways, step{fetch: want, sender: n.name})
		}
	}
	for _, n := range o.neighbours {
		// Nothing is dropped on its word, and a pin that it fails to send doesn't hold up the head.
		if n.doubtful.Has(want) && want.Number > o.own.Newest().Number && (o.failures[n.name] < triesInTurn || want.Same(o.wanted.Newest())) {
			ways = append(ways, step{fetch: want, sender: n.name, whole: !n.doubtful.Has(base)})
		}
	}
	if len(ways) == 0 {
		return step{}, false
	}
	return slices.MinFunc(ways, func(a, b step) int { return o.failures[a.sender]/triesInTurn - o.failures[b.sender]/triesInTurn }), true
}

// coming reports whether the leader wants a snapshot and hasn't passed it by.
func (o planInput) coming(want tree.Snapshot) bool {
	return slices.ContainsFunc(o.neighbours, func(n holdings) bool {
		return n.wanted.Has(want) && n.snapshots.Newest().Number < want.Number
	})
}
