package synthetic

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/base/durable"
	"farsnap/internal/source/driver"
)

const (
	stateFile = "synthetic.json"
	// stateFormat must rise whenever the model would give a held snapshot another tree.
	stateFormat = 1
)

// state is all that a driver remembers.
type state struct {
	Files int64  `json:"files"`
	Seed  uint64 `json:"seed"`
	Taken int    `json:"taken"` // snapshots so far
	Clock Clock  `json:"clock"` // of the latest
	Held  []held `json:"held"`  // oldest first

	Appends bool `json:"appends,omitempty"`
	Similar bool `json:"similar,omitempty"`
	// WideText is decided once, since a file's bytes must not change unless the file does.
	WideText bool `json:"wide_text,omitempty"`
}

type held struct {
	UUID  uuid.UUID `json:"uuid"`
	Taken time.Time `json:"taken"`
}

func (d *Driver) load(dir string) error {
	spec := d.model.spec
	d.path = filepath.Join(dir, stateFile)
	s := &d.state
	if err := durable.Load(d.path, stateFormat, s); errors.Is(err, fs.ErrNotExist) {
		*s = state{Files: spec.Files, Seed: spec.Seed, Appends: spec.Appends, Similar: spec.Similar, WideText: d.model.At(0).wide}
		return os.MkdirAll(dir, 0o700)
	} else if err != nil {
		return err
	}
	return s.check(d.path, spec)
}

func (s *state) check(name string, spec Spec) error {
	if s.Files != spec.Files || s.Seed != spec.Seed {
		return fmt.Errorf("%s is for %d files and seed %d; put those back in the config, or use a new directory", name, s.Files, s.Seed)
	} else if s.Appends != spec.Appends || s.Similar != spec.Similar {
		return fmt.Errorf("%s is for appends = %v and similar = %v; put those back in the config, or use a new directory", name, s.Appends, s.Similar)
	}
	return nil
}

// Shelter implements driver.Sheltering beside the state file, which stands for a file system's holds.
func (d *Driver) Shelter(ctx context.Context, create bool, use func(dir string) error) error {
	return driver.FolderIn(filepath.Dir(d.path), "", "").Shelter(ctx, create, use)
}

func (d *Driver) current() state {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.state
}

// update changes a copy of the state, and makes it current once it is durable.
func (d *Driver) update(change func(*state)) error {
	d.saving.Lock()
	defer d.saving.Unlock()
	s := d.current()
	s.Held = slices.Clone(s.Held)
	change(&s)
	if err := d.saveShared(s); err != nil {
		return err
	}
	if err := durable.Save(d.path, stateFormat, s); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.state = s
	return nil
}
