package catalog

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"farsnap/internal/model/tree"
)

// maxKnownDirs bounds what a Finder remembers, to some 30 MB.
const maxKnownDirs = 1 << 18

// Subtree is what lies below directory Top in one snapshot.
type Subtree struct {
	Snapshot tree.Version
	Top      tree.Ino
}

// Finder tells which of many subtrees have a file. It reads where the file has
// been in all snapshots at once, so its cost doesn't grow with their number. It is
// for one goroutine, and must be closed as a Reader must.
type Finder struct {
	cur      *cursor
	subtrees []Subtree
	byTop    map[tree.Ino][]int
	dirs     map[tree.Ino][]stay
}

// stay is an inode's time in one directory: the snapshots from since to before until.
type stay struct {
	parent       tree.Ino
	since, until uint64
}

// NewFinder returns ErrNoSnapshot unless the catalog has all of the subtrees.
func (c *Catalog) NewFinder(subtrees []Subtree) (*Finder, error) {
	cur, err := c.newCursor()
	if err != nil {
		return nil, err
	}
	f := &Finder{cur: cur, subtrees: subtrees, byTop: map[tree.Ino][]int{}, dirs: map[tree.Ino][]stay{}}
	for i, s := range subtrees {
		if _, err := cur.snapshot(s.Snapshot); err != nil {
			cur.close()
			return nil, err
		}
		f.byTop[s.Top] = append(f.byTop[s.Top], i)
	}
	return f, nil
}

// Close ends the finder's use.
func (f *Finder) Close() { f.cur.close() }

// Find returns the indexes, in order, of the subtrees in which the inode number
// has a name, counting only snapshots from number since on.
func (f *Finder) Find(ino tree.Ino, since uint64) (found []int, err error) {
	stays, err := f.stays(ino)
	if err == nil {
		err = f.climb(stays, since, math.MaxUint64, 0, &found)
	}
	slices.Sort(found)
	return slices.Compact(found), err
}

// climb follows each stay towards the root, for the snapshots in which all of the
// way so far was there.
func (f *Finder) climb(stays []stay, since, until uint64, depth int, found *[]int) error {
	for _, s := range stays {
		since, until := max(since, s.since), min(until, s.until)
		if since >= until {
			continue
		}
		if depth == maxDepth {
			return fmt.Errorf("directory %d of snapshot %d is its own ancestor; run `farsnap verify` at the source", s.parent, since)
		}
		for _, i := range f.byTop[s.parent] {
			if n := f.subtrees[i].Snapshot.Number; since <= n && n < until {
				*found = append(*found, i)
			}
		}
		above, err := f.dirStays(s.parent)
		if err == nil {
			err = f.climb(above, since, until, depth+1, found)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *Finder) dirStays(dir tree.Ino) (stays []stay, err error) {
	stays, known := f.dirs[dir]
	if known || dir == tree.Root {
		return stays, nil
	}
	if len(f.dirs) == maxKnownDirs {
		clear(f.dirs)
	}
	if stays, err = f.stays(dir); err == nil {
		f.dirs[dir] = stays
	}
	return stays, err
}

func (f *Finder) stays(ino tree.Ino) (stays []stay, err error) {
	var last []byte
	var replaced uint64
	err = f.cur.each(numbered(nil, FilesSpace, ino), numbered(nil, FilesSpace, ino+1), func(stored, value []byte) bool {
		key, written := splitVersion(stored)
		if !bytes.Equal(key, last) {
			last, replaced = append(last[:0], key...), math.MaxUint64
		}
		if k, _ := ParseKey(key); len(value) > 0 {
			stays = append(stays, stay{k.Parent, written, replaced})
		}
		replaced = written
		return true
	})
	return stays, err
}
