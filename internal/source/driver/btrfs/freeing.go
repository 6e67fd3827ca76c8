package btrfs

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/source/driver"
)

// freeing tracks released snapshots until their space is back. btrfs cleans up
// after a deleted subvolume in the background, once no file in it is open.
type freeing struct {
	mu       sync.Mutex
	releases []release // oldest first
}

type release struct {
	id   uint64
	at   time.Time
	ours bool // for certain
}

func (f *freeing) add(ours bool, ids ...uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, id := range ids {
		f.releases = append(f.releases, release{id, time.Now(), ours})
	}
}

// check returns the time of the oldest that is left, or zero.
func (f *freeing) check(dir *os.File) (oldest time.Time, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.releases) == 0 {
		return oldest, nil
	}
	deleted, err := deletedSubvolumes(dir)
	if err != nil {
		return oldest, err
	}
	freed := func(r release) bool { return !slices.Contains(deleted, r.id) }
	if slices.ContainsFunc(f.releases, freed) {
		err = commit(dir) // Only then do statfs and the quota groups count the last extents as free.
	}
	for _, r := range f.releases {
		if r.ours && freed(r) {
			clearUp(dir, r.id)
		}
	}
	if f.releases = slices.DeleteFunc(f.releases, freed); len(f.releases) > 0 {
		oldest = f.releases[0].at
	}
	return oldest, err
}

// releasedPrefix starts an xattr of the driver's directory for each subvolume that it has deleted and
// not yet cleared up after. With quotas on, older kernels keep such a subvolume's group for ever.
const releasedPrefix = "trusted.farsnap.v1.released."

func releasedName(id uint64) string { return releasedPrefix + strconv.FormatUint(id, 10) }

// noteRelease comes before the deletion, which mustn't wait for room on the disk.
func noteRelease(dir *os.File, id uint64) {
	_ = unix.Fsetxattr(int(dir.Fd()), releasedName(id), nil, 0)
}

// notedReleases returns those of an earlier run.
func notedReleases(dir *os.File) (ids []uint64) {
	names, _ := driver.ReadSized(func(b []byte) (int, error) { return unix.Flistxattr(int(dir.Fd()), b) }) // That leaves only groups.
	for name := range strings.SplitSeq(names, "\x00") {
		if id, err := strconv.ParseUint(strings.TrimPrefix(name, releasedPrefix), 10, 64); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// clearUp leaves the group of a subvolume that wasn't deleted after all, or that has since been given the id.
func clearUp(dir *os.File, id uint64) {
	c := newCursor(dir, rootTree, endOf(id), 0)
	defer c.close()
	if !c.at(key{id, kindRoot, 0}) && c.err == nil {
		_ = removeQuotaGroup(dir, id) // A refusal means that there is none, or that it still counts something.
	}
	_ = unix.Fremovexattr(int(dir.Fd()), releasedName(id)) // The next start tries again.
}

// deletedSubvolumes returns the ids of those that await cleaning up.
func deletedSubvolumes(dir *os.File) (ids []uint64, err error) {
	c := newCursor(dir, rootTree, endOf(orphans), 0)
	defer c.close()
	err = c.each(orphans, kindOrphan, func() error {
		ids = append(ids, c.key.offset)
		return nil
	})
	return ids, err
}
