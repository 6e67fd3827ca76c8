package source

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/catalog/backup"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/catalogcopy"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/retain"
)

// An evacuated pin's snapshot is gone, so it can't be listed again if both sites lose their catalogs.
// While there are such pins, the source keeps a backup of its catalog in the shelter. That serves
// a pin if it has the pin's tree and one that is still held, no later than the pin's hold: the stores
// have all that changed between the two. So that earlier hold stays until the backup has the next.
// A pin whose hold is gone, and that awaits a rescue, counts as evacuated to the hold that stands in.
// If the backup can't be written, that hold stays past the budget, until the source is about to fill.
//
// A driver.Reholder can list no snapshot again without the catalog, which has its file ids. Its
// backup is therefore kept always, and brought up to date in each round.

// restoreState says how far this run has got with restoring the backup.
type restoreState struct {
	probing  bool // see canSkipHungBackup
	weighed  bool // this run has seen whether it should be restored
	tried    bool // this run has had its one go at restoring it
	restored bool // so there may be pins that only a destination's witnesses know of
}

func (s *daemon) backupDueLocked(evacuations []retain.Evacuation) bool {
	saved, current := s.backup.Snapshots, tree.History(s.catalog.Snapshots())
	ahead := !s.restore.weighed && saved.Newest().Number > current.Newest().Number // It may have to be restored.
	return !ahead && !s.loop.recovering && s.catalog.Damage() == nil && slices.ContainsFunc(evacuations, func(e retain.Evacuation) bool {
		// One from before a recovery may have numbers that have since been given again.
		return !saved.Has(e.Shown) || !saved.Has(e.Hold) || !current.Has(saved.Newest())
	})
}

func (s *daemon) awaitsBackupLocked() bool {
	return s.backsUpEvacuations() && (!s.backup.Failing || !s.backup.Cramped() && !s.space.IsShort(int64(s.cfg.FreeFloor)))
}

func (s *daemon) backupUselessLocked() bool {
	return s.knowsAllPinsLocked() && len(s.retentionLocked().Evacuations()) == 0
}

// knowsAllPinsLocked takes every destination's word. A pin that one has lost comes back on its own snapshot, to be rescued.
func (s *daemon) knowsAllPinsLocked() bool {
	rescuing := func(name string) bool {
		_, toRescue := s.retentionLocked().Unheld(s.ledger.Destinations[name])
		return len(toRescue) > 0
	}
	return len(s.history) > 0 && len(s.doubted) == 0 && !s.loop.recovering && s.accountedForLocked() &&
		!slices.ContainsFunc(s.destinationsLocked(), rescuing)
}

// catalogCopiedLocked reports whether every pin is known to outlast the loss of both sites' catalogs.
func (s *daemon) catalogCopiedLocked() bool {
	return !s.backup.Failing && s.backupCurrentLocked() && s.knowsAllPinsLocked()
}

// backupCurrentLocked is false of a backup that an earlier run left behind, and that may never be written again.
func (s *daemon) backupCurrentLocked() bool {
	saved := s.backup.Snapshots
	if !s.backsUpEvacuations() {
		return len(saved) > 0 && saved.Has(s.history.Newest())
	}
	return !slices.ContainsFunc(s.retentionLocked().Evacuations(), func(e retain.Evacuation) bool { return !saved.Has(e.Shown) || !saved.Has(e.Hold) })
}

// backsUpEvacuations is false of a driver whose backup is due in each round.
func (s *daemon) backsUpEvacuations() bool {
	_, forgetful := s.driver.(driver.Reholder)
	return !forgetful
}

// backUpRound comes before the round's snapshot is offered, so that no pin is newer than the backup.
func (s *daemon) backUpRound(ctx context.Context) {
	if s.backsUpEvacuations() && !s.rescueAwaitsBackup() || ctx.Err() != nil || s.catalog.Damage() != nil {
		return
	}
	s.mu.Lock()
	since := cmp.Or(s.sheltered.began, time.Now()) // The round may have waited for that disk already.
	s.mu.Unlock()
	s.backup.CatchUp(ctx, since, func() {
		s.mu.Update(func() { s.restore.tried = s.restore.tried || s.loop.afresh > 0 }) // Its numbers may turn out to be taken.
	})
}

// rescueAwaitsBackup counts the round's snapshot as published. If all holds were gone, only that one can prove the backup to be this source's.
func (s *daemon) rescueAwaitsBackup() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	next, held := s.retentionLocked(), driver.SetOf(s.held)
	next.History = s.catalog.Snapshots()
	next.Listed = slices.DeleteFunc(slices.Clone(next.History), func(snapshot tree.Snapshot) bool { return !held[snapshot.UUID] })
	return s.restore.weighed && !s.backup.Failing && s.backupDueLocked(next.Rescues())
}

func (s *daemon) backupLoop(ctx context.Context) {
	if !s.backsUpEvacuations() {
		return
	}
	s.backup.Load(ctx)
	var due bool
	for removed := false; s.mu.Await(ctx, func() bool {
		due = s.backupDueLocked(s.retentionLocked().Evacuations())
		return due || !removed && s.backupUselessLocked()
	}); {
		var err error
		if due {
			err = s.backup.Save(ctx)
		} else {
			err = s.backup.Retire(ctx)
		}
		if ctx.Err() != nil {
			return
		}
		if removed = !due && err == nil; err != nil {
			monitor.Sleep(ctx, retain.MeasureInterval)
		}
	}
}

// canSkipHungBackup waits until the backup's disk answers. After a reboot, source.dir can't be told from an old image of it,
// so that disk would stop all snapshots. It reports true instead if the disk hangs while every destination is in step and sure of its pins.
func (s *daemon) canSkipHungBackup(ctx context.Context) (skip bool) {
	var hung bool
	s.mu.Update(func() { hung, s.restore.probing = s.restore.probing, true })
	answered := func() bool { return !s.restore.probing && s.backup.IdleLocked() }
	if !hung {
		go func() {
			_, _ = s.backup.Saved(ctx) // Saving reports a failure.
			s.mu.Update(func() { s.restore.probing = false })
		}()
		s.mu.AwaitFor(ctx, catalogcopy.Patience, answered)
	}
	s.mu.Await(ctx, func() bool {
		skip = !answered() && !s.unsureLocked() && s.accountedForLocked()
		return skip || answered()
	})
	return skip
}

// restoreFirst gives a driver.Reholder its lost catalog back before any destination is answered. One that knows its
// head, and has lost that tree too, would otherwise be refused.
func (s *daemon) restoreFirst(ctx context.Context) {
	if !s.loop.restoring { // Only this goroutine changes it.
		return
	}
	_ = s.restoreBackup(ctx, false) // The first round reports a failure.
	s.mu.Update(func() { s.loop.restoring = false })
}

// restoreBackup fills a catalog that is empty, is older than the backup, or lacks a tree that is wanted. A hold that
// the backup knows, or one that a pin names, proves it to be this source's. The destinations then lend whatever trees of theirs it lacks.
func (s *daemon) restoreBackup(ctx context.Context, wanted bool) (err error) {
	defer s.mu.Update(func() { s.restore.weighed = s.restore.weighed || err == nil })
	s.mu.Lock()
	tried, last := s.restore.tried, s.backup.Snapshots.Newest().Number
	s.mu.Unlock()
	if number := s.catalog.Newest().Number; tried || !wanted && number > 0 && (s.original || last > 0 && last <= number || s.canSkipHungBackup(ctx)) {
		return nil
	}
	if !s.mu.Await(ctx, s.backup.IdleLocked) {
		return ctx.Err()
	}
	saved, err := s.backup.Saved(ctx)
	s.mu.Lock()
	held := driver.SetOf(s.held)
	for _, c := range s.contacts { // Every hold may have been deleted.
		for _, need := range c.needs {
			held[s.retentionLocked().HoldOf(need)] = true
		}
	}
	s.mu.Unlock()
	reholder, forgetful := s.driver.(driver.Reholder)
	isOwn := func(snapshot tree.Snapshot) bool {
		return held[snapshot.UUID] || forgetful && reholder.Recognizes(snapshot.UUID)
	}
	newest := s.catalog.Newest()
	outdated := (s.team == nil || !s.team.IsHeir()) && slices.ContainsFunc(saved, func(x tree.Snapshot) bool {
		return x.Number > newest.Number && isOwn(x) && (saved.Has(newest) || x.Taken.After(newest.Taken))
	})
	switch {
	case newest.Number > 0 && !wanted && !outdated:
		return nil
	case err != nil && (newest.Number == 0 || !backup.IsDamage(err)):
		return err
	case !slices.ContainsFunc(saved, isOwn):
		s.mu.Update(func() { s.restore.tried = wanted })
		return nil
	}
	slog.Warn("the catalog is lost or old; restoring its copy", "newest", saved.Newest().Number)
	s.mu.Update(func() {
		s.loop.relisting, s.restore.restored = true, true // Its newest may be older than pins that are yet to be listed.
		s.loop.restoring = s.loop.restoring || newest.Number > 0
		for _, snapshot := range saved {
			s.loop.regained[snapshot.UUID] = true
		}
	})
	defer s.mu.Update(func() { s.loop.restoring = false })
	err = s.dropCatalog(func() error {
		return s.backup.In(ctx, false, func(dir string) error { return backup.Restore(ctx, s.catalog, dir) })
	})
	// Pins end without it, so only damage is a reason to go on. Damage may also show later, and empty the catalog again.
	s.mu.Update(func() { s.restore.tried = err == nil || backup.IsDamage(err) })
	if err != nil && s.restore.tried {
		slog.Error("the copy of the catalog is damaged; going on without it", "error", err)
		return nil
	}
	if err == nil && forgetful {
		s.mu.Update(func() {
			s.recallLocked(s.history)
			s.doubtLocked(s.held)
			s.swept, s.loop.recovered = false, true
		})
	}
	return err
}

// roomLoop fits the room to the catalog at the start, and after each snapshot.
func (s *daemon) roomLoop(ctx context.Context) {
	for moved := false; ctx.Err() == nil; {
		var newest uint64
		var copied bool
		s.mu.Update(func() { newest, copied = s.history.Newest().Number, s.catalogCopiedLocked() })
		if copied && !moved {
			moved = s.leaveEarlierShelter(ctx) == nil
		}
		s.backup.KeepRoom(ctx, func() bool { return s.history.Newest().Number != newest })
	}
}

// leaveEarlierShelter frees the space beside the holds, once source.catalog_copy has taken its place.
func (s *daemon) leaveEarlierShelter(ctx context.Context) error {
	if s.cfg.CatalogCopy == "" || !s.backsUpEvacuations() { // The directory driver's is the chosen one.
		return nil
	}
	return driver.UnlessUnsheltered(s.driver.Shelter(ctx, false, catalogcopy.Remove))
}
