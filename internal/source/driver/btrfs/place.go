package btrfs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/abspath"
)

// ownName names the snapshots directory that DefaultSnapshots picks.
const ownName = ".farsnap"

// DefaultSnapshots picks a snapshots directory for a subvolume: beside it if the
// directory above is on the same mount. Otherwise nothing outside the subvolume
// can be reached, and it picks a name inside, which Open makes a nested
// subvolume: a tree of its own that snapshots show as an empty directory.
func DefaultSnapshots(subvolume string) (string, error) {
	live, err := openSubvolume(subvolume)
	if err != nil {
		return "", err
	}
	defer live.Close()
	path, err := abspath.Of(subvolume)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		return "", err
	}
	var st unix.Statx_t
	if err := unix.Statx(int(live.Fd()), "", unix.AT_EMPTY_PATH, 0, &st); err != nil {
		return "", fmt.Errorf("stat %s: %w", path, err)
	}
	if st.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 {
		return filepath.Join(path, ownName), nil
	}
	return filepath.Join(filepath.Dir(path), ownName+"-"+filepath.Base(path)), nil
}

// openSnapshots opens the snapshots directory, or makes it as a subvolume, so
// that its entries stay out of any snapshots of the one around it.
func openSnapshots(path string, live *os.File) (*os.File, error) {
	dir, err := openDirectory(path)
	if err == nil && isStandIn(dir) {
		if err = errors.Join(dir.Close(), unix.Rmdir(path)); err == nil {
			err = fs.ErrNotExist
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		if err := makeSnapshots(filepath.Clean(path), live); err != nil {
			return nil, err
		}
		dir, err = openDirectory(path)
	}
	if err != nil {
		return nil, fmt.Errorf("snapshots directory: %w", err)
	}
	if err := checkPlace(path, dir, live); err != nil {
		dir.Close()
		return nil, err
	}
	return dir, nil
}

// isStandIn reports whether dir is the empty directory that a snapshot has in place of a
// nested subvolume. A rollback leaves one where the snapshots directory was.
func isStandIn(dir *os.File) bool {
	inode, _ := inodeOf(dir)
	return inode == standInInode && isBtrfs(dir)
}

// checkNewPlace is checkPlace for a snapshots directory that has yet to be made.
func checkNewPlace(path string, live *os.File) error {
	above := filepath.Dir(path)
	parent, err := openDirectory(above)
	for errors.Is(err, fs.ErrNotExist) {
		above = filepath.Dir(above)
		parent, err = openDirectory(above)
	}
	if err != nil {
		return fmt.Errorf("snapshots directory: %w", err)
	}
	err = checkPlace(path, parent, live)
	parent.Close()
	if err != nil && (!errors.Is(err, errInside) || filepath.Base(path) != ownName) {
		return err
	}
	return nil
}

func makeSnapshots(path string, live *os.File) error {
	err := checkNewPlace(path, live)
	if err != nil {
		return err
	}
	if err = os.MkdirAll(filepath.Dir(path), 0o700); err == nil {
		var parent *os.File
		if parent, err = openDirectory(filepath.Dir(path)); err == nil {
			err = byName(parent, iocSubvolCreate, filepath.Base(path))
			parent.Close()
		}
	}
	if err != nil {
		return fmt.Errorf("make the snapshots directory %s: %w", path, err)
	}
	return nil
}

var errInside = errors.New("is inside the subvolume")

// checkPlace reports whether dir, which is or will contain path, can have
// snapshots of live.
func checkPlace(path string, dir, live *os.File) error {
	const remedy = "leave the snapshots setting out to have a place picked"
	liveFilesystem, err := filesystemOf(live)
	if err != nil {
		return err
	}
	elsewhere := fmt.Errorf("the snapshots directory %s is not on the file system of %s; %s", path, live.Name(), remedy)
	if !isBtrfs(dir) {
		return elsewhere
	}
	filesystem, filesystemErr := filesystemOf(dir)
	info, infoErr := infoOf(dir)
	liveInfo, liveErr := infoOf(live)
	switch err := errors.Join(filesystemErr, infoErr, liveErr); {
	case err != nil:
		return err
	case filesystem.uuid != liveFilesystem.uuid:
		return elsewhere
	case info.id == liveInfo.id:
		return fmt.Errorf("the snapshots directory %s %w %s; %s", path, errInside, live.Name(), remedy)
	}
	return nil
}

// makePrivate keeps other users from the snapshots, in which files stay readable
// after their owners have deleted or closed them. A directory that has anything
// but our holds in it is someone else's to change.
func makePrivate(dir *os.File, holds int) error {
	var st unix.Stat_t
	if err := unix.Fstat(int(dir.Fd()), &st); err != nil {
		return err
	}
	mine := int(st.Uid) == os.Geteuid()
	if mine && st.Mode&0o077 == 0 {
		return nil
	}
	entries, err := os.ReadDir(dir.Name())
	if err != nil {
		return err
	}
	entries = slices.DeleteFunc(entries, isOwnFile)
	if !mine || len(entries) > holds {
		return fmt.Errorf("other users can read the snapshots directory %s; name a new directory for farsnap to make", dir.Name())
	}
	return dir.Chmod(0o700)
}
