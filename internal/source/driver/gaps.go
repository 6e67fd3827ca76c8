package driver

import (
	"errors"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/mounttable"
	"farsnap/internal/model/tree"
)

// What `status` and `doctor` say of the gaps that the config doesn't exclude.
const (
	GapProblem = "snapshots lack the files of nested subvolumes and mounts, so jobs get errors in them"
	GapRemedy  = "make each a plain directory, or replicate it as a source of its own; to show one as empty, add its path to source.exclude_nested, restart the source and take a snapshot"
)

// Gaps are the files of a snapshot where the live tree has a nested subvolume or a mount.
// All paths are relative to the top.
type Gaps struct {
	// Top is the path of the live tree, or of the snapshot if that isn't known.
	Top string
	// Paths has those with inode numbers below tree.FirstMadeUp. It may have numbers that aren't in use.
	Paths map[tree.Ino]string
	// MadeUp, if set, is asked about each directory with a higher number, from several goroutines.
	MadeUp func(tree.Link) (path string, isGap bool)
	// Owner, if set, is asked in the same way whose such a gap is now. It may have been deleted.
	Owner func(tree.Link) (uid uint32, known bool)
}

// IsExcluded reports whether a gap of the tree at top should show as the snapshot has it, and give no errors.
// The folders of snapshots do, such as snapper's and farsnap's own, and so does any gap at or below a match of the patterns.
func IsExcluded(patterns []string, top, gap string) bool {
	names := strings.Split(gap, "/")
	if isSitesFolder(top, names[0]) || isFolderOfHolds(top, gap) {
		return true
	}
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		depth := min(strings.Count(pattern, "/")+1, len(names))
		matches, _ := path.Match(pattern, strings.Join(names[:depth], "/")) // The config has checked the pattern.
		return matches
	})
}

// MountsOn returns the mounts whose points are in the file system that host shows. A directory
// that is bound onto itself counts as a part of the host.
func MountsOn(table []*mountinfo.Info, host *mountinfo.Info) []*mountinfo.Info {
	return mountsBelow(table, host, host.Mountpoint)
}

func mountsBelow(table []*mountinfo.Info, host *mountinfo.Info, top string) (mounts []*mountinfo.Info) {
	for _, m := range table {
		if m.Parent != host.ID || len(m.Mountpoint) <= len(top) {
			continue
		}
		if IsBoundOntoItself(m, host) {
			mounts = append(mounts, mountsBelow(table, m, top)...)
		} else {
			mounts = append(mounts, m)
		}
	}
	return mounts
}

// IsBoundOntoItself reports whether a mount shows just what its host has there.
func IsBoundOntoItself(m, host *mountinfo.Info) bool {
	own, _ := moved(m.Mountpoint, host.Mountpoint, host.Root)
	return m.Root == own && m.Major == host.Major && m.Minor == host.Minor
}

// MountPointsIn returns the paths, relative to a directory, at which mounts hide a part of it. Users may
// reach the directory through any mount that shows it, so all of those count.
func MountPointsIn(dir string) (points []string, err error) {
	if dir, err = filepath.EvalSymlinks(dir); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var st unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_MNT_ID, &st); err != nil {
		return nil, &fs.PathError{Op: "stat", Path: dir, Err: err}
	}
	table, err := mounttable.Read(nil)
	return pointsIn(table, int(st.Mnt_id), dir), err
}

// pointsIn is MountPointsIn for a directory in that mount.
func pointsIn(table []*mountinfo.Info, mount int, dir string) (points []string) {
	own := slices.IndexFunc(table, func(m *mountinfo.Info) bool { return m.ID == mount })
	if own < 0 { // A chroot's table lacks the mount that it is in, but has those on that.
		own, table = len(table), append(table, &mountinfo.Info{ID: mount, Root: "/", Mountpoint: "/"})
	}
	for host, top := range showing(table, table[own], dir) {
		for _, m := range MountsOn(table, host) {
			if point, within := moved(m.Mountpoint, top, ""); within && point != "" {
				points = append(points, point)
			}
		}
	}
	slices.Sort(points)
	return slices.Compact(points)
}
