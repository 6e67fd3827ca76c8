package source

import (
	"log/slog"
	"slices"
	"strconv"

	"github.com/google/uuid"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/ledger"
)

// A source with an old directory and no holds looks just like one that was replaced and has come
// back: the destination's head is unknown to both. Only the first may go on unasked. So a driver.Witness
// keeps, at the roll's end, the tags of this file system's snapshots that may be heads.
//
// It also keeps the highest number that was given. Such a source would otherwise give one
// destination a number that another, which is away, has for another tree.

const maxOwn = 32

// tagOf mixes in the tree's id where the roll isn't on the tree itself, or it would vouch for any other.
func (s *daemon) tagOf(snapshot tree.Snapshot) string {
	tag := snapshot.Version().Tag
	if witness, ok := s.driver.(driver.Witness); ok && witness.TreeID() != uuid.Nil {
		tag ^= tree.Snapshot{UUID: witness.TreeID()}.Version().Tag
	}
	return strconv.FormatUint(tag, 16)
}

// noteOwn comes before a new snapshot is folded. A failure can only cost a takeover.
func (s *daemon) noteOwn(next tree.Snapshot) {
	if err := s.mark(func() ledger.Marks { return ledger.Marks{Own: s.ownLocked(next), Given: s.marks.Given} }); err != nil {
		slog.Warn("can't mark the new snapshot as this source's, so losing both source.dir and the holds would need a takeover", "error", err)
	}
}

// noteGiven comes before a number is offered. A failure stops no offer, since a full file system needs those.
func (s *daemon) noteGiven(number uint64) {
	s.mu.Lock()
	noted := number <= s.marks.Given
	s.mu.Unlock()
	if noted {
		return
	}
	if err := s.mark(func() ledger.Marks { return ledger.Marks{Own: s.marks.Own, Given: max(number, s.marks.Given)} }); err != nil {
		slog.Warn("can't record the new snapshot's number beside the holds, so it may be given again if source.dir is lost", "error", err)
	}
}

// mark calls next under the lock.
func (s *daemon) mark(next func() ledger.Marks) error {
	if _, ok := s.driver.(driver.Witness); !ok {
		return nil
	}
	s.mu.Lock()
	s.rolling.Lock()
	defer s.rolling.Unlock()
	s.marks = next()
	s.mu.Unlock() // The write may wait for the disk.
	return s.writeRoll(s.roll)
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
		own = append(own, s.marks.Own...)
	}
	seen := map[string]bool{}
	own = slices.DeleteFunc(own, func(tag string) (again bool) { again, seen[tag] = seen[tag], true; return again })
	if excess := len(own) - maxOwn; excess > 0 { // The first are the newest, and the last may be a silent destination's head.
		own = slices.Delete(own, maxOwn/2, maxOwn/2+excess)
	}
	return own
}
