package storm

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"farsnap/internal/lab/workload"
)

// The source and the catalog nodes save their disks right after the seed, and every
// run starts from a copy. So no run sees another's snapshots, pins, members or reading
// lists, and no program has to open what a later release wrote.

// savedDir names the saved disk after all that determines it.
func (m *machine) savedDir() string {
	key := fmt.Sprint(m.Seeder, " ", m.Plan.Files, m.Plan.Seed, m.Plan.Variant == workload.Similar, " ", m.Prefix, " ", m.Port, m.Source, m.Catalogs)
	return filepath.Join(m.Dir, "saved", fmt.Sprintf("%016x", xxh3.HashString(key)))
}

// savedID returns what tells the seed that made the saved disk from others, or "".
func (m *machine) savedID() string {
	id, _ := os.ReadFile(filepath.Join(m.savedDir(), "id"))
	return string(id)
}

func (m *machine) disk() string { return m.cluster.Data(m.names()[0]) }

// save keeps the disk of a process that has stopped.
func (m *machine) save(id string) error {
	dir := m.savedDir()
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o755)); err != nil {
		return err
	}
	if err := os.Rename(m.disk(), filepath.Join(dir, "disk")); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "id"), []byte(id), 0o644)
}

// restore puts a copy of the saved disk in place, and into the page cache.
func (m *machine) restore() error {
	if err := copyTree(filepath.Join(m.savedDir(), "disk"), m.disk()); err != nil {
		return err
	}
	return filepath.WalkDir(m.disk(), func(path string, e fs.DirEntry, err error) error {
		if err == nil && e.Type().IsRegular() {
			err = copyFile(path, io.Discard)
		}
		return err
	})
}

// copyTree copies directories and regular files. It links Pebble's tables, which are
// nearly all of the bytes and never change.
func copyTree(from, to string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(name string, e fs.DirEntry, err error) error {
		if err != nil {
			return fmt.Errorf("in %s: %w", from, err)
		}
		info, err := e.Info()
		old, fresh := filepath.Join(from, name), filepath.Join(to, name)
		switch {
		case err != nil:
			return err
		case e.IsDir():
			return os.MkdirAll(fresh, info.Mode().Perm())
		case filepath.Ext(name) == ".sst":
			return os.Link(old, fresh)
		case !e.Type().IsRegular():
			return nil
		}
		f, err := os.OpenFile(fresh, os.O_WRONLY|os.O_CREATE|os.O_EXCL, info.Mode().Perm())
		if err != nil {
			return err
		}
		return errors.Join(copyFile(old, f), f.Close())
	})
}

func copyFile(path string, to io.Writer) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = io.Copy(to, f)
	return err
}
