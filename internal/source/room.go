package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
	"farsnap/internal/catalog/backup"
	"farsnap/internal/source/driver"
)

// Evacuation needs the catalog's copy just when space is short, so its room is set aside beforehand. That is
// twice the catalog, with the copy itself: a compaction may replace every file, and the last copy stays until the next is whole.

const (
	// The copy and its room take at most this part of the free space, and this part of what is above the floor.
	freeShare, floorShare = 4, 2
	// backupFreeing is how long a file system may take to show the space that was given back.
	backupFreeing = 10 * time.Second
)

const crampedNote = "The file system has too little unallocated space to set room aside for a copy of the catalog, so evacuated pins may end " +
	"if both sites lose their catalogs. Run `btrfs balance`, or set source.catalog_copy."

// backupFloor is zero if the operator has given the shelter a place of its own.
func (s *daemon) backupFloor() int64 {
	if s.cfg.CatalogCopy != "" {
		return 0
	}
	return int64(s.cfg.FreeFloor)
}

// mayGrow returns the bytes by which the copy in dir and its room may grow, without harm to the site.
func (s *daemon) mayGrow(dir string) (int64, error) {
	space, err := driver.SpaceOf(dir)
	if err != nil || s.shelter.Cramped() {
		return 0, err
	}
	has := backup.Footprint(dir)
	return max(min((space.Free+has)/freeShare, (space.Free+has-s.backupFloor())/floorShare)-has, 0), nil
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
		err := s.setAside(ctx)
		if ctx.Err() != nil {
			return
		}
		changed := func() bool { return s.history.Newest().Number != newest || err == nil && s.backup.footprint == 0 }
		problem := err
		// The report has a note instead, since this is how a small file system fills.
		if s.backup.cramped.Store(err != nil && s.shelter.Cramped()); s.backup.cramped.Load() {
			problem = nil
		}
		s.failures.Note("set room aside for a copy of the catalog", backupRemedy, problem)
		if err != nil {
			s.mu.AwaitFor(ctx, backupLooks, changed)
		} else {
			s.mu.Await(ctx, changed)
		}
	}
}

// setAside fails if not even one copy would fit. It leaves a margin, so that most snapshots change nothing.
func (s *daemon) setAside(ctx context.Context) error {
	s.backup.changing.Lock()
	defer s.backup.changing.Unlock()
	size := s.catalog.Size()
	wanted := 2*size + backup.Slack
	s.mu.Lock()
	has := s.backup.footprint
	s.mu.Unlock()
	fits := func() bool { return has >= wanted && has <= 2*wanted }
	if lost, exposed := s.shelter.LostShelter(ctx); lost {
		s.mu.Update(func() { s.backup.snapshots = nil })
	} else if exposed && fits() {
		return nil
	}
	return s.shelter.Shelter(ctx, true, func(dir string) (err error) {
		if has = backup.Footprint(dir); !fits() {
			var growth int64
			if growth, err = s.mayGrow(dir); err == nil {
				err = backup.SetAside(ctx, dir, min(wanted+wanted/8, has+growth))
			}
			has = backup.Footprint(dir)
		}
		s.mu.Update(func() { s.backup.footprint = has })
		if err == nil && has <= size {
			err = fmt.Errorf("it needs %s, and only %s can be spared", config.Size(wanted), config.Size(has))
		}
		return err
	})
}

// giveWay removes the copy and its room if free space is below the floor, since that harms no job, and
// breaking a hold does. It reports whether that may yet show to be enough.
func (s *daemon) giveWay(ctx context.Context) bool {
	s.mu.Lock()
	short, stale := s.backupFloor()-s.space.Last.Free, s.space.Stale
	if short <= 0 {
		s.backup.gaveWay = time.Time{}
	}
	since, copied, spared := s.backup.gaveWay, len(s.backup.snapshots) > 0, s.backup.footprint-backup.Slack
	s.mu.Unlock()
	if stale || short <= 0 || !copied && spared < short || !since.IsZero() || !s.backup.changing.TryLock() {
		return time.Since(since) < backupFreeing
	}
	defer s.backup.changing.Unlock()
	slog.Warn("free space is below source.free_floor; removing the copy of the catalog that is beside the holds, and its room")
	err := s.inShelter(ctx, false, func(dir string) error {
		return cmp.Or(backup.Remove(dir), backup.SetAside(ctx, dir, min(backup.Room(dir), backup.Slack)), durable.SyncDir(dir))
	})
	s.mu.Update(func() {
		s.backup.gaveWay, s.backup.failing, s.backup.snapshots, s.backup.footprint = time.Now(), copied, nil, 0
	})
	if copied {
		s.noteBackup(cmp.Or(driver.UnlessUnsheltered(err), errors.New("free space is below source.free_floor")))
	}
	return true
}

// leaveEarlierShelter frees the space beside the holds, once source.catalog_copy has taken its place.
func (s *daemon) leaveEarlierShelter(ctx context.Context) error {
	if s.cfg.CatalogCopy == "" || !s.backsUpEvacuations() { // The directory driver's is the chosen one.
		return nil
	}
	return driver.UnlessUnsheltered(s.driver.Shelter(ctx, false, removeCopyAndRoom))
}

func removeCopyAndRoom(dir string) error {
	return errors.Join(backup.Remove(dir), os.RemoveAll(filepath.Join(dir, backup.RoomName)))
}
