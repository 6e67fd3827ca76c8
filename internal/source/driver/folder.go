package driver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
)

// ErrNoShelter is an answer of Sheltering.Shelter.
var ErrNoShelter = errors.New("the source has no second place for its state")

// Sheltering is a place for files that outlast the source's directory, as the holds do.
type Sheltering interface {
	// Shelter calls use with a directory that only the source can read, and that is in no snapshot.
	// The path is good until use returns. The names of the source's files there begin with ".farsnap-".
	// It answers ErrNoShelter if there is none, and create is false or the driver has no place for one.
	// Any other error may pass.
	Shelter(ctx context.Context, create bool, use func(dir string) error) error
	// Cramped reports whether new files there could make the site's writes fail, though its file system isn't full.
	Cramped() bool
	// LostShelter reports whether the site's tools have destroyed it. It looks without using it, which
	// could hinder those tools. It is false in doubt, and exposed is false if their ordinary work can't do that.
	LostShelter(ctx context.Context) (lost, exposed bool)
}

const folderPrefix = ".farsnap-copy-"

// Folder is a Sheltering that is a hidden directory, at this path.
type Folder string

// FolderIn names the one in dir that a deployment shares with no other. Only the directory driver has a pattern.
func FolderIn(dir, deployment, pattern string) Folder {
	key := xxh3.Hash(fmt.Appendln(nil, deployment, filepath.Clean(pattern)))
	return Folder(filepath.Join(dir, fmt.Sprintf("%s%016x", folderPrefix, key)))
}

// ChosenFolder returns the one in source.catalog_copy, or "" if that isn't set.
func ChosenFolder(cfg *config.Source, deployment string) Folder {
	switch {
	case cfg.CatalogCopy == "":
		return ""
	case cfg.Directory != nil:
		return FolderIn(cfg.CatalogCopy, deployment, cfg.Directory.Follow)
	}
	return FolderIn(cfg.CatalogCopy, deployment, "")
}

// IsFolder reports whether path has a Folder's name.
func IsFolder(path string) bool { return strings.HasPrefix(filepath.Base(path), folderPrefix) }

// Shelter implements Sheltering.
func (f Folder) Shelter(_ context.Context, create bool, use func(dir string) error) error {
	dir, err := f.open()
	if create && errors.Is(err, fs.ErrNotExist) {
		if err = f.make(); err == nil {
			dir, err = f.open()
		}
	}
	if err != nil {
		return err
	}
	defer dir.Close()
	// Others may be able to write around it, so it is checked and used through one descriptor.
	if err := use(fmt.Sprintf("/proc/self/fd/%d/", dir.Fd())); err != nil {
		return fmt.Errorf("in %q: %w", f, err)
	}
	return nil
}

// Cramped implements Sheltering.
func (Folder) Cramped() bool { return false }

// LostShelter implements Sheltering.
func (Folder) LostShelter(context.Context) (lost, exposed bool) { return false, false }

// Check says why the folder can't be written, or be made if it isn't there. It changes nothing.
func (f Folder) Check() error {
	path := string(f)
	if dir, err := f.open(); errors.Is(err, fs.ErrNotExist) {
		path = filepath.Dir(path)
	} else if err != nil {
		return err
	} else {
		dir.Close()
	}
	if err := unix.Access(path, unix.W_OK|unix.X_OK); err != nil {
		return unusable(&fs.PathError{Op: "write in", Path: path, Err: err})
	}
	return nil
}

func (f Folder) make() error {
	if err := os.Mkdir(string(f), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return unusable(err)
	}
	return durable.SyncDir(filepath.Dir(string(f)))
}

func (f Folder) open() (*os.File, error) {
	dir, err := os.OpenFile(string(f), os.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return nil, unusable(err)
	}
	var st unix.Stat_t
	if err = unix.Fstat(int(dir.Fd()), &st); err == nil && (int(st.Uid) != os.Geteuid() || st.Mode&0o077 != 0) {
		err = fmt.Errorf("%w: %q must belong to the source's user, with mode 700", ErrNoShelter, f)
	}
	if err != nil {
		dir.Close()
		return nil, err
	}
	return dir, nil
}

// unusable marks the errors that only the operator can end. A disk that is full or failing gives others.
func unusable(err error) error {
	for _, lasting := range []error{fs.ErrNotExist, fs.ErrPermission, unix.EROFS, unix.ENOTDIR, unix.ELOOP, unix.ENAMETOOLONG} {
		if errors.Is(err, lasting) {
			return fmt.Errorf("%w: %w", ErrNoShelter, err)
		}
	}
	return err
}

// UnlessUnsheltered is for a look at a shelter that may be yet to be made.
func UnlessUnsheltered(err error) error {
	if errors.Is(err, ErrNoShelter) {
		return nil
	}
	return err
}
