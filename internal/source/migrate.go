package source

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"farsnap/internal/base/durable"
	"farsnap/internal/source/ledger"
)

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
		durable.LoadSince(filepath.Join(s.cfg.Dir, ledger.File), 1, ledger.Format, &book),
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
