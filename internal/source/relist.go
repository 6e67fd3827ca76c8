package source

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/google/uuid"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/publish"
)

// When the source's catalog and a destination's are lost together, there is nothing to recover
// from. The destination's witnesses still know its pins, and the highest number that was given.
// The source then lists each pinned hold again under its old number, and goes on above them all.
// A catalog takes a tree at any free number, so a pin may be heard of at any time.

// hearSeenLocked keeps a number that a destination's witnesses have seen from being given again.
func (s *daemon) hearSeenLocked(req *pb.SyncRequest) {
	seen := req.Seen
	id, _ := uuid.FromBytes(req.SeenUuid) // Without one, it is uuid.Nil.
	if seen < s.loop.seen || seen == s.loop.seen && (id == uuid.Nil || s.loop.seenUUID != uuid.Nil) {
		return
	}
	s.loop.seen, s.loop.seenUUID, s.loop.taken = seen, id, max(s.loop.taken, seen)
	if seen > s.history.Newest().Number || s.reusedLocked() {
		s.loop.requested = true
		s.mu.NotifyLocked()
	}
}

func (s *daemon) beganEmptyLocked() bool { return s.loop.afresh > 0 || s.loop.young }

// noteYoungLocked lets a later run's takeFunc tell a catalog that began empty from an old one,
// until a site that has stores has a head, and they have shown no higher number.
func (s *daemon) noteYoungLocked(req *pb.SyncRequest) {
	_, follows := s.driver.(driver.Reholder)
	settled := req.Complete && req.NewestPin.GetStores() > 0 && req.Head.GetNumber() > 0
	unproven := s.ledger.Highest == 0 || s.loop.seen > s.history.Newest().Number || s.ledger.Young && !settled
	if young := follows && s.beganEmptyLocked() && unproven; young != s.ledger.Young {
		book := proto.CloneOf(s.ledger)
		book.Young = young
		_ = s.commitLocked(book) // The status shows a failure, and the next call tries again.
	}
}

// endYouthLocked is for a catalog that may no longer be the one that began empty. The ledger's next write keeps it.
func (s *daemon) endYouthLocked() {
	s.ledger = proto.CloneOf(s.ledger)
	s.ledger.Young, s.loop.young = false, false
}

// reusedLocked reports whether the source has started a catalog afresh with a number that
// was taken, and has offered none of it yet.
func (s *daemon) reusedLocked() bool {
	return s.loop.afresh > 0 && s.loop.afresh <= s.loop.taken && s.ledger.Highest == 0
}

// takeFunc returns the driver's way to the next snapshot. If the shelter was lost too, a site whose witnesses spoke
// only after the offer starts no job until it has a higher number, and a driver that follows may have nothing new to give that to.
// An old catalog is helped so only if its newest is the one that was shown, or on the operator's word: the snapshots that it has missed may have been deleted.
// For the same reason, an outdated snapshot is adopted again only if no later number was given.
func (s *daemon) takeFunc() func(context.Context) (driver.Snapshot, error) {
	repeater, ok := s.driver.(driver.Reholder)
	outdated := ok && repeater.Outdated()
	s.mu.Lock()
	defer s.mu.Unlock()
	newest := s.history.Newest().Number
	isLast := s.sheltered.made && newest > 0 && newest >= max(s.loop.taken, s.ledger.Highest, s.sheltered.number)
	if ok && (s.newestMayPassLocked(repeater) || s.loop.allowOlder) && newest < s.loop.seen || outdated && isLast {
		return repeater.TakeAgain
	} else if rechecker := s.publisher.Rechecker(); rechecker != nil && newest >= max(s.loop.taken, s.ledger.Highest) {
		return rechecker.TakeAgain
	}
	return s.driver.Take
}

func (s *daemon) newestMayPassLocked(d driver.Reholder) bool {
	return s.beganEmptyLocked() || d.Same(s.history.Newest().UUID, s.loop.seenUUID)
}

// behindProblemsLocked asks for that word.
func (s *daemon) behindProblemsLocked() []*pb.Problem {
	if d, follows := s.driver.(driver.Reholder); !follows || !s.loop.looked || s.loop.recovering || s.newestMayPassLocked(d) || s.history.Newest().Number >= s.loop.seen {
		return nil
	}
	return []*pb.Problem{{
		What:   fmt.Sprintf("new jobs wait: snapshot %d was shown before a restore, and the source can't tell whether its newest is as new", s.loop.seen),
		Remedy: "have the site take a snapshot; or, if it has deleted none that was newer than its newest, run `farsnap snapshot --allow-older`",
	}}
}

// mayOfferLocked holds back the snapshots whose numbers may yet turn out to be taken.
func (s *daemon) mayOfferLocked(c *contact) bool {
	unproven := (s.loop.afresh > 0 || s.restore.restored) && s.ledger.Highest == 0
	awaits := (unproven || s.restore.restored || s.unknownHolds) && s.awaitsWitnessesLocked(c)
	return !s.loop.relisting && !s.loop.unshared && !s.reusedLocked() && !awaits && s.gapsLocked().first == 0
}

// awaitsWitnessesLocked waits only briefly unless the holds show that there was an earlier
// catalog, since a new site has no witnesses until its stores have started.
func (s *daemon) awaitsWitnessesLocked(c *contact) bool {
	return c.unvouched && (s.restore.restored || s.unknownHolds || time.Since(c.since) < stragglerTimeout)
}

// gaps are the pinned trees that a destination and the catalog both lack, and that the source can get back.
type gaps struct {
	first    uint64       // the lowest of their numbers, or zero if there are none
	unlisted tree.History // those that are held
	backedUp bool         // the backup has some
}

// gapsLocked leaves out what a destination has. That one lends it, since listing it again would give it other stubs.
func (s *daemon) gapsLocked() (g gaps) {
	for _, name := range s.destinationsLocked() {
		c := s.contacts[name]
		if c == nil {
			continue
		}
		isGap := func(number uint64, id uuid.UUID) bool {
			other, taken := s.history.Numbered(number)
			has, _ := c.Catalog.Numbered(number)
			stays := taken && (number <= s.ledger.Highest || s.loop.regained[other.UUID]) // It was offered, or may be pinned.
			if number == 0 || has.UUID == id || stays || s.retentionLocked().Knows(id) {
				return false
			}
			g.first = min(cmp.Or(g.first, number), number)
			return true
		}
		for _, need := range c.needs {
			id := s.retentionLocked().HoldOf(need)
			listed, tried := s.loop.regained[id]
			if i := slices.IndexFunc(s.held, driver.Is(id)); i >= 0 && (listed || !tried) && isGap(need.Hold, id) {
				g.unlisted = g.unlisted.With(tree.Snapshot{Number: need.Hold, UUID: id, Taken: s.held[i].Taken})
			}
			for _, pin := range need.Pins {
				if saved, found := s.backup.Snapshots.Numbered(pin.Snapshot); found && !s.restore.tried && isGap(saved.Number, saved.UUID) {
					g.backedUp = true
				}
			}
		}
	}
	return g
}

// hearGapsLocked starts a round for a gap that is new.
func (s *daemon) hearGapsLocked() {
	if first := s.gapsLocked().first; first != s.loop.gap {
		s.loop.gap, s.loop.requested = first, s.loop.requested || first > 0
		s.mu.NotifyLocked()
	}
}

// shortOfGapsLocked leaves out of a path what would tell a destination that a pin's tree is lost.
func (s *daemon) shortOfGapsLocked(path tree.History) tree.History {
	first := s.gapsLocked().first
	return slices.DeleteFunc(path, func(snapshot tree.Snapshot) bool { return first > 0 && snapshot.Number >= first })
}

// relist comes before a round takes its snapshot.
func (s *daemon) relist(ctx context.Context) error {
	s.mu.Lock()
	reused, g := s.reusedLocked(), s.gapsLocked()
	s.loop.gap = g.first
	s.mu.Unlock()
	if reused {
		slog.Warn("a destination has seen the numbers that the source gave alone; listing the tree again")
		if err := s.dropCatalog(s.catalog.Wipe); err != nil {
			return err
		}
	}
	if err := s.restoreBackup(ctx, g.backedUp); err != nil {
		return err
	}
	s.mu.Update(func() {
		g = s.gapsLocked()
		s.loop.relisting = s.loop.relisting || len(g.unlisted) > 0
	})
	for _, snapshot := range g.unlisted {
		slog.Warn("neither site has the tree of a pinned snapshot; listing it again", "snapshot", snapshot.Number)
		err := s.takeBack(ctx, snapshot.Number)
		if err == nil {
			next := publish.Next{Snapshot: snapshot, Relisted: true}
			s.mu.Update(func() { next.Held = s.held })
			err = s.add(ctx, next)
		}
		s.reloadHistory()
		if err != nil && !driver.IsGone(err) {
			return err
		}
		s.mu.Update(func() { s.loop.regained[snapshot.UUID] = err == nil })
	}
	return nil
}

// takeBack frees a number that the source has given again, and hasn't offered.
func (s *daemon) takeBack(ctx context.Context, number uint64) error {
	if _, taken := tree.History(s.catalog.Snapshots()).Numbered(number); !taken {
		return nil
	}
	defer s.reloadHistory()
	return s.catalog.Rollback(ctx, s.catalog.Before(number))
}
