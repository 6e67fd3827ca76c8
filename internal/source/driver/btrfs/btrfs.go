// Package btrfs is the driver for a btrfs subvolume. It reads the file system's
// B-trees through the tree-search ioctl, so that a listing makes no system call
// for each file and a diff visits only the blocks that were rewritten.
//
// A hold is a read-only snapshot in a directory of the driver's own. The
// driver needs no other state than where that is.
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

	"farsnap/internal/base/config"
	"farsnap/internal/source/driver"
)

// Driver implements driver.Driver.
type Driver struct {
	driver.Defaults
	config     config.Btrfs
	filesystem filesystemInfo
	subvolume  uuid.UUID
	stateDir   string // empty if the driver keeps no record of its directories
	deployment string // empty if it leaves no mark on them
	mount      []byte // tells this mount of the file system from all others; nil if that isn't known

	mu sync.Mutex // orders listings of the directories, and changes to the list of them
	// dirs has the directory for new holds first, and then earlier ones that still have some.
	// Each is locked, so that no second source releases our holds.
	dirs         atomic.Pointer[[]*os.File]
	known        atomic.Pointer[map[uuid.UUID]hold] // as of the last listing
	destinations []string                           // for a directory that has to be made again; under mu

	settled       bool // no queued write can land in a hold any more; only Take uses it
	published     func() driver.Age
	guarded       bool
	lastPublished driver.Age // as far as this run knows; only Take uses it
	writers       writers
	unsummed      sync.Map // has as keys the files at risk whose checksums this run once failed to make

	meter   meter
	freeing freeing
}

// newDriver makes the checks and defaults that Open and Inspect share.
func newDriver(cfg config.Btrfs, live *os.File) (d *Driver, err error) {
	if err := checkPrivileges(live); err != nil {
		return nil, err
	}
	if err := checkMount(live); err != nil {
		return nil, err
	}
	if cfg.Snapshots == "" {
		if cfg.Snapshots, err = DefaultSnapshots(cfg.Subvolume); err != nil {
			return nil, err
		}
	}
	info, err := infoOf(live)
	if err != nil {
		return nil, err
	}
	d = &Driver{config: cfg, subvolume: info.uuid, published: func() driver.Age { return driver.Age{} }}
	d.known.Store(&map[uuid.UUID]hold{})
	d.filesystem, err = filesystemOf(live)
	return d, err
}

// Open checks the subvolume and the privileges, and makes the snapshots
// directory if it is absent.
func Open(cfg config.Btrfs) (*Driver, error) { return Resume(cfg, "", "") }

// Resume is Open for a source, which records in stateDir where its holds are. It then finds
// them again after the subvolume or the snapshots directory has moved. Given its
// deployment, it does so even if stateDir is lost.
func Resume(cfg config.Btrfs, stateDir, deployment string) (*Driver, error) {
	if err := checkFollow(cfg.Follow); err != nil {
		return nil, err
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
	d.stateDir, d.deployment, d.mount = stateDir, deployment, mountID(d.filesystem)
	if err := d.openDirs(live); err != nil {
		return nil, err
	}
	deleted, err := deletedSubvolumes(d.dir())
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	d.freeing.add(false, deleted...) // any of them may be an earlier run's
	d.freeing.add(true, notedReleases(d.dir())...)
	return d, nil
}

func checkFollow(pattern string) error {
	if _, err := filepath.Match(pattern, ""); err != nil {
		return fmt.Errorf("follow = %q is not a valid pattern; write it like \"/data/.snapshots/*/snapshot\"", pattern)
	}
	return nil
}

// Close implements driver.Driver.
func (d *Driver) Close() error {
	d.meter.stop()
	return closeDirs(*d.dirs.Load())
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
	inode, _ := inodeOf(dir)
	return inode == topInode
}

func inodeOf(f *os.File) (uint64, error) {
	var st unix.Stat_t
	err := unix.Fstat(int(f.Fd()), &st)
	return st.Ino, err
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
	fd, openErr := openByHandle(live, info.id, topInode, generation, unix.O_RDONLY)
	if openErr == nil {
		unix.Close(fd)
	}
	err := errors.Join(c.err, infoErr, openErr)
	if errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("reading the btrfs subvolume %s needs CAP_SYS_ADMIN and CAP_DAC_READ_SEARCH; run the source as root", live.Name())
	}
	return err
}
