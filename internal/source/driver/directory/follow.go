package directory

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/btrfs"
)

// pattern is follow, as the names between its slashes.
type pattern []string

func parsePattern(follow string) pattern { return names(follow) }

func names(path string) []string { return strings.Split(filepath.Clean(path), "/")[1:] }

func isWild(name string) bool { return strings.ContainsAny(name, `*?[\`) }

func (p pattern) String() string { return "/" + strings.Join(p, "/") }

// fixed is how many names all the matches start with. The directories below those are a match's own.
func (p pattern) fixed() int {
	if i := slices.IndexFunc(p, isWild); i >= 0 {
		return i
	}
	return len(p) - 1
}

// base is the directory in which the matches, or those that lead to them, come and go.
func (p pattern) base() string { return p[:p.fixed()].String() }

// spell returns a path in base as a match would have it, though base has links.
func (p pattern) spell(path string) (spelt string, inBase bool) {
	within := func(dir string) (string, bool) { return strings.CutPrefix(path, strings.TrimSuffix(dir, "/")+"/") }
	if _, inBase := within(p.base()); inBase {
		return path, true
	}
	resolved, err := filepath.EvalSymlinks(p.base())
	if rest, inBase := within(resolved); inBase && err == nil {
		return filepath.Join(p.base(), rest), true
	}
	return path, false
}

// own returns the paths from base, exclusive, down to a match.
func (p pattern) own(path string) []string {
	all := ancestry(path)
	return all[min(p.fixed(), len(all)-1):]
}

// ancestry returns the paths from the root, exclusive, down to path.
func ancestry(path string) (all []string) {
	parts := pattern(names(path))
	for i := range parts {
		all = append(all, parts[:i+1].String())
	}
	return all
}

// skips reports whether a wildcard matched a hidden name, as that of a copy still being made, or
// a link such as "latest", which would come to mean another snapshot.
func (p pattern) skips(path string) (bool, error) {
	for i, dir := range ancestry(path) {
		if !isWild(p[i]) && i < len(p)-1 {
			continue
		}
		if name := filepath.Base(dir); isWild(p[i]) && name[0] == '.' && (p[i][0] != '.' || isShelter(name)) {
			return true, nil
		}
		if st, err := lstat(dir); err != nil || st.Mode&unix.S_IFMT != unix.S_IFDIR {
			return true, err
		}
	}
	return false, nil
}

// lstat mounts nothing.
func lstat(path string) (st unix.Statx_t, err error) {
	if err = unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW|unix.AT_NO_AUTOMOUNT, statxMask, &st); err != nil {
		err = &os.PathError{Op: "stat", Path: path, Err: err}
	}
	return st, err
}

// match is a directory that follow matches.
type match struct {
	path string
	// marks and the path make the key that starts a UUID.
	marks [3]int64
	// turn stays the same when it is renamed, where a directory can be known by itself.
	// look changes whenever it may have become another snapshot.
	turn, look uint64
	// age is its place in the order, and made when the site took it.
	age  driver.Age
	made time.Time
	// seal is nil if it has none, or if badSeal says why that doesn't count.
	seal    *seal
	badSeal error

	// An automount lacks the rest, since a look inside would mount it.
	kind     kind
	identity identity
	mount    mountID
	begun    time.Time
	// frozen says that it is in a read-only subvolume, and mounted that it is a mount of its own.
	frozen, mounted bool
	subvolume       btrfs.Subvolume
}

func (m match) key() uint64 { return keyOf(m.path, m.marks) }

func keyOf(path string, marks [3]int64) uint64 { return xxh3.Hash(fmt.Append(nil, path, marks)) }

func hash(fields ...any) uint64 { return xxh3.Hash(fmt.Appendln(nil, fields...)) }

var bootID = sync.OnceValue(func() []byte {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Without it, a mount's own id must do.
	return id
})

// matches lists the site's snapshots, the newest first, and then those that are unfit. It mounts
// none. The error is that of one which didn't answer, and is left out.
func (d *Driver) matches() (all []match, unanswered error) {
	paths, _ := filepath.Glob(d.pattern.String()) // Open has checked the pattern.
	found := make([]*match, len(paths))
	var group errgroup.Group
	group.SetLimit(parallelCalls)
	for i, path := range paths {
		group.Go(func() (err error) {
			if found[i], err = probe(&d.probes, path, func() (*match, error) { return d.pattern.match(path) }); isMissing(err) {
				return nil
			} else if errors.Is(err, errSilent) {
				return fmt.Errorf("%q: %w", path, err)
			}
			return err
		})
	}
	unanswered = group.Wait()
	var unfit []match
	for _, m := range found {
		if m != nil && m.unfit() == nil {
			all = append(all, *m)
		} else if m != nil {
			unfit = append(unfit, *m)
		}
	}
	newestFirst := func(a, b match) int { return b.compare(a) }
	slices.SortFunc(all, newestFirst)
	slices.SortFunc(unfit, func(a, b match) int { return cmp.Or(b.begun.Compare(a.begun), newestFirst(a, b)) })
	return append(all, unfit...), unanswered
}

// match returns nil for a path that is skipped.
func (p pattern) match(path string) (*match, error) {
	if skipped, err := p.skips(path); skipped {
		return nil, err
	}
	m := &match{path: path}
	base, err := lstat(p.base() + "/.")
	if err == nil {
		m.marks, err = marksOf(path)
	}
	if err != nil {
		return nil, err
	}
	m.turn, m.look = m.key(), m.key()
	if !under(path, ".zfs") { // Nothing can be written there.
		m.seal, m.badSeal = sealOf(path, base.Uid)
	}
	if !isAutomount(path) {
		if err := p.lookInside(m, base.Mnt_id); err != nil {
			return nil, err
		}
	}
	if p.date(m); m.seal != nil {
		m.turn = hash(m.turn, m.seal.Published.UnixNano())
	}
	return m, nil
}

func (p pattern) lookInside(m *match, baseMount uint64) error {
	top, err := openTop(m.path)
	if err != nil {
		return err
	}
	defer top.Close()
	if m.kind, err = p.kindOf(m.path, top); err != nil {
		return err
	}
	m.identity, m.mount, m.subvolume = top.identity, top.mountID(), top.subvolume
	m.frozen = top.Subvolume != none && p.inReadOnlySubvolume(m.path)
	if m.seal != nil && !m.seal.isOf(top.identity) {
		m.seal = nil
	}
	if m.begun = time.Unix(0, cmp.Or(top.Birth, top.ctime.Time().UnixNano())); top.isBtrfsTop() {
		m.begun = top.subvolume.Made // All snapshots of a subvolume have its birth time.
	}
	var mount uint64
	if m.mounted = top.mount != baseMount; m.mounted {
		// Block devices' snapshots of one file system differ in nothing that lasts.
		mount = hash(bootID(), top.mount, top.device, top.fs.Bfree, top.fs.Ffree)
	}
	if m.frozen || !m.mounted && top.isUnique() {
		m.turn = hash(top.identity)
	}
	m.turn, m.look = hash(m.turn, m.kind), hash(m.path, top.identity, top.ctime, mount)
	return nil
}

// marksOf returns what a directory keeps for life, as far as that shows without mounting it.
func marksOf(path string) (marks [3]int64, err error) {
	st, err := lstat(path)
	switch {
	case err != nil:
		return marks, err
	case under(path, ".zfs"): // An automount's other attributes depend on whether it is mounted.
		return [3]int64{int64(st.Ino)}, nil
	case isAutomount(path):
		return marks, nil
	}
	var fsys unix.Statfs_t
	if err = unix.Statfs(path, &fsys); under(path, ".snap") && (fsys.Type == unix.FUSE_SUPER_MAGIC || fsys.Type == unix.CEPH_SUPER_MAGIC) {
		st.Ino &= 1<<cephInodeBits - 1
	}
	marks = [3]int64{int64(st.Ino), birthOf(&st)}
	// The tops of btrfs snapshots differ only in their fsid.
	if fsys.Type == unix.BTRFS_SUPER_MAGIC {
		marks[2] = int64(fsys.Fsid.Val[1])
	}
	return marks, err
}

// showsAll says why a snapshot may be missing from the matches though it still exists, or is nil.
// It is for snapshots of which it isn't known what was mounted.
func (d *Driver) showsAll(matches []match, unanswered error) error {
	if unanswered != nil {
		return unanswered
	} else if len(matches) == 0 {
		return fmt.Errorf("%q matches no directory, so its file system may be unmounted", d.config.Follow)
	}
	first, _ := filepath.Glob(d.pattern[:d.pattern.fixed()+1].String())
	for _, path := range first {
		if st, err := lstat(path); err == nil && st.Mode&unix.S_IFMT == unix.S_IFDIR && !isMountRoot(&st) && !isAutomount(path) &&
			filepath.Base(path)[0] != '.' && st.Ino != btrfsTop && isEmpty(path) {
			return fmt.Errorf("%q is empty, so it may be a snapshot that is unmounted", path)
		}
	}
	return nil
}

func isEmpty(path string) bool {
	dir, err := os.Open(path + "/.")
	if err != nil {
		return false
	}
	defer dir.Close()
	names, _ := dir.Readdirnames(1)
	return len(names) == 0
}

func isMissing(err error) bool { return errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) }
