package source

import (
	"log/slog"
	"slices"
	"strconv"
	"strings"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// A source with an old directory and no holds looks just like one that was replaced and has come
// back: the destination's head is unknown to both. Only the first may go on unasked. So a driver.Witness
// keeps, as the roll's last entry, the tags of this file system's snapshots that may be heads.

const (
	ownPrefix = " #own="
	maxOwn    = 32
)

func splitRoll(stored []string) (roll, own []string) {
	for _, text := range stored {
		if tags, found := strings.CutPrefix(text, ownPrefix); found {
			own = strings.Split(tags, ",")
		} else {
			roll = append(roll, text)
		}
	}
	return roll, own
}

func joinRoll(roll, own []string) []string {
	if len(own) == 0 {
		return roll
	}
	return append(slices.Clone(roll), ownPrefix+strings.Join(own, ","))
}

// tagOf mixes in the tree's id where the roll isn't on the tree itself, or it would vouch for any other.
func (s *daemon) tagOf(snapshot tree.Snapshot) string {
	tag := snapshot.Version().Tag
	if identified, ok := s.driver.(driver.Identified); ok {
		tag ^= tree.Snapshot{UUID: identified.TreeID()}.Version().Tag
	}
	return strconv.FormatUint(tag, 16)
}

// noteOwn comes before a new snapshot is folded. A failure can only cost a takeover.
func (s *daemon) noteOwn(next tree.Snapshot) {
	if _, ok := s.driver.(driver.Witness); !ok {
		return
	}
	s.mu.Lock()
	own := s.ownLocked(next)
	s.rolling.Lock()
	s.own = own
	s.mu.Unlock() // The write may wait for the disk.
	defer s.rolling.Unlock()
	if err := s.writeRoll(s.roll); err != nil {
		slog.Warn("can't mark the new snapshot as this source's, so losing both source.dir and the holds would need a takeover", "error", err)
	}
}

// ownLocked keeps the earlier tags while the ledger may be too old to know a destination's head.
func (s *daemon) ownLocked(next tree.Snapshot) (own []string) {
	heads, current := []tree.Snapshot{next, s.history.Newest()}, s.loop.placed
	for _, name := range s.destinationsLocked() {
		d, c := s.ledger.Destinations[name], s.contacts[name]
		heads, current = append(heads, d.Acknowledged.Tree(), d.Offer.Tree()), current && c != nil && c.inStep
	}
	for _, head := range heads {
		if head.Number > 0 {
			own = append(own, s.tagOf(head))
		}
	}
	if !current {
		own = append(own, s.own...)
	}
	seen := map[string]bool{}
	own = slices.DeleteFunc(own, func(tag string) (again bool) { again, seen[tag] = seen[tag], true; return again })
	if excess := len(own) - maxOwn; excess > 0 { // The first are the newest, and the last may be a silent destination's head.
		own = slices.Delete(own, maxOwn/2, maxOwn/2+excess)
	}
	return own
}
