package catalog

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"farsnap/internal/model/tree"
)

// maxKnownDirs bounds what a Finder remembers, to some 60 MB.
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
	cur      *cursor // for files, which may then come in order
	dirCur   *cursor
	subtrees []Subtree
	byTop    map[tree.Ino][]int
	dirs     map[tree.Ino][]stay
	// within has the subtrees that some directories are in, so that a climb needn't pass them again.
	within     map[tree.Ino][]int
	withinSize int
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
	dirCur, err := cur.clone()
	if err != nil {
		cur.close()
		return nil, err
	}
	f := &Finder{cur: cur, dirCur: dirCur, subtrees: subtrees, byTop: map[tree.Ino][]int{}, dirs: map[tree.Ino][]stay{}, within: map[tree.Ino][]int{}}
	for i, s := range subtrees {
		if _, err := cur.snapshot(s.Snapshot); err != nil {
			f.Close()
			return nil, err
		}
		f.byTop[s.Top] = append(f.byTop[s.Top], i)
	}
	return f, nil
}

// Close ends the finder's use.
func (f *Finder) Close() {
	f.dirCur.close()
	f.cur.close()
}

// Find returns the indexes, in order, of the subtrees in which the inode number
// has a name, counting only snapshots from number since on.
func (f *Finder) Find(ino tree.Ino, since uint64) (found []int, err error) {
	stays, err := f.cur.stays(ino)
	for _, s := range stays {
		if s.since = max(s.since, since); s.since < s.until && err == nil {
			var within []int
			within, err = f.climb(s.parent)
			found = f.during(found, within, s)
		}
	}
	slices.Sort(found)
	return slices.Compact(found), err
}

// during appends those of the subtrees whose snapshots fall in the stay.
func (f *Finder) during(dst, subtrees []int, s stay) []int {
	for _, i := range subtrees {
		if n := f.subtrees[i].Snapshot.Number; s.since <= n && n < s.until {
			dst = append(dst, i)
		}
	}
	return dst
}

// climb returns the subtrees that have the directory. It follows each stay towards
// the root, for the snapshots in which all of the way so far was there.
func (f *Finder) climb(dir tree.Ino) (found []int, err error) {
	if within, known := f.within[dir]; known {
		return within, nil
	}
	type step struct {
		stay
		loop loopCheck
	}
	for steps := []step{{stay: stay{dir, 0, math.MaxUint64}}}; len(steps) > 0; {
		at := steps[len(steps)-1]
		steps = steps[:len(steps)-1]
		if err := at.loop.pass(at.parent, at.since); err != nil {
			return nil, err
		}
		if within, known := f.within[at.parent]; known {
			found = f.during(found, within, at.stay)
			continue
		}
		found = f.during(found, f.byTop[at.parent], at.stay)
		above, err := f.dirStays(at.parent)
		if err != nil {
			return nil, err
		}
		for _, s := range above {
			if s.since, s.until = max(s.since, at.since), min(s.until, at.until); s.since < s.until {
				steps = append(steps, step{s, at.loop})
			}
		}
	}
	if f.withinSize += 1 + len(found)/8; f.withinSize > maxKnownDirs {
		clear(f.within)
		f.withinSize = 0
	}
	f.within[dir] = found
	return found, nil
}

// loopCheck ends a walk towards the root that a faulty driver made circular, however deep the
// tree is. It marks the directory at each power of two, and looks out for that one.
type loopCheck struct {
	mark  tree.Ino
	steps uint64
}

func (l *loopCheck) pass(dir tree.Ino, snapshot uint64) error {
	if l.steps > 0 && dir == l.mark {
		return fmt.Errorf("directory %d of snapshot %d is its own ancestor; run `farsnap verify` at the source", dir, snapshot)
	}
	if l.steps++; l.steps&(l.steps-1) == 0 {
		l.mark = dir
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
	if stays, err = f.dirCur.stays(dir); err == nil {
		f.dirs[dir] = stays
	}
	return stays, err
}

func (c *cursor) stays(ino tree.Ino) (stays []stay, err error) {
	var last []byte
	var replaced uint64
	err = c.each(numbered(nil, FilesSpace, ino), numbered(nil, FilesSpace, ino+1), func(stored, value []byte) bool {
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
