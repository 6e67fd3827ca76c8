package synthetic

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"
	"github.com/google/uuid"
)

const (
	stateFile = "synthetic.json"
	// stateVersion must rise whenever the model would give a held snapshot another tree.
	stateVersion = 1
)

// state is all that a driver remembers.
type state struct {
	Version int    `json:"version"`
	Files   int64  `json:"files"`
	Seed    uint64 `json:"seed"`
	Taken   int    `json:"taken"` // snapshots so far
	Clock   Clock  `json:"clock"` // of the latest
	Held    []held `json:"held"`  // oldest first
}

type held struct {
	UUID  uuid.UUID `json:"uuid"`
	Taken time.Time `json:"taken"`
}

func (d *Driver) load(dir string) error {
	spec := d.model.spec
	d.path = filepath.Join(dir, stateFile)
	data, err := os.ReadFile(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		d.state = state{Version: stateVersion, Files: spec.Files, Seed: spec.Seed}
		return os.MkdirAll(dir, 0o700)
	} else if err != nil {
		return err
	}
	s := &d.state
	if json.Unmarshal(data, s) != nil || s.Version != stateVersion || s.Clock < 0 {
		return fmt.Errorf("%s is damaged or not of format version %d; use the farsnap that wrote it, or a new directory", d.path, stateVersion)
	}
	if s.Files != spec.Files || s.Seed != spec.Seed {
		return fmt.Errorf("%s is for %d files and seed %d; put those back in the config, or use a new directory", d.path, s.Files, s.Seed)
	}
	return nil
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
	data, err := json.Marshal(s)
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(d.path, data, 0o600); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(d.path))
	if err != nil {
		return err
	}
	if err := errors.Join(dir.Sync(), dir.Close()); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.state = s
	return nil
}
