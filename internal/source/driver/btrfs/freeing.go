package btrfs

import (
	"os"
	"slices"
	"sync"
	"time"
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
			// With quotas on, older kernels keep a deleted subvolume's group for ever.
			// A refusal means that there is none, or that it still counts something.
			_ = removeQuotaGroup(dir, r.id)
		}
	}
	if f.releases = slices.DeleteFunc(f.releases, freed); len(f.releases) > 0 {
		oldest = f.releases[0].at
	}
	return oldest, err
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
