package durable

import (
	"os"
	"path/filepath"
)

// Gate is a directory through which a writer replaces and deletes files elsewhere on the same file system. Each change
// is a rename into or out of it. So once somebody has removed it, that writer changes nothing, however long it was paused.
// The zero Gate makes the changes directly.
type Gate string

// Save is the package's Save. It fails with fs.ErrNotExist once the gate has gone.
func (g Gate) Save(path string, format int, state any) error {
	if g == "" {
		return Save(path, format, state)
	}
	if err := Save(g.inside(path), format, state); err != nil {
		return err
	}
	if err := os.Rename(g.inside(path), path); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// Remove deletes a file. It fails with fs.ErrNotExist once the gate has gone.
func (g Gate) Remove(path string) error {
	if g == "" {
		return os.Remove(path)
	}
	if err := os.Rename(path, g.inside(path)); err != nil {
		return err
	}
	return os.Remove(g.inside(path))
}

func (g Gate) inside(path string) string { return filepath.Join(string(g), filepath.Base(path)) }
