package source

import (
	"cmp"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/catalog/backup"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/retain"
)

// An evacuated pin's snapshot is gone, so it can't be listed again if both sites lose their catalogs.
// While there are such pins, the source keeps a backup of its catalog in the shelter. That serves
// a pin if it has the pin's tree and one that is still held, no later than the pin's hold: the stores
// have all that changed between the two. So that earlier hold stays until the backup has the next.
// If the backup can't be written, the holds go without it, or the source might fill.
//
// A driver.Reholder can list no snapshot again without the catalog, which has its file ids. Its
// backup is therefore kept always, and brought up to date in each round.

// backupScratchDir has a checkpoint of the catalog while that is being copied.
const backupScratchDir = "backup"

const (
	// backupPatience is how long a round waits for the backup, whose disk may hang.
	backupPatience = 20 * time.Second
	// backupLooks is the time between looks for a backup that the site's tools may destroy.
	backupLooks = 10 * time.Second
)

const backupRemedy = "make room there and in source.dir, or set source.catalog_copy to another disk; till then pins may end if both sites lose their catalogs"

type backupState struct {
	cramped   atomic.Bool        // no room is set aside, for the site's sake
	stop      context.CancelFunc // ends the saving that a round began; nil once that is over
	changing  sync.Mutex         // held while it or its room changes; it comes before the daemon's lock
	gaveWay   time.Time          // when it was removed, if free space has been below the floor ever since
	snapshots tree.History
	failing   bool
	behind    bool  // a round has gone without it, since an earlier saving was under way
	footprint int64 // of it and its room, as last seen
	probing   bool  // see canSkipHungBackup
	weighed   bool  // this run has seen whether it should be restored
	tried     bool  // this run has had its one go at restoring it
	restored  bool  // so there may be pins that only a destination's witnesses know of
}

func (s *daemon) backupDueLocked() bool {
	saved, current := s.backup.snapshots, tree.History(s.catalog.Snapshots())
	ahead := !s.backup.weighed && saved.Newest().Number > current.Newest().Number // It may have to be restored.
	return !ahead && !s.loop.recovering && s.catalog.Damage() == nil && slices.ContainsFunc(s.retentionLocked().Evacuations(), func(e retain.Evacuation) bool {
		// One from before a recovery may have numbers that have since been given again.
		return !saved.Has(e.Shown) || !saved.Has(e.Hold) || !current.Has(saved.Newest())
	})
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
	return !s.backup.failing && s.backupCurrentLocked() && s.knowsAllPinsLocked()
}

// backupCurrentLocked is false of a backup that an earlier run left behind, and that may never be written again.
func (s *daemon) backupCurrentLocked() bool {
	saved := s.backup.snapshots
	if !s.backsUpEvacuations() {
		return len(saved) > 0 && saved.Has(s.history.Newest())
	}
	return !slices.ContainsFunc(s.retentionLocked().Evacuations(), func(e retain.Evacuation) bool { return !saved.Has(e.Shown) || !saved.Has(e.Hold) })
}

func (s *daemon) backedUp(ctx context.Context) (saved tree.History, err error) {
	err = s.inShelter(ctx, false, func(dir string) (err error) {
		saved, err = backup.Snapshots(dir)
		return err
	})
	return saved, driver.UnlessUnsheltered(err)
}

// claimedLocked reports whether a site has had that name. An empty catalog node then waits for its stores to say which site it is.
func (s *daemon) claimedLocked(name string) bool {
	return len(s.siteLocked(name)) > 0
}

// backsUpEvacuations is false of a driver that backUpRound serves.
func (s *daemon) backsUpEvacuations() bool {
	_, forgetful := s.driver.(driver.Reholder)
	return !forgetful
}

func (s *daemon) saveBackup(ctx context.Context) error {
	s.backup.changing.Lock()
	defer s.backup.changing.Unlock()
	var now tree.History
	err := s.inShelter(ctx, true, func(dir string) error {
		spare, err := s.mayGrow(dir)
		if err == nil {
			now, err = backup.Save(ctx, s.catalog, filepath.Join(s.cfg.Dir, backupScratchDir), dir, spare)
		}
		return err
	})
	if ctx.Err() != nil {
		return ctx.Err()
	}
	s.mu.Update(func() {
		if s.backup.failing = err != nil; err == nil {
			s.backup.snapshots = now
		}
	})
	s.noteBackup(err)
	return err
}

func (s *daemon) noteBackup(err error) {
	s.failures.Note("keep a copy of the catalog", backupRemedy, err)
}

// backUpRound comes before the round's snapshot is offered, so that no pin is newer than the backup.
// If it takes long, it goes on alone, and rounds go without it until it has caught up.
func (s *daemon) backUpRound(ctx context.Context) {
	if _, forgetful := s.driver.(driver.Reholder); !forgetful || ctx.Err() != nil || s.catalog.Damage() != nil {
		return
	}
	s.mu.Lock()
	if s.backup.behind = s.backup.stop != nil; s.backup.behind {
		s.mu.Unlock()
		return
	}
	since := cmp.Or(s.sheltered.began, time.Now()) // The round may have waited for that disk already.
	alone, stop := context.WithCancel(context.WithoutCancel(ctx))
	s.backup.stop = stop
	s.mu.Unlock()
	go func() {
		defer stop()
		for again := true; again; {
			s.catchUpBackup(alone)
			s.mu.Update(func() {
				if again, s.backup.behind = s.backup.behind && alone.Err() == nil, false; !again {
					s.backup.stop = nil
				}
			})
		}
	}()
	if s.mu.AwaitFor(ctx, time.Until(since.Add(backupPatience)), s.backupIdleLocked); ctx.Err() != nil {
		stop()
	}
}

func (s *daemon) backupIdleLocked() bool { return s.backup.stop == nil }

// stopBackup keeps a saving that has outlasted its round from replacing the backup. It doesn't wait.
func (s *daemon) stopBackup() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.backup.stop != nil {
		s.backup.stop()
	}
}

func (s *daemon) catchUpBackup(ctx context.Context) {
	saved, _ := s.backedUp(ctx) // Saving reports a failure.
	if slices.ContainsFunc(s.catalog.Snapshots(), func(snapshot tree.Snapshot) bool { return !saved.Has(snapshot) }) {
		s.mu.Update(func() { s.backup.tried = s.backup.tried || s.loop.afresh > 0 }) // Its numbers may turn out to be taken.
		_ = s.saveBackup(ctx)                                                        // The next round tries again.
	} else {
		s.mu.Update(func() { s.backup.snapshots, s.backup.failing = saved, false })
		s.noteBackup(nil)
	}
}

// watchBackup forgets a backup that has been destroyed, so that backupLoop makes it again.
func (s *daemon) watchBackup(ctx context.Context) {
	_, exposed := s.shelter.LostShelter(ctx)
	for exposed && s.mu.Await(ctx, func() bool { return len(s.backup.snapshots) > 0 }) && monitor.Sleep(ctx, backupLooks) {
		s.backup.changing.Lock()
		if lost, _ := s.shelter.LostShelter(ctx); lost {
			s.mu.Update(func() { s.backup.snapshots, s.backup.footprint = nil, 0 })
		}
		s.backup.changing.Unlock()
	}
}

func (s *daemon) backupLoop(ctx context.Context) {
	if !s.backsUpEvacuations() {
		return
	}
	_ = os.RemoveAll(filepath.Join(s.cfg.Dir, backupScratchDir)) // A crash may have left it. Saving reports a failure.
	saved, _ := s.backedUp(ctx)                                  // Likewise.
	s.mu.Update(func() { s.backup.snapshots = saved })
	var due bool
	for removed := false; s.mu.Await(ctx, func() bool { due = s.backupDueLocked(); return due || !removed && s.backupUselessLocked() }); {
		var err error
		if due {
			err = s.saveBackup(ctx)
		} else if err = driver.UnlessUnsheltered(s.inShelter(ctx, false, func(dir string) error { return backup.Retire(ctx, dir) })); ctx.Err() == nil {
			s.mu.Update(func() { s.backup.failing, s.backup.snapshots = false, nil })
			s.backup.cramped.Store(false)
			s.noteBackup(err)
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
	if _, forgetful := s.driver.(driver.Reholder); !forgetful {
		return false
	}
	var hung bool
	s.mu.Update(func() { hung, s.backup.probing = s.backup.probing, true })
	answered := func() bool { return !s.backup.probing && s.backupIdleLocked() }
	if !hung {
		go func() {
			_, _ = s.backedUp(ctx) // Saving reports a failure.
			s.mu.Update(func() { s.backup.probing = false })
		}()
		s.mu.AwaitFor(ctx, backupPatience, answered)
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
// the backup knows proves it to be this source's. The destinations then lend whatever trees of theirs it lacks.
func (s *daemon) restoreBackup(ctx context.Context, wanted bool) (err error) {
	defer s.mu.Update(func() { s.backup.weighed = s.backup.weighed || err == nil })
	s.mu.Lock()
	tried, last := s.backup.tried, s.backup.snapshots.Newest().Number
	s.mu.Unlock()
	if number := s.catalog.Newest().Number; tried || !wanted && number > 0 && (s.original || last > 0 && last <= number || s.canSkipHungBackup(ctx)) {
		return nil
	}
	if !s.mu.Await(ctx, s.backupIdleLocked) {
		return ctx.Err()
	}
	saved, err := s.backedUp(ctx)
	s.mu.Lock()
	held := driver.SetOf(s.held)
	s.mu.Unlock()
	reholder, forgetful := s.driver.(driver.Reholder)
	isOwn := func(snapshot tree.Snapshot) bool {
		return held[snapshot.UUID] || forgetful && reholder.Recognizes(snapshot.UUID)
	}
	newest := s.catalog.Newest()
	outdated := slices.ContainsFunc(saved, func(x tree.Snapshot) bool {
		return x.Number > newest.Number && isOwn(x) && (saved.Has(newest) || x.Taken.After(newest.Taken))
	})
	switch {
	case newest.Number > 0 && !wanted && !outdated:
		return nil
	case err != nil && (newest.Number == 0 || !backup.IsDamage(err)):
		return err
	case !slices.ContainsFunc(saved, isOwn):
		s.mu.Update(func() { s.backup.tried = wanted })
		return nil
	}
	slog.Warn("the catalog is lost or old; restoring its copy", "newest", saved.Newest().Number)
	s.mu.Update(func() {
		s.loop.relisting, s.backup.restored = true, true // Its newest may be older than pins that are yet to be listed.
		s.loop.restoring = s.loop.restoring || newest.Number > 0
		for _, snapshot := range saved {
			s.loop.regained[snapshot.UUID] = true
		}
	})
	defer s.mu.Update(func() { s.loop.restoring = false })
	err = s.dropCatalog(func() error {
		return s.inShelter(ctx, false, func(dir string) error { return backup.Restore(ctx, s.catalog, dir) })
	})
	// Pins end without it, so only damage is a reason to go on. Damage may also show later, and empty the catalog again.
	s.mu.Update(func() { s.backup.tried = err == nil || backup.IsDamage(err) })
	if err != nil && s.backup.tried {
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
