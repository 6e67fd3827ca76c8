package source

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"farsnap/internal/base/monitor"
	"farsnap/internal/catalog/backup"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// An evacuated pin's snapshot is gone, so it can't be listed again if both sites lose their catalogs.
// While there are such pins, the source keeps a backup of its catalog beside the holds. That serves
// a pin if it has the pin's tree and one that is still held, no later than the pin's hold: the stores
// have all that changed between the two. So that earlier hold stays until the backup has the next.
// If the backup can't be written, the holds go without it, or the source might fill.

// backupScratchDir has a checkpoint of the catalog while that is being copied.
const backupScratchDir = "backup"

type backupState struct {
	snapshots tree.History
	failing   bool
	tried     bool // this run has had its one go at restoring it
}

// evacuation is the snapshot that some pins show, and the later one that they hold or are moving to.
type evacuation struct{ shown, hold tree.Snapshot }

func (s *daemon) evacuationsLocked() (all []evacuation) {
	for _, name := range s.destinationsLocked() {
		for _, need := range s.ledger.Destinations[name].Needs {
			hold, known := s.history.Numbered(need.Hold)
			seen := map[uint64]bool{need.Hold: true}
			for _, pin := range need.Pins {
				if shown, listed := s.history.Numbered(pin.Snapshot); known && listed && !seen[pin.Snapshot] {
					all, seen[pin.Snapshot] = append(all, evacuation{shown, hold}), true
				}
			}
		}
	}
	return all
}

// keptForBackupLocked returns the snapshots that must stay until the backup has caught up.
func (s *daemon) keptForBackupLocked() (kept []tree.Snapshot) {
	if _, ok := s.driver.(driver.Sheltering); !ok || s.backup.failing {
		return nil
	}
	saved := s.backup.snapshots
	for _, e := range s.evacuationsLocked() {
		keep := e.shown
		for _, held := range s.readable.Load().snapshots {
			if saved.Has(e.shown) && saved.Has(held) && held.Number > keep.Number && held.Number <= e.hold.Number {
				keep = held
			}
		}
		if !keep.Same(e.hold) {
			kept = append(kept, keep)
		}
	}
	return kept
}

func (s *daemon) backupDueLocked() bool {
	saved, current := s.backup.snapshots, tree.History(s.catalog.Snapshots())
	return !s.loop.recovering && s.catalog.Damage() == nil && slices.ContainsFunc(s.evacuationsLocked(), func(e evacuation) bool {
		// One from before a recovery may have numbers that have since been given again.
		return !saved.Has(e.shown) || !saved.Has(e.hold) || !current.Has(saved.Newest())
	})
}

// backupUselessLocked takes every destination's word. A pin that one has lost comes back on its own snapshot, to be rescued.
func (s *daemon) backupUselessLocked() bool {
	rescuing := func(name string) bool {
		_, toRescue := s.unheldLocked(s.ledger.Destinations[name])
		return len(toRescue) > 0
	}
	return len(s.history) > 0 && len(s.doubted) == 0 && !s.loop.recovering && s.accountedForLocked() &&
		len(s.evacuationsLocked()) == 0 && !slices.ContainsFunc(s.destinationsLocked(), rescuing)
}

func (s *daemon) backupLoop(ctx context.Context) {
	shelter, ok := s.driver.(driver.Sheltering)
	if !ok {
		return
	}
	scratch := filepath.Join(s.cfg.Dir, backupScratchDir)
	_ = os.RemoveAll(scratch)                       // A crash may have left it. Save reports a failure.
	saved, _ := backup.Snapshots(shelter.Shelter()) // Likewise.
	s.mu.Update(func() { s.backup.snapshots = saved })
	var due bool
	for removed := false; s.mu.Await(ctx, func() bool { due = s.backupDueLocked(); return due || !removed && s.backupUselessLocked() }); {
		var now tree.History
		var err error
		if due {
			now, err = backup.Save(ctx, s.catalog, scratch, shelter.Shelter())
		} else {
			err = backup.Remove(shelter.Shelter())
		}
		if ctx.Err() != nil {
			return
		}
		removed = !due && err == nil
		s.mu.Update(func() {
			if s.backup.failing = due && err != nil; !s.backup.failing {
				s.backup.snapshots = now
			}
		})
		s.failures.Note("keep a copy of the catalog beside the holds",
			"make room there and in source.dir; till then evacuated pins would end if both sites lost their catalogs", err)
		if err != nil {
			monitor.Sleep(ctx, measureInterval)
		}
	}
}

// restoreBackup fills an empty catalog that no destination could. A hold that the backup knows proves it to be this source's.
func (s *daemon) restoreBackup(ctx context.Context) error {
	shelter, ok := s.driver.(driver.Sheltering)
	if !ok || s.backup.tried || s.catalog.Newest().Number > 0 {
		return nil
	}
	saved, err := backup.Snapshots(shelter.Shelter())
	s.mu.Lock()
	held := s.heldSetLocked()
	s.mu.Unlock()
	if err != nil || !slices.ContainsFunc(saved, func(snapshot tree.Snapshot) bool { return held[snapshot.UUID] }) {
		return err
	}
	slog.Warn("neither site has a catalog; restoring the copy that is beside the holds", "newest", saved.Newest().Number)
	s.mu.Update(func() { s.loop.relisting = true }) // Its newest may be older than pins that are yet to be listed.
	err = s.dropCatalog(func() error { return backup.Restore(ctx, s.catalog, shelter.Shelter()) })
	// Pins end without it, so only damage is a reason to go on. Damage may also show later, and empty the catalog again.
	if s.backup.tried = err == nil || backup.IsDamage(err); err != nil && s.backup.tried {
		slog.Error("the copy of the catalog is damaged; going on without it", "error", err)
		return nil
	}
	return err
}
