package zfs

import (
	"errors"
	"iter"
	"path"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// above yields the directories that a path leads through, nearest first, without the top.
func above(name string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for end := strings.LastIndexByte(name, '/'); end > 0 && yield(name[:end]); {
			end = strings.LastIndexByte(name[:end], '/')
		}
	}
}

// visible leaves out the mounts that no path leads to, since later ones cover them.
func visible(table []*mountinfo.Info) []*mountinfo.Info {
	type spot struct {
		in int
		at string
	}
	byID, used := map[int]*mountinfo.Info{}, map[spot]bool{}
	for _, m := range table {
		byID[m.ID], used[spot{m.Parent, m.Mountpoint}] = m, m.Mountpoint != "/"
	}
	return slices.DeleteFunc(slices.Clone(table), func(m *mountinfo.Info) bool {
		if used[spot{m.ID, m.Mountpoint}] {
			return true
		}
		// The table isn't read at one instant, so its parents could form a cycle.
		for depth := 0; m != nil && m.Mountpoint != "/" && depth < len(table); m, depth = byID[m.Parent], depth+1 {
			for dir := range above(m.Mountpoint) {
				if used[spot{m.Parent, dir}] {
					return true
				}
			}
		}
		return false
	})
}

// datasetIn returns the dataset whose top a mount shows, if any.
func datasetIn(m *mountinfo.Info) string {
	if m.FSType != "zfs" || m.Root != "/" {
		return ""
	}
	return m.Source
}

// inside returns a path relative to base, and whether it is at or below that.
func inside(name, base string) (string, bool) {
	rest, ok := strings.CutPrefix(path.Clean(name)+"/", strings.TrimSuffix(path.Clean(base), "/")+"/")
	return strings.TrimSuffix(rest, "/"), ok && base != ""
}

// openToAll reports whether every user may list and enter a live directory.
func openToAll(dir string) bool {
	var st unix.Stat_t
	_, err := unix.Lgetxattr(dir, "system.posix_acl_access", nil)
	noACL := errors.Is(err, unix.ENODATA) || errors.Is(err, unix.ENOTSUP)
	return noACL && unix.Lstat(dir, &st) == nil && st.Mode&(unix.S_IFMT|0o555) == unix.S_IFDIR|0o555
}
