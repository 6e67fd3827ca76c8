package source

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"farsnap/internal/base/durable"
	"farsnap/internal/source/driver"
)

// A driver that is no driver.Witness loses its roll with the source's directory, and a destination that
// was retired while it was away can't bring that back. So a roll that has a retirement is copied to the shelter,
// or for want of one beside the config, which is all else that a source has.
const (
	keptRollFile   = ".farsnap-destinations.json"
	keptRollSuffix = ".destinations.json"
)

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

// rollCopy is what one place has.
type rollCopy struct {
	read bool
	roll []string
}

// readCopy takes in a copy, the first time that it can be read.
func (s *daemon) readCopy(ctx context.Context, c *rollCopy, path string) error {
	if c.read {
		return nil
	}
	if err := durable.Load(path, rollFormat, &c.roll); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, durable.ErrDamaged) {
		return err
	}
	c.read = true
	s.mu.Update(func() {
		if ctx.Err() == nil { // Otherwise source.dir may be another run's by now.
			s.takeRollLocked(c.roll, func(rollEntry) bool { return true })
		}
	})
	return nil
}

// write replaces no copy that is yet to be read.
func (c *rollCopy) write(ctx context.Context, path string, roll []string) error {
	if !c.read || len(roll) == 0 || slices.Equal(roll, c.roll) || ctx.Err() != nil {
		return nil
	}
	err := durable.Save(path, rollFormat, roll)
	if err == nil {
		c.roll = roll
	}
	return err
}

// keepRoll keeps the copies up to date. The shelter may be unmounted, or yet to be made.
func (s *daemon) keepRoll(ctx context.Context) {
	var sheltered, spare rollCopy
	var first, roll []string
	sparePath := s.configPath + keptRollSuffix
	s.mu.Update(func() { first = s.decidedRollLocked() })
	for ctx.Err() == nil {
		s.mu.Update(func() { roll = s.decidedRollLocked() })
		create := !slices.Equal(roll, first) // A new decision may come before the first backup.
		spareErr := s.readCopy(ctx, &spare, sparePath)
		s.mu.Update(func() { roll = s.decidedRollLocked() })
		err := s.driver.(driver.Sheltering).Shelter(ctx, create, func(dir string) error {
			path := filepath.Join(dir, keptRollFile)
			if err := s.readCopy(ctx, &sheltered, path); err != nil {
				return err
			}
			s.mu.Update(func() { roll, s.keptRoll.looked = s.decidedRollLocked(), true })
			return sheltered.write(ctx, path, roll)
		})
		if errors.Is(err, driver.ErrNoShelter) || len(spare.roll) > 0 {
			spareErr = cmp.Or(spareErr, spare.write(ctx, sparePath, roll))
		}
		const risk = "; till then a retirement may be forgotten if source.dir is lost"
		s.failures.Note("keep the list of destinations beside the snapshots", "mend that disk, or make room"+risk, unlessUnsheltered(err))
		s.failures.Note("keep the list of destinations beside the config", "let it write there, or set source.directory.catalog_copy"+risk, spareErr)
		s.mu.Update(func() { s.keptRoll = keptRollState{looked: true, tried: roll} })
		changed := func() bool { return !slices.Equal(roll, s.decidedRollLocked()) }
		if err != nil || spareErr != nil {
			s.mu.AwaitFor(ctx, measureInterval, changed)
		} else {
			s.mu.Await(ctx, changed)
		}
	}
}
