package source

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"

	"github.com/google/uuid"

	"farsnap/internal/base/durable"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// A driver lists only the holds of its own home. After a start with another driver, or on another
// file system, the earlier holds are therefore out of sight, and not gone.

const (
	homesFile   = "homes.json"
	homesFormat = 1
)

var errElsewhere = errors.New("the source has since moved to another file system or driver")

type homes struct {
	Current string               `json:"current"`
	Others  map[uuid.UUID]string `json:"others,omitempty"` // of the needed holds that aren't in that one
}

func loadHomes(dir string) (h homes, err error) {
	err = durable.Load(filepath.Join(dir, homesFile), homesFormat, &h)
	return h, err
}

func (h homes) save(dir string) error {
	return durable.Save(filepath.Join(dir, homesFile), homesFormat, h)
}

// findElsewhere comes before the first look at the holds, which ends the doubt about those that it finds.
func (s *daemon) findElsewhere(ctx context.Context) error {
	now := homes{s.driver.Home(), map[uuid.UUID]string{}}
	if now.Current == "" {
		return nil
	}
	last, err := loadHomes(s.cfg.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, durable.ErrDamaged) {
		return err
	}
	if last.Current == "" {
		if last.Current, err = s.unrecordedHome(ctx); err != nil {
			return err
		}
	}
	s.mu.Update(func() {
		for _, needed := range s.retentionLocked().Needed() {
			home, listed := last.Others[needed.UUID]
			if !listed {
				home = last.Current
			}
			if home != "" && home != now.Current && !s.retentionLocked().IsBroken(needed.UUID) {
				now.Others[needed.UUID] = home
				doubt := fmt.Errorf("it was held by %s, and %w", home, errElsewhere)
				s.held = withHold(slices.DeleteFunc(s.held, driver.Is(needed.UUID)), driver.Snapshot{UUID: needed.UUID, Taken: needed.Taken, Doubt: doubt})
			}
		}
	})
	if now.Current == last.Current && maps.Equal(now.Others, last.Others) {
		return nil
	}
	if err := now.save(s.cfg.Dir); err != nil { // A source must start on a full disk.
		slog.Warn("can't record which file system has the holds, so a start on another would take them for deleted; check source.dir", "error", err)
	}
	return nil
}

// unrecordedHome returns that of a run which left no record. Only a needed hold that is here shows it to be this one.
func (s *daemon) unrecordedHome(ctx context.Context) (string, error) {
	if _, doubtsByItself := s.driver.(driver.Reholder); doubtsByItself {
		return "", nil
	}
	held, err := s.driver.Held(ctx)
	here := driver.SetOf(held)
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.ContainsFunc(s.retentionLocked().Needed(), func(needed tree.Snapshot) bool { return here[needed.UUID] }) {
		return "", err
	}
	return "an earlier run", err
}
