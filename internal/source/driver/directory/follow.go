package directory

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"farsnap/internal/source/driver"
)

var (
	number = regexp.MustCompile(`\d+`)
	// date is all from the first number that could be a year or a Unix time.
	date = regexp.MustCompile(`(?s)\d{4}.*`)
)

// match is a directory that follow matches.
type match struct {
	path string
	// key differs, where that can be told, from that of an earlier directory of the same name.
	key uint64
	// What tells its age without a walk.
	date    []string
	birth   int64
	numbers []string
}

// compareAge is only a guess. A walk settles whether a match is newer than the last.
func compareAge(a, b match) int {
	return cmp.Or(slices.Compare(a.date, b.date), cmp.Compare(a.birth, b.birth), slices.Compare(a.numbers, b.numbers), cmp.Compare(a.path, b.path))
}

// numbersIn returns the numbers in text, padded so that they sort by value.
func numbersIn(text string) []string {
	all := number.FindAllString(text, -1)
	for i := range all {
		all[i] = fmt.Sprintf("%020s", all[i])
	}
	return all
}

// matches lists the site's snapshots, with the likely newest first. It mounts none.
func (d *Driver) matches() (all []match) {
	paths, _ := filepath.Glob(d.config.Follow) // Open has checked the pattern.
	for _, path := range paths {
		var st unix.Statx_t
		err := unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW|unix.AT_NO_AUTOMOUNT, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &st)
		// A link such as "latest" would come to mean another snapshot.
		if err != nil || st.Mode&unix.S_IFMT != unix.S_IFDIR || isHidden(d.config.Follow, path) {
			continue
		}
		identity, birth := identify(path, &st)
		name := strings.TrimPrefix(path, d.base())
		all = append(all, match{
			path: path, key: xxh3.Hash(fmt.Append(nil, path, identity)),
			date: numbersIn(date.FindString(name)), birth: birth, numbers: numbersIn(name),
		})
	}
	slices.SortFunc(all, func(a, b match) int { return compareAge(b, a) })
	return all
}

// identify returns what a directory keeps for life, and when it was made, if that is known.
func identify(path string, st *unix.Statx_t) (identity [3]int64, birth int64) {
	switch {
	case under(path, ".zfs"): // An automount's other attributes depend on whether it is mounted.
		return [3]int64{int64(st.Ino)}, 0
	case isAutomount(path):
		return identity, 0
	case st.Mask&unix.STATX_BTIME != 0:
		birth = st.Btime.Sec*1e9 + int64(st.Btime.Nsec)
	}
	identity = [3]int64{int64(st.Ino), birth}
	// The tops of btrfs snapshots differ only in their fsid.
	if fsys := new(unix.Statfs_t); unix.Statfs(path, fsys) == nil && fsys.Type == unix.BTRFS_SUPER_MAGIC {
		identity[2] = int64(fsys.Fsid.Val[1])
	}
	return identity, birth
}

// base is where the pattern's wildcards start.
func (d *Driver) base() string {
	dir := d.config.Follow
	for strings.ContainsAny(dir, `*?[\`) {
		dir = filepath.Dir(dir)
	}
	return dir
}

// isHidden reports whether a shell's wildcard would pass over the path, as that
// of a copy still being made.
func isHidden(pattern, path string) bool {
	return filepath.Base(path)[0] == '.' && filepath.Base(pattern)[0] != '.'
}

// Space implements driver.Driver. What snapshots cost isn't known.
func (d *Driver) Space(context.Context) (driver.Space, error) {
	// A snapshot may be a mount of its own, so ask where the pattern starts.
	// ZFS answers only outside .zfs.
	dir, _, _ := strings.Cut(d.base()+"/", "/.zfs/")
	return driver.SpaceOf(filepath.Clean(dir + "/"))
}
