package reign

import (
	"os"
	"path/filepath"
	"strings"

	"farsnap/internal/catalog/backup"
	"farsnap/internal/source/driver"
)

const placeSuffix = "-machines"

// Place is the directory that has the reigns' folders. It is named after the source's shelter as that was at its founding.
// A shelter's name changes with the CA and the pattern, and a place must not, since two places would have two takers.
type Place string

// PlaceBeside returns the place that a source with that shelter founds.
func PlaceBeside(shelter driver.Folder) Place { return Place(shelter + placeSuffix) }

// Locate returns the place of a source that has that shelter. known is the name of the one that this machine has been using, if any.
func Locate(shelter driver.Folder, known string) Place {
	parent := filepath.Dir(string(shelter))
	if known != "" && exists(parent, known) {
		return Place(filepath.Join(parent, known))
	}
	entries, _ := os.ReadDir(parent) // Look reports a failure.
	for _, e := range entries {
		if other := filepath.Join(parent, e.Name()); strings.HasSuffix(other, placeSuffix) && exists(other, alias(shelter)) && driver.Folder(other).Check() == nil {
			return Place(other)
		}
	}
	return PlaceBeside(shelter)
}

// Name is what Locate takes.
func (p Place) Name() string { return filepath.Base(string(p)) }

// Serve lets a new machine with that shelter Locate this place.
func (p Place) Serve(shelter driver.Folder) error {
	if p == PlaceBeside(shelter) || exists(string(p), alias(shelter)) {
		return nil
	}
	return p.withRoom(func() error { return touch(string(p), alias(shelter)) })
}

const aliasPrefix = "serves"

func alias(shelter driver.Folder) string { return aliasPrefix + filepath.Base(string(shelter)) }

// withRoom lets write use the room that is set aside for the catalog's copy. Without a taker, nothing would free a full disk.
func (p Place) withRoom(write func() error) error {
	shelters := []string{strings.TrimSuffix(p.Name(), placeSuffix)}
	entries, _ := os.ReadDir(string(p)) // The write reports a failure.
	for _, e := range entries {
		if shelter, ok := strings.CutPrefix(e.Name(), aliasPrefix); ok {
			shelters = append(shelters, shelter)
		}
	}
	for _, shelter := range shelters {
		inner := write
		write = func() error { return backup.WithRoom(filepath.Join(filepath.Dir(string(p)), shelter), inner) }
	}
	return write()
}

// exists is true in doubt.
func exists(dir, name string) bool {
	_, err := os.Lstat(filepath.Join(dir, name))
	return !os.IsNotExist(err)
}
