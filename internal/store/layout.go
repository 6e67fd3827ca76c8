package store

import (
	"fmt"
	"time"

	"farsnap/internal/model/place"
	"farsnap/internal/rpc/pb"
)

// layout is which stores should have each group at one moment. Repair compares two, to find what has changed.
type layout struct {
	*roster
	takes []bool   // by member
	runs  []uint64 // by member
}

// layout leaves out the stores that have been down for that long.
func (r *roster) layout(lostAfter time.Duration) *layout {
	l, takes := &layout{r, make([]bool, len(r.members)), make([]uint64, len(r.members))}, r.takesCopies(lostAfter)
	for i, m := range r.members {
		if l.takes[i] = takes(i); m.peer != nil {
			l.runs[i] = m.run.Load()
		}
	}
	return l
}

// seat is one run of a store that should have a group. This store's has no peer.
type seat struct {
	taken bool
	peer  *peer
	run   uint64
}

func (l *layout) seats(g place.Group) (seats [2]seat) {
	for n, i := range l.ring.GroupHolders(g, func(i int) bool { return l.takes[i] }) {
		if i >= 0 {
			seats[n] = seat{true, l.members[i].peer, l.runs[i]}
		}
	}
	return seats
}

// sameAs returns a test of whether a group has the same seats as it had earlier.
func (l *layout) sameAs(earlier *layout) func(place.Group) bool {
	known := map[place.Group]bool{}
	return func(g place.Group) bool {
		same, found := known[g]
		if !found {
			same = l.seats(g) == earlier.seats(g)
			known[g] = same
		}
		return same
	}
}

// copiesOf returns the other stores that should have a group's hydrated blocks.
func (l *layout) copiesOf(g place.Group) (peers []*peer) {
	for n, seat := range l.seats(g) {
		if seat.peer != nil && (n == 0 || l.site.GetCopies() > 1) {
			peers = append(peers, seat.peer)
		}
	}
	return peers
}

// elsewhere reports whether all copies of a group's hydrated blocks belong on other stores.
func (l *layout) elsewhere(g place.Group) bool {
	return len(l.copiesOf(g)) >= int(max(l.site.GetCopies(), 1))
}

// placement changes whenever some block's holders do.
func (l *layout) placement() string {
	description := fmt.Append(nil, l.site.GetCopies(), l.retiring)
	for i, m := range pb.Places(l.site.GetStores()) {
		if l.takes[i] {
			description = fmt.Appendf(description, " %q %q %q %q", m.Name, l.site.Stores[i].Address, m.Machine, m.Rack)
		}
	}
	return string(description)
}
