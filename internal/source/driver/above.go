package driver

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/abspath"
	"farsnap/internal/base/mounttable"
	"farsnap/internal/model/access"
	"farsnap/internal/model/tree"
)

// ErrNoPath is the answer of Driver.Ways while it can't see all of the way to the tree. The snapshot
// then keeps the ways of the one before it, with the directories that came with the error added.
// tree.RootOnly counts only if that one has none.
var ErrNoPath = errors.New("no path leads to the tree")

// WaysTo returns the ways to a directory: its path, and any other under which it is mounted.
// If it is missing, those to its parent lead through that too. Each entry's name is its path.
func WaysTo(top string) (tree.Ways, error) { return route{}.waysTo(cmp.Or(top, "/")) }

// WaysInto is WaysTo for the names in a directory.
func WaysInto(dir string) (tree.Ways, error) { return route{through: true}.waysTo(cmp.Or(dir, "/")) }

// WaysPast is WaysTo without one directory above the top.
func WaysPast(top, folder string) (tree.Ways, error) {
	folder, err := filepath.EvalSymlinks(folder)
	if err != nil {
		return nil, err
	}
	return route{ignored: folder}.waysTo(top)
}

// route says what else counts on the paths to a directory.
type route struct {
	through bool   // The directory itself does.
	ignored string // This one doesn't.
	// Any path that leads through fork also has the directories of beyond.
	fork   fs.FileInfo
	beyond tree.Way
}

func (r route) waysTo(dir string) (ways tree.Ways, err error) {
	if dir, err = abspath.Of(dir); err != nil {
		return nil, err
	}
	path, err := filepath.EvalSymlinks(dir)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) {
		r.through = true
		return r.waysTo(filepath.Dir(dir))
	} else if err != nil {
		return nil, err
	}
	return r.waysAt(path)
}

// waysAt takes a path that has no symbolic links.
func (r route) waysAt(path string) (ways tree.Ways, err error) {
	first, err := r.wayAlong(path)
	if err != nil || first == nil {
		return nil, err
	}
	others, err := otherPaths(path)
	if err != nil {
		return nil, err
	}
	ways = tree.Ways{first}
	for _, other := range others {
		switch way, err := r.wayAlong(other); {
		case errors.Is(err, fs.ErrNotExist): // It has just gone.
		case err != nil || way == nil:
			return nil, err
		default:
			ways = append(ways, way)
		}
	}
	return ways, nil
}

// wayAlong returns nil if all users can follow a path, which has no symbolic links.
func (r route) wayAlong(path string) (way tree.Way, err error) {
	for through := r.through; through || path != "/"; through = false {
		if !through {
			path = filepath.Dir(path)
		}
		dir, err := guardAt(path)
		if err != nil {
			return nil, err
		}
		if path != r.ignored && !access.OpenToAll(&dir.Attr, access.Search) {
			way = append(way, dir)
		}
		if len(r.beyond) > 0 {
			info, err := os.Lstat(path)
			if err != nil {
				return nil, err
			}
			if os.SameFile(info, r.fork) {
				way = append(way, r.beyond...)
			}
		}
	}
	return way, nil
}

// GuardOf returns the way through one open directory, which is empty if all users may search it.
func GuardOf(fd int, name string) (tree.Way, error) {
	dir, err := guardAt(fmt.Sprintf("/proc/self/fd/%d/.", fd))
	if err != nil || access.OpenToAll(&dir.Attr, access.Search) {
		return nil, err
	}
	dir.Name = name
	return tree.Way{dir}, nil
}

// guardAt returns only what decides who may search a directory. Reading that takes no permission on it.
func guardAt(path string) (tree.Entry, error) {
	var st unix.Stat_t
	if err := unix.Lstat(path, &st); err != nil {
		return tree.Entry{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	xattrs, err := readXattrs(path, unix.Llistxattr, func(path, name string, value []byte) (int, error) {
		if !decidesSearch(name) {
			return 0, nil
		}
		return unix.Lgetxattr(path, name, value)
	})
	if err != nil {
		return tree.Entry{}, &fs.PathError{Op: "read the ACL of", Path: path, Err: err}
	}
	xattrs = slices.DeleteFunc(xattrs, func(x tree.Xattr) bool { return !decidesSearch(x.Name) && x.Name != tree.OmittedXattr })
	return tree.Entry{Link: tree.Link{Name: path}, Attr: tree.Attr{Mode: st.Mode, UID: st.Uid, GID: st.Gid, Xattrs: xattrs}}, nil
}

func decidesSearch(xattr string) bool {
	return strings.HasPrefix(xattr, "system.") && xattr != "system.posix_acl_default" && slices.Contains(tree.AccessXattrs, xattr)
}

// otherPaths returns those by which other mounts of its file system show a directory.
func otherPaths(path string) (paths []string, err error) {
	var st unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_MNT_ID, &st); err != nil {
		return nil, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	table, err := mounttable.Read(nil)
	own := slices.IndexFunc(table, func(m *mountinfo.Info) bool { return uint64(m.ID) == st.Mnt_id })
	if own < 0 { // as in a chroot
		return nil, err
	}
	for m, other := range showing(table, table[own], path) {
		if other == path {
			continue
		}
		var at unix.Statx_t // Another mount may cover it.
		if unix.Statx(unix.AT_FDCWD, other, unix.AT_SYMLINK_NOFOLLOW|unix.AT_NO_AUTOMOUNT, unix.STATX_INO|unix.STATX_MNT_ID, &at) == nil &&
			at.Mnt_id == uint64(m.ID) && at.Ino == st.Ino {
			paths = append(paths, other)
		}
	}
	return paths, nil
}

// showing yields each mount that has the directory which own has at a path, and its path in that mount.
func showing(table []*mountinfo.Info, own *mountinfo.Info, path string) iter.Seq2[*mountinfo.Info, string] {
	inFS, _ := moved(path, own.Mountpoint, own.Root)
	return func(yield func(*mountinfo.Info, string) bool) {
		for _, m := range table {
			if at, shown := moved(inFS, m.Root, m.Mountpoint); shown && m.Major == own.Major && m.Minor == own.Minor && !yield(m, at) {
				return
			}
		}
	}
}

// moved returns what a path becomes when a directory is put elsewhere, and whether it is in that directory.
func moved(path, from, to string) (string, bool) {
	rest, within := strings.CutPrefix(path+"/", strings.TrimSuffix(from, "/")+"/")
	return filepath.Join(to, rest), within
}

// WayNotes says who is kept out of views from above, in the manner of Driver.Notes.
func WayNotes(top string, ways tree.Ways) []string {
	if len(ways) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%s keeps some users out of %s here, and so out of every view; if they should read it, as through an NFS export, "+
		"open that directory, or also mount the tree where they can reach it, with `mount --bind`", ways[0][0].Name, top)}
}
