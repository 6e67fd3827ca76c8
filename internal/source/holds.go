package source

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/google/uuid"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/joblist"
	"farsnap/internal/source/retain"
	"farsnap/internal/source/serve"
)

// Package retain says why each snapshot is held. This file keeps to these:
//
//   - A snapshot is held before it is folded, and so before it is offered.
//   - A destination's reasons change only by its own Sync, or by `holds retire`. A Sync
//     from below its last acknowledgement changes none, and nor do time and silence.
//   - While pins may be unaccounted for, after a restart here or a restore there, what is
//     held is doubted. It stays so until every destination has sent a complete list.
//   - A hold is chosen and leaves s.held in one step under mu, before the driver releases it.
//
// A pin that the source has yet to hear of is safe, because one Sync carries the head and
// the pins of one revision:
//
//	destination: a job pins 7, the head
//	destination: the head moves to 8
//	destination: Sync says "head 8, and a pin needs 7"
//	source:      7 loses the reason "head" and gains "pinned" in one step

func (s *daemon) retentionLocked() retain.State {
	return retain.State{
		Held: s.held, History: s.history, Listed: s.files.Holds().Snapshots, Ledger: s.ledger,
		Doubted: s.doubted, Restored: s.restoredLocked(), Folding: s.loop.folding, Auditing: s.audited, Unsure: s.unsure, UnknownHolds: s.unknownHolds, Afresh: s.loop.afresh > 0,
		Backup: s.backup.Snapshots, AwaitsBackup: s.awaitsBackupLocked(), Costs: s.space.Last.Snapshots, Suspects: s.audits.Suspects, Audited: s.audits.done,
	}
}

// restoredLocked returns the destinations whose last word was incomplete, unless the source needs their evacuated pins' room.
func (s *daemon) restoredLocked() map[string]bool {
	restored := map[string]bool{}
	for name, c := range s.contacts {
		restored[name] = c.incomplete && !s.space.IsShort(int64(s.cfg.FreeFloor))
	}
	return restored
}

// maxStranded bounds the holds that restarts can add during an outage.
const maxStranded = 3

// doubtLocked keeps snapshots until every destination has listed its pins again.
func (s *daemon) doubtLocked(snapshots []driver.Snapshot) {
	if len(snapshots) == 0 {
		return
	}
	for _, h := range snapshots {
		s.doubted[h.UUID] = true
	}
	for _, c := range s.contacts {
		c.confirmed = false
	}
	s.refreshLocked()
}

// accountedForLocked reports whether the source knows every snapshot that is needed.
func (s *daemon) accountedForLocked() bool {
	forked := func(name string) bool { return !s.ledger.Destinations[name].GetRetired() && s.contacts[name].forked }
	return s.allListedLocked() && !slices.ContainsFunc(s.knownNamesLocked(), forked)
}

// allListedLocked reports whether every destination has listed its pins, and the driver has
// all their holds. That includes the destinations that are calling in vain: a lost ledger may have had them.
func (s *daemon) allListedLocked() bool {
	silent := func(name string) bool {
		return !s.ledger.Destinations[name].GetRetired() && (s.contacts[name] == nil || !s.contacts[name].confirmed)
	}
	wanted := func(h driver.Snapshot) bool {
		return forgotten(h) && slices.ContainsFunc(s.retentionLocked().Needed(), func(n tree.Snapshot) bool { return n.UUID == h.UUID })
	}
	return !slices.ContainsFunc(s.knownNamesLocked(), silent) && !slices.ContainsFunc(s.held, wanted)
}

func (s *daemon) settleDoubtsLocked() {
	before := len(s.doubted)
	switch {
	case before == 0:
	case s.accountedForLocked():
		clear(s.doubted)
	case s.allListedLocked() && !s.retentionLocked().MayNeedRescue(): // Only a lost tree's hold can be needed unseen.
		maps.DeleteFunc(s.doubted, func(id uuid.UUID, _ bool) bool { return s.retentionLocked().Knows(id) })
	}
	if len(s.doubted) < before {
		s.refreshLocked()
	}
}

// refreshLocked follows every change to held, doubted, history or the ledger.
func (s *daemon) refreshLocked() {
	s.recallNeededLocked()
	holds := &serve.Holds{Doubts: s.noteUnseenLocked(), Seen: s.sight.at}
	unknown := driver.SetOf(s.held)
	if s.spare != nil {
		holds.Spare = s.indexOf(s.spare)
		holds.Spared = slices.DeleteFunc(slices.Clone(s.spare.Snapshots()), func(snapshot tree.Snapshot) bool { return !unknown[snapshot.UUID] })
	}
	for _, snapshot := range s.history {
		if unknown[snapshot.UUID] {
			holds.Snapshots = append(holds.Snapshots, snapshot)
			delete(unknown, snapshot.UUID)
		}
	}
	s.unsure, s.unknownHolds = s.unsureLocked(), false
	for id := range unknown {
		s.unknownHolds = s.unknownHolds || s.doubted[id] && !slices.Contains(s.loop.suspects, id)
	}
	// If the newest is gone, the snapshot that is being taken may have its files.
	_, keepsRecords := s.driver.(driver.Reholder)
	replacing := keepsRecords && s.isGoneLocked(s.history.Newest()) && s.loop.outlived != s.history.Newest().UUID
	holds.Incomplete, holds.Unlisted = s.unsure || replacing || s.spare != nil, s.unknownHolds
	s.files.Update(holds)
	s.mu.NotifyLocked()
}

// noteOfferLocked comes before a destination hears of an offer.
func (s *daemon) noteOfferLocked(offer tree.Snapshot) error {
	witness, ok := s.driver.(driver.Witness)
	if !ok || offer.Number == 0 || offer.UUID == s.noted {
		return nil
	}
	defer s.shareDisk()() // A sync is several writes in turn, and each would wait behind all of the jobs' reads.
	err := witness.NoteOffer(offer.UUID)
	s.failures.Note("record an offer", "make room on the source's file system, or run `farsnap holds break`", err)
	if err == nil {
		s.noted = offer.UUID
	}
	return err
}

// crowdedLocked reports whether restarts have left so many holds in doubt that the
// source should add none until a destination calls.
func (s *daemon) crowdedLocked() bool {
	needed := func(h *pb.Hold) bool { return !slices.Equal(h.Reasons, []string{retain.ReasonUnconfirmed}) }
	return len(s.contacts) == 0 && len(slices.DeleteFunc(s.retentionLocked().Holds(), needed)) >= maxStranded
}

// release gives up the holds that choose picks from the current ones, and
// returns them.
func (s *daemon) release(ctx context.Context, choose func([]*pb.Hold) ([]*pb.Hold, error)) ([]*pb.Hold, error) {
	s.holding.Lock()
	defer s.holding.Unlock()
	s.mu.Lock()
	chosen, err := choose(s.retentionLocked().Holds())
	if err != nil || len(chosen) == 0 {
		s.mu.Unlock()
		return nil, err
	}
	going, bytes := map[uuid.UUID]bool{}, int64(0)
	for _, h := range chosen {
		going[uuid.MustParse(h.Uuid)] = true
		bytes += max(h.Bytes, 0)
	}
	evacuated := s.retentionLocked().Evacuated()
	s.noteBrokenLocked(s.retentionLocked().WithRescues(going))
	s.space.Releasing(bytes)
	s.held = slices.DeleteFunc(slices.Clone(s.held), func(h driver.Snapshot) bool { return going[h.UUID] })
	s.refreshLocked()
	s.mu.Unlock()

	// An open file would keep all of its snapshot's space. A snapshot that fails
	// to go comes back with the next listHeld.
	s.link.CloseFiles()
	for _, h := range chosen {
		if failed := s.driver.Release(ctx, uuid.MustParse(h.Uuid)); failed != nil {
			err = cmp.Or(err, fmt.Errorf("release snapshot %s: %w", h.Uuid, failed))
		} else {
			slog.Info("released a snapshot", "snapshot", h.Number, "uuid", h.Uuid, "evacuated_jobs", joblist.Quote(evacuated[h.Number]))
		}
	}
	if err != nil {
		return nil, err
	}
	s.mu.Update(func() { s.space.Released(bytes) })
	return chosen, nil
}

func (s *daemon) releaseUnwanted(ctx context.Context) error {
	_, err := s.release(ctx, func(holds []*pb.Hold) ([]*pb.Hold, error) {
		return slices.DeleteFunc(holds, func(h *pb.Hold) bool { return !retain.Unwanted(h) }), nil
	})
	return err
}

// noteBrokenLocked is given holds that are going, and records those that a destination needs.
func (s *daemon) noteBrokenLocked(going []uuid.UUID, pruned ...uuid.UUID) {
	if next := s.retentionLocked().Break(going, pruned...); next != s.ledger {
		s.ledger = next
		_ = s.saveLocked(next) // Breaking doesn't wait for the disk, and the status shows the failure.
	}
}

// noteTakeOverLocked counts the other source's holds as broken. A rescue could fetch none of their files.
func (s *daemon) noteTakeOverLocked(d *pb.DestinationLedger) {
	ids := []uuid.UUID{d.Acknowledged.Tree().UUID}
	for _, need := range d.Needs {
		ids = append(ids, s.retentionLocked().HoldOf(need))
	}
	s.noteBrokenLocked(slices.DeleteFunc(ids, func(id uuid.UUID) bool {
		return slices.ContainsFunc(s.held, func(h driver.Snapshot) bool { return h.UUID == id && !forgotten(h) })
	}))
}
