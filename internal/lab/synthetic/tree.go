package synthetic

import (
	"encoding/binary"
	"fmt"
	"io/fs"
	"iter"
	"path"
	"strings"

	"github.com/google/uuid"

	"farsnap/internal/model/tree"
)

// Tree is a model at one point in its history.
type Tree struct {
	*Model
	clock Clock
	wide  bool // as in contents, for the shared set
}

// Entry is a name in a Tree. Its Version is zero, since the source assigns those.
type Entry struct {
	tree.Entry
	contents
	dir dir // of a directory: itself
}

// At returns the tree at a clock. The first snapshot is at zero.
func (m *Model) At(clock Clock) Tree { return Tree{m, clock, m.sharedCells == fullSharedCells} }

// A snapshot's UUID is 48 bits of clock, 16 that identify the model, and 64
// random ones.
func (t Tree) newUUID() uuid.UUID {
	id := uuid.New()
	binary.BigEndian.PutUint64(id[:], t.head())
	return id
}

func (t Tree) head() uint64 {
	if t.wide {
		return uint64(t.clock)<<16 | ^t.key>>48
	}
	return uint64(t.clock)<<16 | t.key>>48
}

// Snapshot returns the tree of a snapshot that a Driver took.
func (m *Model) Snapshot(id uuid.UUID) (Tree, error) {
	head := binary.BigEndian.Uint64(id[:])
	t := Tree{m, Clock(head >> 16), head&0xffff != m.key>>48}
	if head != t.head() {
		return Tree{}, fmt.Errorf("snapshot %s isn't of a synthetic source with %d files and seed %d; give the source's own figures",
			id, m.spec.Files, m.spec.Seed)
	}
	return t, nil
}

// Lookup returns the entry at a path in the form of io/fs, or fs.ErrNotExist. It
// follows no symbolic links, and takes as long as listing each directory on the way.
func (t Tree) Lookup(name string) (Entry, error) {
	var at Entry
	t.setDir(&at, dir{t.areas[0], 0})
	if name == "." {
		return at, nil
	}
next:
	for part := range strings.SplitSeq(name, "/") {
		for e := range t.List(&at) {
			if e.Name == part {
				at = *e
				continue next
			}
		}
		return Entry{}, &fs.PathError{Op: "lookup", Path: name, Err: fs.ErrNotExist}
	}
	return at, nil
}

// List yields a directory's entries, subdirectories first but in no other order,
// and nothing for other files. Each is valid until the next.
func (t Tree) List(parent *Entry) iter.Seq[*Entry] {
	d, ino := parent.dir, parent.Ino
	return func(yield func(*Entry) bool) {
		if d.area == nil {
			return
		}
		var e Entry
		var name [64]byte
		for child := range t.subdirectories(d) {
			t.setDir(&e, child)
			e.Link = tree.Link{Parent: ino, Name: string(t.appendDirName(name[:0], child))}
			if !yield(&e) {
				return
			}
		}
		for n := max(d.n-1, 0); n <= d.n; n++ {
			h := newHome(dir{d.area, n})
			first := h.low
			if n < d.n {
				first = max(first, h.high-strays)
			}
			for number := first; number < h.high; number++ {
				c := t.cell(h.area, number)
				for i, slot := range c.names {
					if h.slotDir(number, slot) != d {
						continue
					}
					t.setFile(&e, &h, &c, i)
					e.Link = tree.Link{Parent: ino, Name: string(h.appendName(name[:0], &c, slot))}
					if !yield(&e) {
						return
					}
				}
			}
		}
	}
}

// names yields each name of the cell as its inode and its slot.
func (c *cell) names(yield func(inode, slot int) bool) {
	for i := range c.inodes {
		for slot := range cellSlots {
			if c.inodes[i].slots>>slot&1 != 0 && !yield(i, slot) {
				return
			}
		}
	}
}

func (t Tree) subdirectories(d dir) iter.Seq[dir] {
	return func(yield func(dir) bool) {
		for i := 0; d.n == 0 && i < len(d.children); i++ {
			if !yield(dir{d.children[i], 0}) {
				return
			}
		}
		// Its own children in the heap, and those of the next directory, which move here.
		for n := d.n*d.fanout + 1; n <= (d.n+2)*d.fanout && n < d.dirs; n++ {
			if child := (dir{d.area, n}); t.parent(child) == d && !yield(child) {
				return
			}
		}
	}
}

// Walk yields the path and the entry of everything below a directory, parents
// before their children. Each entry is valid until the next.
func (t Tree) Walk(top *Entry) iter.Seq2[string, *Entry] {
	return func(yield func(string, *Entry) bool) {
		for todo := []Entry{*top}; len(todo) > 0; {
			parent := todo[len(todo)-1]
			todo = todo[:len(todo)-1]
			prefix := t.dirPath(parent.dir)
			for e := range t.List(&parent) {
				if e.IsDir() {
					todo = append(todo, *e)
				}
				if !yield(path.Join(prefix, e.Name), e) {
					return
				}
			}
		}
	}
}

func (t Tree) dirPath(d dir) string {
	if d.n == 0 {
		return d.path
	}
	return string(t.appendDirName([]byte(t.dirPath(t.parent(d))+"/"), d))
}
