package btrfs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"farsnap/internal/catalog/backup"
)

// pathTo leads to an open file, even after a rename.
func pathTo(f *os.File) string { return fmt.Sprintf("/proc/self/fd/%d", f.Fd()) }

// Shelter implements driver.Sheltering with the current snapshots directory.
func (d *Driver) Shelter(_ context.Context, _ bool, use func(dir string) error) error {
	dir, err := openIn(d.dir(), ".", unix.O_RDONLY) // The driver closes its own if the directory is deleted.
	if err != nil {
		return err
	}
	defer dir.Close()
	if err := use(pathTo(dir)); err != nil {
		return fmt.Errorf("in %s: %w", d.dir().Name(), err)
	}
	return nil
}

func isOwnFile(e fs.DirEntry) bool {
	return e.Type().IsRegular() && strings.HasPrefix(e.Name(), ".farsnap-")
}

// sheltered returns the source's files, in order of name. Checksums stay with their holds.
func sheltered(dir *os.File) ([]fs.DirEntry, error) {
	entries, err := os.ReadDir(pathTo(dir))
	return slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return !isOwnFile(e) || strings.HasPrefix(e.Name(), sumsPrefix) }), err
}

// moveShelter gives a new snapshots directory the source's files that it lacks. The order of their names puts
// the catalog's files before their list. It only warns, since a source must start on a full disk.
func moveShelter(from, to *os.File) {
	entries, err := sheltered(from)
	for i := 0; err == nil && i < len(entries); i++ {
		err = cloneFile(from, to, entries[i].Name())
	}
	if err != nil {
		slog.Warn("can't bring the source's files from the earlier snapshots directory; it makes them again", "path", from.Name(), "error", err)
	}
}

// cloneFile shares the file's extents, since a rename can't cross subvolumes. The clone is whole when it gets its name.
func cloneFile(from, to *os.File, name string) error {
	in, err := openIn(from, name, unix.O_RDONLY)
	if err != nil {
		return err
	}
	defer in.Close()
	out, err := openIn(to, ".", unix.O_WRONLY|unix.O_TMPFILE)
	if err != nil {
		return err
	}
	defer out.Close()
	_, err = io.Copy(out, in)
	if err = errors.Join(err, out.Sync()); err != nil {
		return err
	}
	if err := unix.Linkat(int(out.Fd()), "", int(to.Fd()), name, unix.AT_EMPTY_PATH); err != nil && !errors.Is(err, unix.EEXIST) {
		return err
	}
	return to.Sync()
}

// emptyShelter is for an earlier directory that has no holds left. A failure costs only space.
func emptyShelter(dir *os.File) {
	_ = os.RemoveAll(filepath.Join(pathTo(dir), backup.RoomName))
	entries, _ := sheltered(dir)
	for _, e := range entries {
		_ = unix.Unlinkat(int(dir.Fd()), e.Name(), 0)
	}
}
