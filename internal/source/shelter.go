package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
	"farsnap/internal/catalog/backup"
	"farsnap/internal/source/catalogcopy"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/ledger"
	"farsnap/internal/source/publish"
	"farsnap/internal/source/retain"
)

// The shelter is the source's second place for its state, which outlasts its directory. It is in
// source.catalog_copy, or else beside the holds, and a source that has none doesn't run.
//
// This file keeps the roll, the highest number and the pause there. Package catalogcopy keeps the catalog's copy.
// The shelter's disk may be full, unmounted or hung. That stops nothing else, and shows in the status.

const keptRollFile = ".farsnap-destinations.json"

// NoShelterRemedy goes with driver.ErrNoShelter.
const NoShelterRemedy = "set source.catalog_copy to an existing directory that the source can write, outside the tree and not on source.dir's disk"

type shelterState struct {
	made    bool  // this run has been in it, and has read what it has
	refusal error // there turned out to be none
	// A pass brings the shelter up to date. They are counted, so that a caller can wait for one that began after it.
	asked, done uint64
	began       time.Time // of the pass under way, or zero
	number      uint64    // the highest that this run has given
	tasks       int       // see goSheltered
}

func refuse(why error) error { return fmt.Errorf("%w; %s", why, NoShelterRemedy) }

// CheckCatalogCopy refuses a source.catalog_copy that would be lost with source.dir, or be in each snapshot.
func CheckCatalogCopy(cfg *config.Source) error {
	switch {
	case isPartOf(cfg.CatalogCopy, cfg.Dir):
		return fmt.Errorf("%w: %s is in source.dir, and would be lost with it", driver.ErrNoShelter, cfg.CatalogCopy)
	case isPartOf(cfg.CatalogCopy, TreePath(cfg)):
		return fmt.Errorf("%w: %s is in the tree, so that state would be in every snapshot", driver.ErrNoShelter, cfg.CatalogCopy)
	}
	return nil
}

// isPartOf reports whether dir is top or is below it, by any name, with no other file system or subvolume between them.
func isPartOf(dir, top string) bool {
	var want, at, below unix.Stat_t
	if unix.Stat(top, &want) != nil {
		return false
	}
	for ; unix.Stat(dir, &at) == nil && at.Dev == want.Dev && at.Ino != below.Ino; dir, below = dir+"/..", at {
		if at.Ino == want.Ino {
			return true
		}
	}
	return false
}

// chooseShelter comes before any other use of the driver.
func chooseShelter(cfg *config.Config, d driver.Driver) (driver.Sheltering, error) {
	if cfg.Source.CatalogCopy != "" {
		deployment, err := driver.DeploymentOf(cfg.TLS)
		return driver.ChosenFolder(cfg.Source, deployment), err
	}
	return d, nil
}

// keepsRoll is false where the driver has the roll and the highest number in the same place already.
func (s *daemon) keepsRoll() bool {
	_, witness := s.driver.(driver.Witness)
	return !witness || s.cfg.CatalogCopy != ""
}

// goSheltered starts a task that may hang on the shelter's disk, so that awaitSheltered waits only so long for it.
func (s *daemon) goSheltered(task func()) {
	s.mu.Update(func() { s.sheltered.tasks++ })
	go func() {
		defer s.mu.Update(func() { s.sheltered.tasks-- })
		task()
	}()
}

func (s *daemon) awaitSheltered() {
	s.mu.AwaitFor(context.Background(), callTimeout, func() bool { return s.sheltered.tasks == 0 })
}

// openShelter comes before the first call and the first snapshot. If it can't yet tell whether there
// is a shelter, and there turns out to be none, stop is called with the refusal.
func (s *daemon) openShelter(ctx context.Context, stop context.CancelCauseFunc) error {
	pass, since := s.askForPass() // Before the first pass begins, which then serves.
	s.goSheltered(func() { stop(s.keepShelter(ctx)) })
	return s.awaitPass(ctx, pass, since)
}

// syncShelter returns once the shelter has the roll and the highest number, or has failed to take them.
// Its error is the refusal.
func (s *daemon) syncShelter(ctx context.Context) (refusal error) {
	pass, since := s.askForPass()
	return s.awaitPass(ctx, pass, since)
}

func (s *daemon) askForPass() (pass uint64, since time.Time) {
	st := &s.sheltered
	s.mu.Update(func() {
		st.asked++
		pass, since = st.asked, cmp.Or(st.began, time.Now())
	})
	return pass, since
}

func (s *daemon) awaitPass(ctx context.Context, pass uint64, since time.Time) (refusal error) {
	st := &s.sheltered
	s.mu.AwaitFor(ctx, time.Until(since.Add(catalogcopy.Patience)), func() bool { return st.done >= pass || st.tasks == 0 })
	s.mu.Lock()
	defer s.mu.Unlock()
	return st.refusal
}

// recallGiven comes before a snapshot gets its number. The shelter may have been out of sight until now.
func (s *daemon) recallGiven(ctx context.Context) error {
	s.mu.Lock()
	made := s.sheltered.made
	s.mu.Unlock()
	if made {
		return nil
	}
	return s.syncShelter(ctx)
}

// keepGiven ends each round, and so comes before its number is offered. It also mends a shelter that was deleted.
func (s *daemon) keepGiven(ctx context.Context, number uint64) {
	s.mu.Update(func() { s.sheltered.number = max(number, s.sheltered.number) })
	if s.keepsRoll() {
		_ = s.syncShelter(ctx) // A refusal ends the daemon.
	}
}

// keepShelter makes passes until ctx ends, or it must refuse.
func (s *daemon) keepShelter(ctx context.Context) (refusal error) {
	st := &s.sheltered
	for ctx.Err() == nil {
		var pass uint64
		var roll []string
		s.mu.Update(func() { pass, roll, st.began = st.asked, s.roll, time.Now() })
		var err error
		if !st.made { // Only this goroutine changes it.
			err = CheckCatalogCopy(s.cfg)
		}
		if err == nil {
			err = s.backup.In(ctx, true, func(dir string) error { return s.shelterPass(ctx, dir) })
		}
		s.mu.Update(func() {
			if st.done, st.began = pass, (time.Time{}); !st.made && errors.Is(err, driver.ErrNoShelter) {
				refusal = refuse(err)
				st.refusal = refusal
			} else if ctx.Err() == nil {
				s.failures.Note("keep the source's state in its second place", "mend the disk of source.catalog_copy, or of the snapshots, or make room there; "+
					"till then a pause, retirements and the highest snapshot number are forgotten if source.dir is lost", err)
			}
		})
		due := func() bool { return st.asked > pass || s.keepsRoll() && !slices.Equal(roll, s.roll) }
		switch {
		case refusal != nil:
			return refusal
		case err != nil:
			s.mu.AwaitFor(ctx, retain.MeasureInterval, due)
		default:
			s.mu.Await(ctx, due)
		}
	}
	return nil
}

// shelterPass takes in what the shelter has before it replaces that, since another disk may have been mounted there.
func (s *daemon) shelterPass(ctx context.Context, dir string) error {
	var kept, roll []string
	err := durable.Load(filepath.Join(dir, keptRollFile), rollFormat, &kept)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, durable.ErrDamaged) {
		return err
	}
	given, err := loadGiven(dir)
	if err != nil {
		return err
	}
	var number uint64
	s.mu.Update(func() {
		if err = ctx.Err(); err != nil { // source.dir may be another run's by now.
			return
		}
		s.takeRollLocked(kept, func(ledger.Entry) bool { return true })
		if given > s.sheltered.number {
			s.givenBefore, s.loop.taken = max(s.givenBefore, given), max(s.loop.taken, given)
		}
		s.sheltered.made, roll, number = true, s.roll, max(s.sheltered.number, s.givenBefore)
	})
	if err != nil {
		return err
	}
	pauseErr := s.pause.shelter(dir, s.cfg.Dir)
	if !s.keepsRoll() {
		if backup.Footprint(dir) == 0 { // It may have been destroyed, and made again by this pass.
			s.mu.Update(s.backup.ForgetLocked)
		}
		return cmp.Or(os.MkdirAll(filepath.Join(dir, backup.RoomName), 0o700), pauseErr) // ZFS keeps no empty shelter.
	}
	err = backup.WithRoom(dir, func() error { return ledger.RaiseGiven(dir, number) })
	if len(roll) > 0 && !slices.Equal(roll, kept) {
		err = cmp.Or(err, backup.WithRoom(dir, func() error { return durable.Save(filepath.Join(dir, keptRollFile), rollFormat, roll) }))
	}
	if err == nil {
		s.dropRollBesideConfig()
	}
	return cmp.Or(err, pauseErr)
}

// oldNamesFile has the names of pins that an earlier release kept. Nothing reads it.
const oldNamesFile = ".farsnap-names.json"

// EmptyShelter removes what a source that has ended for good kept beside its holds.
func EmptyShelter(dir string) error {
	return errors.Join(catalogcopy.Remove(dir), publish.RemoveWays(dir), os.RemoveAll(filepath.Join(dir, oldNamesFile)), os.RemoveAll(filepath.Join(dir, keptPauseFile)))
}

// loadGiven goes by the catalog's copy until there is such a file.
func loadGiven(dir string) (uint64, error) {
	name, given, err := ledger.FindGiven(dir)
	if name != "" || err != nil {
		return given, err
	}
	saved, err := backup.Snapshots(dir)
	return saved.Newest().Number, err
}
