package source

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"farsnap/internal/base/durable"
	"farsnap/internal/source/driver"
)

// A driver that is no driver.Witness loses its roll with the source's directory, and a destination that
// was retired while it was away can't bring that back. So a roll that has a retirement is copied to the shelter.
const keptRollFile = ".farsnap-destinations.json"

// keptRollState is what the shelter has, as far as this run knows.
type keptRollState struct {
	looked bool     // for the copy, at least once
	tried  []string // the roll at the last attempt to bring it up to date
}

func (s *daemon) keepsRoll() bool {
	_, sheltering := s.driver.(driver.Sheltering)
	_, safe := s.driver.(driver.Witness)
	return sheltering && !safe
}

// recallRoll comes before the first call. The shelter's disk may hang, so nothing waits for it for long.
// Such a driver's highest number is that of the backup, which is brought up to date before each offer.
func (s *daemon) recallRoll(ctx context.Context) {
	if !s.keepsRoll() {
		return
	}
	var read bool
	go s.keepRoll(ctx)
	go func() {
		saved, _ := s.backedUp(ctx) // The first round reports a failure.
		s.mu.Update(func() {
			if read = true; len(saved) > 0 && ctx.Err() == nil {
				s.givenBefore = saved.Newest().Number
				s.loop.taken = max(s.loop.taken, s.givenBefore)
				s.dropGuessLocked()
			}
		})
	}()
	s.mu.AwaitFor(ctx, backupPatience, func() bool { return read && s.keptRoll.looked })
}

// awaitKeptRoll follows a decision of the operator's.
func (s *daemon) awaitKeptRoll(ctx context.Context) {
	s.mu.AwaitFor(ctx, backupPatience, func() bool { return !s.keepsRoll() || slices.Equal(s.keptRoll.tried, s.decidedRollLocked()) })
}

// decidedRollLocked returns the roll if it has a decision.
func (s *daemon) decidedRollLocked() []string {
	if slices.ContainsFunc(s.roll, func(text string) bool { return parseEntry(text).decided > 0 }) {
		return s.roll
	}
	return nil
}

// keepRoll writes no copy before it has read the last. The shelter may be unmounted, or yet to be made.
func (s *daemon) keepRoll(ctx context.Context) {
	var kept, first []string
	s.mu.Update(func() { first = s.decidedRollLocked() })
	for read := false; ctx.Err() == nil; {
		var roll []string
		s.mu.Update(func() { roll = s.decidedRollLocked() })
		create := !slices.Equal(roll, first) // A new decision may come before the first backup.
		err := s.driver.(driver.Sheltering).Shelter(ctx, create, func(dir string) error {
			path := filepath.Join(dir, keptRollFile)
			if !read {
				if err := durable.Load(path, rollFormat, &kept); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, durable.ErrDamaged) {
					return err
				}
				read = true
				s.mu.Update(func() {
					if ctx.Err() == nil { // Otherwise source.dir may be another run's by now.
						s.takeRollLocked(kept, func(rollEntry) bool { return true })
					}
					roll, s.keptRoll.looked = s.decidedRollLocked(), true
				})
			}
			if len(roll) == 0 || slices.Equal(roll, kept) || ctx.Err() != nil {
				return nil
			}
			return durable.Save(path, rollFormat, roll)
		})
		s.failures.Note("keep the list of destinations beside the snapshots",
			"mend that disk, or make room; till then a retirement may be forgotten if source.dir is lost", unlessUnsheltered(err))
		s.mu.Update(func() { s.keptRoll = keptRollState{looked: true, tried: roll} })
		changed := func() bool { return !slices.Equal(roll, s.decidedRollLocked()) }
		if err != nil {
			s.mu.AwaitFor(ctx, measureInterval, changed)
		} else {
			kept = roll
			s.mu.Await(ctx, changed)
		}
	}
}
