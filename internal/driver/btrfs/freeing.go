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
	id uint64
	at time.Time
}

func (f *freeing) add(ids ...uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, id := range ids {
		f.releases = append(f.releases, release{id, time.Now()})
	}
}

// check returns the time of the oldest that is left, or zero.
func (f *freeing) check(dir *os.File) (oldest time.Time, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	before := len(f.releases)
	if before == 0 {
		return oldest, nil
	}
	deleted, err := deletedSubvolumes(dir)
	if err != nil {
		return oldest, err
	}
	f.releases = slices.DeleteFunc(f.releases, func(r release) bool { return !slices.Contains(deleted, r.id) })
	if len(f.releases) > 0 {
		oldest = f.releases[0].at
	}
	if len(f.releases) < before {
		err = commit(dir) // Only then does statfs count the last extents as free.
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
