package btrfs

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"
)

// Find implements driver.Witness. A mark that differs from this source's may be an earlier run's, whose
// CA, source.dir or subvolume has been replaced. It may also be a second source's, even if that one's
// destination calls here by mistake. So a directory is taken only if its source has no lock on it
// and couldn't take it up again, and it is for this tree.
func (d *Driver) Find(ids []uuid.UUID, enrol func([]string) error) (found bool, err error) {
	all, err := d.dirsWithHolds(d.dir())
	if err != nil {
		return false, err
	}
	i := slices.IndexFunc(all, func(f foundDir) bool { return d.hasOneOf(f, ids) && d.isAbandoned(f) })
	if i < 0 {
		return false, nil
	}
	var dirs []*os.File
	defer func() {
		if !found {
			_ = closeDirs(dirs) // nothing was written
		}
	}()
	for _, f := range all {
		if !f.owner.is(all[i].owner) || !d.isAbandoned(f) {
			continue
		}
		dir, err := f.open(d.dir())
		if err != nil {
			return false, err
		}
		if lockDir(dir) != nil { // Its source is running.
			return false, dir.Close()
		}
		dirs = append(dirs, dir)
	}
	if len(dirs) == 0 {
		return false, nil
	}
	destinations, err := destinationsIn(dirs[0])
	if err == nil {
		err = enrol(destinations)
	}
	if err != nil {
		return false, err
	}
	slog.Warn("a destination needs holds that an earlier run left; taking them back", "path", dirs[0].Name())
	d.mu.Lock()
	defer d.mu.Unlock()
	d.dirs.Store(new(slices.Concat(*d.dirs.Load(), dirs)))
	d.markDirs()
	d.saveDirs()
	return true, nil
}

// isAbandoned reports whether the source.dir in the mark has lost its record of the directory, or the mark is
// this deployment's from before the subvolume moved, so that no source can start with it. It is false in doubt.
func (d *Driver) isAbandoned(f foundDir) bool {
	if f.owner.deployment == d.deployment && f.owner.subvolume == d.subvolume.String() {
		if _, err := os.Stat(f.owner.path); errors.Is(err, fs.ErrNotExist) {
			return true
		}
	}
	records, err := loadDirs(f.owner.stateDir)
	return f.owner.stateDir != "" && err == nil && !slices.ContainsFunc(records, f.same)
}

// hasOneOf reports whether a directory has one of those holds, and was for the tree that this source serves.
func (d *Driver) hasOneOf(f foundDir, ids []uuid.UUID) bool {
	dir, err := f.open(d.dir())
	if err != nil {
		return false
	}
	defer dir.Close()
	names, _ := namesIn(dir) // Another source's may have just gone.
	return slices.ContainsFunc(names, func(name string) bool {
		s, err := d.openName(dir, name)
		if err != nil {
			return false
		}
		defer s.top.Close()
		rolledBack := f.owner.path == d.config.Subvolume && d.isRelative(s.top)
		return slices.Contains(ids, s.UUID) && (f.owner.subvolume == d.subvolume.String() || rolledBack)
	})
}

// isRelative reports whether a snapshot descends from the same subvolume as the live one. All such have its top's time of birth.
func (d *Driver) isRelative(top *os.File) bool {
	var theirs, ours unix.Statx_t
	return unix.Statx(int(top.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &theirs) == nil &&
		unix.Statx(unix.AT_FDCWD, d.config.Subvolume, 0, unix.STATX_BTIME, &ours) == nil && theirs.Btime == ours.Btime
}
