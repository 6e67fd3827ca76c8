package lease

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
)

// unnamedDir has an empty file for each unnamed pin, from before the pin is asked for
// until its end is confirmed. Nobody else could end such a pin, so the files let the
// next manager do so. They aren't synced: a pin that a power cut loses track of lapses.
// It is empty for a manager without a directory.
type unnamedDir string

func openUnnamedDir(parent string) (dir unnamedDir, ids []string, err error) {
	if parent == "" {
		return "", nil, nil
	}
	path := filepath.Join(parent, "unnamed")
	if err := os.MkdirAll(path, 0o700); err != nil {
		return "", nil, err
	}
	files, err := os.ReadDir(path)
	for _, file := range files {
		ids = append(ids, file.Name())
	}
	return unnamedDir(path), ids, err
}

func (d unnamedDir) add(id string) {
	if d == "" {
		return
	}
	if err := os.WriteFile(filepath.Join(string(d), id), nil, 0o600); err != nil {
		slog.Warn("can't record a pin; if this agent restarts, it may stay until it lapses", "pin", id, "error", err)
	}
}

func (d unnamedDir) remove(id string) {
	if d == "" {
		return
	}
	if err := os.Remove(filepath.Join(string(d), id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("can't remove the record of a pin", "pin", id, "error", err)
	}
}

// EndOrphans ends, in the background, the unnamed pins that an earlier manager of the
// directory left behind. Call it once, after resuming those that are still in use.
func (m *Manager) EndOrphans() {
	m.mu.Lock()
	defer m.mu.Unlock()
	resumed := map[string]bool{}
	for l := range m.leases {
		resumed[l.pin.Id] = true
	}
	go func() {
		for _, id := range m.inherited {
			if !resumed[id] {
				m.unpin(id, OwnerOf(0))
			}
		}
	}()
}
