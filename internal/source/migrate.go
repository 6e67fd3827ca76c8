package source

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"farsnap/internal/base/durable"
	"farsnap/internal/source/ledger"
)

// stage is a point in the source's start.
type stage int

const (
	beforeShelter stage = iota // source.dir has been read, and the shelter hasn't
	onceSheltered              // a pass has succeeded, which may be long after the start if the shelter's disk hangs
	beforeServing              // no call has been answered, and no snapshot taken
)

// migrations take in what earlier releases stored. Each runs once at each start, and so must be harmless to repeat.
var migrations = []struct {
	at  stage
	run func(context.Context, *daemon) error
}{
	{beforeShelter, func(_ context.Context, s *daemon) error { return s.recallUnsheltered() }},
	{onceSheltered, func(_ context.Context, s *daemon) error { s.dropRollBesideConfig(); return nil }},
	{beforeServing, func(ctx context.Context, s *daemon) error { s.findUnserved(ctx); return nil }},
}

func (s *daemon) migrate(ctx context.Context, at stage) error {
	for _, m := range migrations {
		if m.at != at {
			continue
		}
		if err := m.run(ctx, s); err != nil {
			return err
		}
	}
	return nil
}

// oldNamesFile has the names of pins that an earlier release kept. Nothing reads it.
const oldNamesFile = ".farsnap-names.json"

// Release c593eaaa let a source run without a shelter. It then kept its retirements beside its config, and after
// a restore its ledger had a number to stay above. Both move to the shelter.
const rollBesideConfig = ".destinations.json"

// recallUnsheltered comes before the shelter's first pass.
func (s *daemon) recallUnsheltered() error {
	var roll []string
	var book struct {
		MaybeGiven uint64 `json:"maybe_given"`
	}
	for _, err := range []error{
		durable.Load(s.configPath+rollBesideConfig, rollFormat, &roll),
		durable.Load(filepath.Join(s.cfg.Dir, ledger.File), ledger.Format, &book),
	} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, durable.ErrDamaged) {
			return err
		}
	}
	s.mu.Update(func() {
		s.givenBefore, s.loop.taken = max(s.givenBefore, book.MaybeGiven), max(s.loop.taken, book.MaybeGiven)
		s.takeRollLocked(roll, func(ledger.Entry) bool { return true })
	})
	return nil
}

// dropRollBesideConfig follows a pass that has succeeded. A file that stays does no harm, since later decisions count.
func (s *daemon) dropRollBesideConfig() { _ = os.Remove(s.configPath + rollBesideConfig) }
