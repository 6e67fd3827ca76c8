package publish

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/google/uuid"

	"farsnap/internal/base/durable"
	"farsnap/internal/model/tree"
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

// Guard remembers that age. Its methods are given the catalog's newest snapshot, and the holds.
type Guard struct {
	dir   string
	saved atomic.Pointer[published]
}

// Load comes first, and changes nothing on disk. A damaged file counts as absent.
func (g *Guard) Load(dir string) error {
	saved := &published{}
	err := durable.Load(filepath.Join(dir, publishedFile), publishedFormat, saved)
	g.dir = dir
	g.saved.Store(saved)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) {
		return nil
	}
	return err
}

// last returns the best that is known of the newest snapshot. Without a catalog, the newest hold may have been published.
func (g *Guard) last(newest tree.Snapshot, held []driver.Snapshot) published {
	if newest.Number == 0 && len(held) > 0 {
		newest.UUID = held[len(held)-1].UUID
	}
	if saved := g.saved.Load(); saved.UUID == newest.UUID {
		return *saved
	}
	if i := slices.IndexFunc(held, driver.Is(newest.UUID)); i >= 0 && !held[i].Age.Time.IsZero() {
		return published{newest.UUID, held[i].Age}
	}
	return published{Age: driver.Age{Time: newest.Taken}}
}

// Floor returns the age that no new snapshot may be before.
func (g *Guard) Floor(newest tree.Snapshot, held []driver.Snapshot) driver.Age {
	return g.last(newest, held).Age
}

// Save leaves a failure for the next call to try again.
func (g *Guard) Save(newest tree.Snapshot, held []driver.Snapshot) {
	next := g.last(newest, held)
	if next.UUID == g.saved.Load().UUID || next.UUID == uuid.Nil {
		return
	}
	if err := durable.Save(filepath.Join(g.dir, publishedFile), publishedFormat, next); err != nil {
		slog.Warn("can't save the age of the newest snapshot, so a restart may pass over the site's next; check source.dir", "error", err)
		return
	}
	g.saved.Store(&next)
}

// CheckAge refuses a snapshot that is before the floor.
func CheckAge(taken driver.Snapshot, floor driver.Age) error {
	if taken.Age.Before(floor) {
		return fmt.Errorf("the site's snapshot of %s: %w", taken.Age.Time.UTC().Format("2006-01-02 15:04:05 MST"), driver.ErrOlder)
	}
	return nil
}
