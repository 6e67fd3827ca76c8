package source

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"farsnap/internal/base/durable"
)

// A flag is an empty file in the source's directory.

func (s *daemon) hasFlag(name string) bool {
	_, err := os.Lstat(filepath.Join(s.cfg.Dir, name))
	return err == nil
}

func (s *daemon) setFlag(name string, set bool) error {
	path := filepath.Join(s.cfg.Dir, name)
	if set {
		return durable.WriteFile(path, nil, 0o600)
	} else if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.SyncDir(s.cfg.Dir)
}
