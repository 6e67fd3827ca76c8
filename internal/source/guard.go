package source

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/google/uuid"

	"farsnap/internal/base/durable"
	"farsnap/internal/source/driver"
)

// No snapshot is folded, and so none is published, if it is older than the catalog's newest.
// The age of that one is kept here, since its hold may go, and its driver may be replaced.

const (
	publishedFile   = "published.json"
	publishedFormat = 1
)

type published struct {
	UUID uuid.UUID  `json:"uuid"`
	Age  driver.Age `json:"age"`
}

// loadPublished changes nothing. A damaged file counts as absent.
func (s *daemon) loadPublished() error {
	err := durable.Load(filepath.Join(s.cfg.Dir, publishedFile), publishedFormat, &s.published)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) {
		return nil
	}
	return err
}

// publishedLocked returns the best that is known of the catalog's newest snapshot. Without
// a catalog, the newest hold may have been published.
func (s *daemon) publishedLocked() published {
	newest := s.history.Newest()
	if newest.Number == 0 && len(s.held) > 0 {
		newest.UUID = s.held[len(s.held)-1].UUID
	}
	if s.published.UUID == newest.UUID {
		return s.published
	}
	if i := slices.IndexFunc(s.held, is(newest.UUID)); i >= 0 && !s.held[i].Age.Time.IsZero() {
		return published{newest.UUID, s.held[i].Age}
	}
	return published{Age: driver.Age{Time: newest.Taken}}
}

// savePublished leaves a failure for the next round to try again.
func (s *daemon) savePublished() {
	s.mu.Lock()
	next := s.publishedLocked()
	same := next.UUID == s.published.UUID || next.UUID == uuid.Nil
	s.mu.Unlock()
	if same {
		return
	}
	if err := durable.Save(filepath.Join(s.cfg.Dir, publishedFile), publishedFormat, next); err != nil {
		slog.Warn("can't save the age of the newest snapshot, so a restart may pass over the site's next; check source.dir", "error", err)
		return
	}
	s.mu.Update(func() { s.published = next })
}

// floor returns the age that no new snapshot may be before.
func (s *daemon) floor() driver.Age {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.floorLocked()
}

func (s *daemon) floorLocked() driver.Age {
	if s.loop.allowOlder {
		return driver.Age{}
	}
	return s.publishedLocked().Age
}

// checkAge is the guard.
func checkAge(taken driver.Snapshot, floor driver.Age) error {
	if taken.Age.Before(floor) {
		return fmt.Errorf("the site's snapshot of %s: %w", taken.Age.Time.UTC().Format("2006-01-02 15:04:05 MST"), driver.ErrOlder)
	}
	return nil
}

const olderRemedy = "take a newer snapshot; if jobs should go back to that one, run `farsnap snapshot --allow-older`"
