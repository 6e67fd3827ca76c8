// Package btrfs is the driver for a btrfs subvolume. It reads the file system's
// B-trees through the tree-search ioctl, so that a listing makes no system call
// for each file and a diff visits only the blocks that were rewritten.
//
// A hold is a read-only snapshot in a directory of the driver's own. That
// directory is the driver's only state.
package btrfs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/internal/config"
)

// ownName names the snapshots directory that DefaultSnapshots picks.
const ownName = ".farsnap"

// Driver implements driver.Driver.
type Driver struct {
	config     config.Btrfs
	filesystem filesystemInfo
	dir        *os.File // locked, so that no second source releases our holds
	boot       []byte   // the kernel's id for this boot

	mu    sync.Mutex                           // orders listings of dir
	names atomic.Pointer[map[uuid.UUID]string] // as of the last listing

	meter   meter
	freeing freeing
}

// newDriver makes the checks and defaults that Open and Inspect share.
func newDriver(cfg config.Btrfs, live *os.File) (d *Driver, err error) {
	if err := checkPrivileges(live); err != nil {
		return nil, err
	}
	if cfg.Snapshots == "" {
		if cfg.Snapshots, err = DefaultSnapshots(cfg.Subvolume); err != nil {
			return nil, err
		}
	}
	d = &Driver{config: cfg}
	d.filesystem, err = filesystemOf(live)
	return d, err
}

// Open checks the subvolume and the privileges, and makes the snapshots
// directory if it is absent.
func Open(cfg config.Btrfs) (*Driver, error) {
	if _, err := filepath.Match(cfg.Follow, ""); err != nil {
		return nil, fmt.Errorf("follow = %q is not a valid pattern; write it like \"/data/.snapshots/*/snapshot\"", cfg.Follow)
	}
	live, err := openSubvolume(cfg.Subvolume)
	if err != nil {
		return nil, err
	}
	defer live.Close()
	d, err := newDriver(cfg, live)
	if err != nil {
		return nil, err
	}
	if d.dir, err = openSnapshots(d.config.Snapshots, live); err != nil {
		return nil, err
	}
	var holds []hold
	if err = unix.Flock(int(d.dir.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		err = fmt.Errorf("another farsnap source is using %s; stop it, or give this one a snapshots directory of its own", d.config.Snapshots)
	} else if holds, err = d.holds(); err == nil {
		err = makePrivate(d.dir, len(holds))
	}
	if err == nil {
		err = d.beginWitnessing(holds)
	}
	if err == nil {
		var deleted []uint64
		deleted, err = deletedSubvolumes(d.dir)
		d.freeing.add(false, deleted...) // any of them may be an earlier run's
	}
	if err != nil {
		d.dir.Close()
		return nil, err
	}
	return d, nil
}

// Close implements driver.Driver.
func (d *Driver) Close() error {
	d.meter.stop()
	// A child process may share the descriptor between its fork and its exec.
	return errors.Join(unix.Flock(int(d.dir.Fd()), unix.LOCK_UN), d.dir.Close())
}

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
	path, err := filepath.Abs(subvolume)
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

func openDirectory(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY, 0)
}

func isBtrfs(f *os.File) bool {
	var st unix.Statfs_t
	return unix.Fstatfs(int(f.Fd()), &st) == nil && st.Type == unix.BTRFS_SUPER_MAGIC
}

// isSubvolume reports whether a directory on btrfs is the top of a subvolume.
func isSubvolume(dir *os.File) bool {
	var st unix.Stat_t
	return unix.Fstat(int(dir.Fd()), &st) == nil && st.Ino == topInode
}

func openSubvolume(path string) (*os.File, error) {
	top, err := openDirectory(path)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w; the source must be a btrfs subvolume that this user can read", err)
	case !isBtrfs(top):
		err = fmt.Errorf("%s is not on btrfs; give a btrfs subvolume, or use the directory driver", path)
	case !isSubvolume(top):
		err = fmt.Errorf("%s is a directory, not a btrfs subvolume; give the subvolume that it is in, or make one with `btrfs subvolume create`", path)
	default:
		return top, nil
	}
	top.Close()
	return nil, err
}

// checkPrivileges tries the two calls that need any.
func checkPrivileges(live *os.File) error {
	c := newCursor(live, 0, endOf(topInode), 0)
	defer c.close()
	var generation uint64 // which some kernels check even if it is 0
	if c.at(key{topInode, kindInode, 0}) && len(c.data) == inodeBytes {
		generation = (*inodeItem)(c.data).generation()
	}
	info, infoErr := infoOf(live)
	fd, openErr := openByHandle(live, info.id, topInode, generation)
	if openErr == nil {
		unix.Close(fd)
	}
	err := errors.Join(c.err, infoErr, openErr)
	if errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("reading the btrfs subvolume %s needs CAP_SYS_ADMIN and CAP_DAC_READ_SEARCH; run the source as root", live.Name())
	}
	return err
}

// openSnapshots opens the snapshots directory, or makes it as a subvolume, so
// that its entries stay out of any snapshots of the one around it.
func openSnapshots(path string, live *os.File) (*os.File, error) {
	dir, err := openDirectory(path)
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

func makeSnapshots(path string, live *os.File) error {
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
	if err = os.MkdirAll(filepath.Dir(path), 0o700); err == nil {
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
	if !mine || len(entries) > holds {
		return fmt.Errorf("other users can read the snapshots directory %s; name a new directory for farsnap to make", dir.Name())
	}
	return dir.Chmod(0o700)
}
