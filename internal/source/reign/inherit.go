package reign

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"farsnap/internal/base/durable"
)

// inherit gives dir the subdirectories of the newest whole folder. A second call writes only what has changed.
func (p Place) inherit(numbers []uint64, dir string) error {
	for _, number := range numbers {
		entries, err := os.ReadDir(p.folder(number))
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // A machine that has lost a race removes its folder.
			return err
		} else if !slices.ContainsFunc(entries, named(wholeFile)) {
			continue
		}
		for _, e := range entries {
			if e.IsDir() && e.Name() != gateDir {
				err = errors.Join(err, p.withRoom(func() error { return copyFiles(filepath.Join(p.folder(number), e.Name()), dir) }))
			}
		}
		return err
	}
	return nil
}

func named(name string) func(fs.DirEntry) bool {
	return func(e fs.DirEntry) bool { return e.Name() == name }
}

// copyFiles gives parent a directory with the name and the files of another. Those are few and small, and are replaced whole.
func copyFiles(from, parent string) error {
	to := filepath.Join(parent, filepath.Base(from))
	if err := os.Mkdir(to, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	entries, err := os.ReadDir(from)
	had, failed := os.ReadDir(to)
	if err := errors.Join(err, failed); err != nil {
		return err
	}
	for _, e := range append(had, entries...) {
		path := filepath.Join(to, e.Name())
		text, err := os.ReadFile(filepath.Join(from, e.Name()))
		if errors.Is(err, fs.ErrNotExist) {
			err = os.RemoveAll(path)
		} else if old, missing := os.ReadFile(path); err == nil && (missing != nil || !bytes.Equal(old, text)) {
			err = durable.WriteFile(path, text, 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
