package source

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/catalogcopy"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/publish"
)

const retryDelay = 30 * time.Second

// What the snapshot loop is doing.
const (
	idle       = "idle"
	waiting    = "waiting"
	taking     = "taking"
	scanning   = "scanning"
	folding    = "folding"
	recovering = "recovering"
)

// loopState belongs to the one goroutine that writes the catalog.
type loopState struct {
	activity  string
	began     time.Time          // of the round under way, or zero
	awaited   func() *pb.Problem // what it waits for, if it may wait long; called under the lock
	requested bool               // by the operator, since the last round began
	folding   uuid.UUID          // taken, and not yet in the catalog
	replaced  uuid.UUID          // the last newest snapshot that a round began without
	outlived  uuid.UUID          // the same, once that round has ended
	looked    bool               // a round has succeeded, and firstFound is the number of the newest snapshot after it
	mustScan  bool               // the catalog differs from the file system, so no diff may build on it
	placed    bool               // a destination has called, and had nothing to recover from
	interrupt context.CancelFunc // ends the round under way

	firstFound uint64

	recovering    bool // a recovery is due, or under way
	recoveryBegan time.Time
	recovered     bool      // a Reholder has been through one
	taken         uint64    // the highest number that the catalog and the ledger may lack, which the next must pass
	seen          uint64    // the highest that a destination's witnesses have shown
	seenUUID      uuid.UUID // the snapshot that had it, if they know
	afresh        uint64    // the number with which this run began an empty catalog, if it did
	young         bool      // the ledger said so at the start, and the catalog is still that one
	relisting     bool      // the round is listing pinned holds again, and none of them is an offer
	unshared      bool      // the newest snapshot is no offer yet: see awaitReader
	shared        uint64    // if so, the last that was

	gap       uint64             // the first of the gaps, as last seen
	restoring bool               // the backup is replacing a catalog, so no destination is answered
	regained  map[uuid.UUID]bool // the trees that it has listed again, or taken from the backup; false if that failed

	suspects []uuid.UUID // see mayBePinnedLocked
	// The operator has allowed the next round, and the one under way, to go back.
	olderRequested, allowOlder bool

	// Rounds are counted, so that a request can wait for one that began after it.
	begun, ended uint64
	owed         uint64               // the last that the operator has asked for
	err          error                // of the last round that ended
	refusal      *driver.RefusalError // why that round adopted nothing, if the site has something new
}

func (s *daemon) snapshotLoop(ctx context.Context) {
	defer s.mu.AwaitFor(context.WithoutCancel(ctx), catalogcopy.Patience, s.backup.IdleLocked)
	defer s.backup.Stop()
	s.restoreFirst(ctx)
	_ = s.rehold(ctx) // The first round reports a failure.
	s.awaitPlace(ctx)
	for ctx.Err() == nil {
		due := time.Now().Add(time.Duration(s.cfg.Interval))
		recovered, err := s.recoverIfBehind(ctx)
		if recovered {
			s.mu.Update(s.fresh.Restart)
			if err != nil {
				monitor.Sleep(ctx, time.Second)
			}
			continue
		}
		if err := s.round(ctx); err != nil {
			due = time.Now().Add(min(time.Duration(s.cfg.Interval), retryDelay))
		}
		s.mu.AwaitFor(ctx, time.Until(due), func() bool {
			newest := s.history.Newest()
			deleted := s.isGoneLocked(newest) && s.loop.replaced != newest.UUID // New jobs would get errors until the next.
			return deleted || s.awaitsReaderLocked() || s.loop.requested || s.fresh.Due() || s.loop.recovering || s.catalog.Damage() != nil
		})
		if s.catalog.Damage() != nil {
			slog.Error("the catalog is corrupt; dropping it, to recover it from the destination", "error", s.catalog.Damage())
			s.failures.Note("drop the corrupt catalog", "stop the source and delete source.dir/catalog", s.dropCatalog(s.catalog.Wipe))
			s.mu.Update(s.fresh.Restart)
			s.awaitPlace(ctx)
		}
	}
}

func (s *daemon) setActivity(activity string) { s.mu.Update(func() { s.loop.activity = activity }) }

// round takes one snapshot and folds it in. A recovery interrupts it.
func (s *daemon) round(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.mu.Update(func() {
		s.loop.begun++
		s.fresh.Begin()
		s.loop.began = time.Now()
		if newest := s.history.Newest(); s.isGoneLocked(newest) {
			s.loop.replaced = newest.UUID
		}
		s.loop.requested, s.loop.interrupt, s.loop.activity = false, cancel, taking
		s.loop.allowOlder, s.loop.olderRequested = s.loop.olderRequested, false
		if s.loop.recovering {
			cancel()
		}
	})
	go s.watchRound(ctx)
	go s.watchDir(ctx)
	last, unshare := s.catalog.Newest().Number, s.shareDisk()
	err := s.takeAndFold(ctx)
	looked := err == nil || errors.Is(err, driver.ErrOlder) || errors.Is(err, errPaused) && s.isCurrent()
	s.noteGiven(s.catalog.Newest().Number)
	s.keepGiven(context.WithoutCancel(ctx), s.catalog.Newest().Number)
	s.backUpRound(ctx)
	s.files.Review(ctx)
	s.failures.Note("look for files that give errors", "run `farsnap verify` at the source", s.publisher.Review())
	s.mu.Update(func() {
		s.history, s.loop.folding, s.loop.activity = s.catalog.Snapshots(), uuid.Nil, idle
		s.loop.allowOlder, s.loop.relisting, s.loop.began = false, false, time.Time{}
		if newest := s.history.Newest().Number; !s.loop.unshared && s.team != nil && last > 0 && newest > last {
			s.loop.unshared, s.loop.shared = true, max(s.history.Before(newest).Number, 1)
		}
		defer s.refreshLocked()
		if ctx.Err() == nil {
			s.loop.ended, s.loop.err, s.loop.outlived = s.loop.begun, err, s.loop.replaced
			s.fresh.End(time.Now(), err == nil && s.loop.refusal == nil, s.history.Newest().Number)
			if !s.loop.looked && looked {
				s.loop.looked, s.loop.firstFound = true, s.history.Newest().Number
			}
			remedy := "mend that; the source keeps trying"
			if errors.Is(err, driver.ErrOlder) {
				remedy = olderRemedy
			} else if errors.Is(err, errPaused) { // Only a request for a snapshot has failed.
				err = nil
			}
			s.failures.Note("take a snapshot", remedy, err)
		}
	})
	s.savePublished()
	unshare()
	s.awaitReader(ctx)
	if err == nil {
		s.failures.Note("reclaim old catalog versions", "make room in source.dir, or mend its disk", s.reclaim(ctx))
	}
	return err
}

func (s *daemon) takeAndFold(ctx context.Context) error {
	if err := s.catalog.Mend(); err != nil {
		return err
	}
	if err := s.relist(ctx); err != nil {
		return err
	}
	if err := s.rehold(ctx); err != nil {
		return err
	}
	s.savePublished()
	began, floor := time.Now(), s.floor()
	taken, err := s.take(ctx)
	s.mu.Update(func() {
		s.loop.refusal, _ = errors.AsType[*driver.RefusalError](err)
		s.fresh.Took(taken, err, floor)
	})
	if errors.Is(err, driver.ErrNothingNew) {
		return nil
	} else if err != nil {
		return err
	}
	if err := s.recallGiven(ctx); err != nil {
		return err
	}
	next := publish.Next{Snapshot: tree.Snapshot{UUID: taken.UUID, Taken: taken.Taken}}
	var accounts, repeats bool
	s.mu.Update(func() {
		accounts, next.Held = s.space.Accounts, s.held
		repeats = len(s.history) > 0 && taken.Repeats == s.history.Newest().UUID && !s.loop.mustScan
		next.Number = max(s.history.Newest().Number, s.ledger.Highest, s.loop.taken) + 1
	})
	if s.team != nil {
		if next.Number, err = s.team.Number(ctx, next.Number, taken.UUID); err != nil {
			return err
		}
	}
	s.mu.Update(func() {
		if len(s.history) == 0 {
			s.loop.afresh = next.Number
		}
	})
	s.noteOwn(next.Snapshot)
	if !accounts { // The hold's cost is then the fall from here, so no pin may come first.
		_ = s.measure(ctx) // The retention loop reports a failure.
	}
	next.Took = time.Since(began)
	if repeats {
		s.setActivity(folding)
		return s.publisher.Repeat(ctx, next)
	}
	return s.add(ctx, next)
}

// add puts a held snapshot in the catalog.
func (s *daemon) add(ctx context.Context, next publish.Next) error {
	s.mending.Lock()
	defer s.mending.Unlock()
	s.mu.Lock()
	base := s.history.Before(next.Number)
	mustScan, ordered := s.loop.mustScan, s.loop.mustScan
	bases := s.files.Holds().Snapshots
	if _, keepsRecords := s.driver.(driver.Reholder); keepsRecords && base.Number > 0 {
		bases = bases.With(base) // Its record of a snapshot outlasts that.
	}
	s.mu.Unlock()

	// The newest held snapshot is the base, unless someone has deleted that, or it has long been out of sight.
	for _, older := range slices.Backward(bases) {
		if mustScan {
			break
		} else if older.Number > base.Number {
			continue
		}
		s.setActivity(folding)
		err := s.files.Holds().Doubts[older.UUID]
		if !errors.Is(err, driver.ErrForgotten) { // The driver would take that one for released.
			err = s.diff(ctx, older, base, next)
		}
		if mustScan = errors.Is(err, driver.ErrNoDiff); err == nil || !mustScan && !driver.IsGone(err) && !s.longUnseen(older.UUID) {
			return err
		}
	}
	if !ordered && !s.awaitScan(ctx) {
		return ctx.Err()
	}
	if base.Number > 0 {
		slog.Warn("every held snapshot is gone, or the last was rolled back or failed verification; scanning in full", "last", base.Number)
	}
	s.setActivity(scanning)
	err := s.publisher.Scan(ctx, next)
	if err == nil && next.Number == s.catalog.Newest().Number {
		s.mu.Update(func() {
			s.setMustScanLocked(false)
			s.noteMendedLocked(next.Number, true)
		})
	}
	return err
}

// take holds a new snapshot, and marks it as the one being folded. One that it refuses has
// no reason to be held, and so is released.
func (s *daemon) take(ctx context.Context) (driver.Snapshot, error) {
	s.holding.Lock()
	defer s.holding.Unlock()
	if s.pause.on() {
		return driver.Snapshot{}, errPaused
	} else if s.team != nil && s.team.Hindrance() != nil { // Nothing could be released.
		return driver.Snapshot{}, errors.New("a reader may have newer ones")
	}
	floor := s.floor()
	taken, err := s.takeFunc()(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.refreshLocked()
	if errors.Is(err, driver.ErrNothingNew) && len(s.held) > 0 {
		// The site's newest may have been adopted by a run that didn't fold it.
		taken = s.held[len(s.held)-1]
		taken.Age.Live = false
		if !s.retentionLocked().Knows(taken.UUID) && taken.Doubt == nil && !taken.Age.Before(floor) {
			err = nil
		}
	} else if err == nil {
		s.held = append(s.held, taken)
		if s.mayBePinnedLocked(taken) {
			s.loop.suspects = append(s.loop.suspects, taken.UUID)
			s.doubtLocked([]driver.Snapshot{taken})
		}
		err = publish.CheckAge(taken, floor)
	}
	if err == nil {
		s.loop.folding = taken.UUID
	}
	return taken, err
}

func (s *daemon) savePublished() {
	s.mu.Lock()
	newest, held := s.history.Newest(), s.held
	s.mu.Unlock()
	s.guard.Save(newest, held)
}

// floor returns the age that no new snapshot may be before.
func (s *daemon) floor() driver.Age {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.loop.allowOlder {
		return driver.Age{}
	}
	return s.guard.Floor(s.history.Newest(), s.held)
}

const olderRemedy = "take a newer snapshot; if jobs should go back to that one, run `farsnap snapshot --allow-older`"
