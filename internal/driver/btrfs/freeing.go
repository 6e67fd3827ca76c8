package btrfs

import (
	"os"
	"slices"
	"sync"
)

// freeing tracks released snapshots until their space is back. btrfs cleans up
// after a deleted subvolume in the background, once no file in it is open.
type freeing struct {
	mu  sync.Mutex
	ids []uint64
}

func (f *freeing) add(id uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.ids = append(f.ids, id)
}

// check reports whether any is left.
func (f *freeing) check(dir *os.File) (bool, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.ids) == 0 {
		return false, nil
	}
	deleted, err := deletedSubvolumes(dir)
	if err != nil {
		return false, err
	}
	if f.ids = slices.DeleteFunc(f.ids, func(id uint64) bool { return !slices.Contains(deleted, id) }); len(f.ids) > 0 {
		return true, nil
	}
	return false, commit(dir) // Only then does statfs count the last extents as free.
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
