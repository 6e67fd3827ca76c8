// Package catalogtest is a file system in a map, with random histories, against
// which tests hold a catalog.
package catalogtest

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
)

// names are few, so that they are reused, and some are prefixes of others.
var names = []string{"a", "a\x01", "ab", "b", "\xff\xfe", "a name of more than sixteen bytes", "a name of more than 16"}

// Model is a live file system.
type Model struct {
	State
	random  *rand.Rand
	touched map[tree.Ino]bool // since the last Fold; true if it has new contents
	gen     uint64
}

// New returns a small random tree.
func New(seed uint64) *Model {
	m := &Model{random: rand.New(rand.NewPCG(seed, 1)), touched: map[tree.Ino]bool{}}
	m.Files = map[tree.Ino]tree.File{}
	m.create(tree.Root, tree.Link{}, syscall.S_IFDIR)
	m.Mutate(20)
	return m
}

// Restore returns to an earlier state.
func (m *Model) Restore(s *State) {
	m.Files = maps.Clone(s.Files)
	clear(m.touched)
}

// Resume checks each of the states that c still has, and goes back to the last of them.
// It returns how the next snapshot must be folded.
func (m *Model) Resume(t require.TestingT, c *catalog.Catalog, states []*State) catalog.Mode {
	mode := catalog.Full
	for _, s := range states {
		if c.Has(s.Snapshot.Version()) {
			s.Check(t, c)
			m.Restore(s)
			mode = catalog.Changes
		}
	}
	return mode
}

// Fill adds a directory of n regular files to the root, and returns it.
func (m *Model) Fill(name string, n int) tree.Ino {
	dir := slices.Max(m.inodes()) + 1
	m.create(dir, tree.Link{Parent: tree.Root, Name: name}, syscall.S_IFDIR)
	for i := range n {
		m.create(dir+1+tree.Ino(i), tree.Link{Parent: dir, Name: fmt.Sprintf("%016x-%d.dat", m.random.Uint64(), i)}, syscall.S_IFREG)
	}
	return dir
}

// Overwrite gives a file new contents, of the same size and time.
func (m *Model) Overwrite(ino tree.Ino) { m.touched[ino] = true }

// Rename gives a file one name, which must be free.
func (m *Model) Rename(ino tree.Ino, to tree.Link) { m.set(m.Files[ino], to) }

// Relink gives a file the links that it lists, with the same contents.
func (m *Model) Relink(f tree.File) { m.set(f, f.Links...) }

// SetXattrs replaces a file's extended attributes.
func (m *Model) SetXattrs(ino tree.Ino, xattrs ...tree.Xattr) {
	f := m.Files[ino]
	f.Attr.Xattrs = xattrs
	m.set(f, f.Links...)
}

// Add creates a file, of a type such as syscall.S_IFDIR.
func (m *Model) Add(parent tree.Ino, name string, kind uint32) tree.Ino {
	ino := tree.Root
	for m.Files[ino].Links != nil {
		ino++
	}
	m.create(ino, tree.Link{Parent: parent, Name: name}, kind)
	return ino
}

func (m *Model) create(ino tree.Ino, l tree.Link, kind uint32) {
	m.gen++
	a := tree.Attr{
		FileID: tree.FileID{Ino: ino, Gen: m.gen}, Mode: kind | 0o644, UID: m.random.Uint32N(2), Size: m.random.Int64N(1 << 20),
		Blocks: 8, Mtime: tree.Time{Sec: m.random.Int64N(1<<32) - 1<<31, Nsec: m.random.Uint32N(1e9)},
	}
	switch kind {
	case syscall.S_IFLNK:
		a.Target = "../target"
	case syscall.S_IFCHR:
		a.Rdev, a.Xattrs = m.random.Uint64(), []tree.Xattr{{Name: "user.a", Value: "\x00"}, {Name: "user.b"}}
	}
	m.set(tree.File{Attr: a}, l)
	m.touched[ino] = true
}

// set stores a file with those names, or removes it if there are none.
func (m *Model) set(f tree.File, links ...tree.Link) {
	ino := f.Attr.Ino
	f.Links, f.Attr.Nlink = links, uint32(len(links))
	m.Files[ino] = f
	if len(links) == 0 {
		delete(m.Files, ino)
	}
	if _, ok := m.touched[ino]; !ok {
		m.touched[ino] = false
	}
}

func (m *Model) inodes() []tree.Ino { return slices.Sorted(maps.Keys(m.Files)) }

// unlink removes a name, if it exists, and all that lies below it.
func (m *Model) unlink(l tree.Link) {
	for ino, f := range m.Files {
		if i := slices.Index(f.Links, l); i >= 0 {
			m.set(f, slices.Delete(slices.Clone(f.Links), i, i+1)...)
			if f.Attr.IsDir() {
				for _, e := range m.Entries() {
					if e.Parent == ino {
						m.unlink(e.Link)
					}
				}
			}
			return
		}
	}
}

// Mutate makes n random changes.
func (m *Model) Mutate(n int) {
	for range n {
		inodes := m.inodes()
		f, other := m.Files[inodes[m.random.IntN(len(inodes))]], m.Files[inodes[m.random.IntN(len(inodes))]]
		ino := f.Attr.Ino
		dirs := slices.DeleteFunc(inodes, func(i tree.Ino) bool { return m.Files[i].Attr.Mode&syscall.S_IFMT != syscall.S_IFDIR })
		place := tree.Link{Parent: dirs[m.random.IntN(len(dirs))], Name: names[m.random.IntN(len(names))]}
		switch op := m.random.IntN(11); {
		case op < 4:
			m.unlink(place)
			m.Add(place.Parent, place.Name, []uint32{syscall.S_IFREG, syscall.S_IFREG, syscall.S_IFREG, syscall.S_IFDIR, syscall.S_IFLNK, syscall.S_IFCHR}[m.random.IntN(6)])
		case op == 4:
			f.Attr.Mode ^= m.random.Uint32N(2) // At times no change, and at times a change back.
			m.set(f, f.Links...)
		case ino == tree.Root:
		case op == 5:
			m.Overwrite(ino)
		case op == 6:
			m.unlink(f.Links[0])
		case op == 7 && !f.Attr.IsDir() && !other.Attr.IsDir() && ino != other.Attr.Ino:
			m.set(f, other.Links...)
			m.set(other, f.Links...)
		case place.Parent != ino && !m.Under(place.Parent, ino):
			m.unlink(place)
			if f = m.Files[ino]; f.Links == nil {
				continue
			}
			if op != 8 || f.Attr.IsDir() { // A rename, and otherwise a hard link.
				f.Links = f.Links[1:]
			}
			m.set(f, append(slices.Clone(f.Links), place)...)
		}
	}
}

// Fold takes a snapshot into c, and returns what c should show for it.
func (m *Model) Fold(t require.TestingT, c *catalog.Catalog, mode catalog.Mode) *State {
	state, produce := m.Take(c.Newest().Number+1+m.random.Uint64N(2), mode)
	var err error
	state.Snapshot, err = c.Fold(context.Background(), state.Snapshot, mode, produce)
	require.NoError(t, err)
	return state
}

// Take returns a new snapshot, still without its digest, and what a driver would
// emit for it.
func (m *Model) Take(number uint64, mode catalog.Mode) (*State, func(tree.Emit) error) {
	next := tree.Snapshot{Number: number, Taken: time.Unix(int64(number), 0)}
	binary.BigEndian.PutUint64(next.UUID[:], m.random.Uint64())
	if mode == catalog.Full {
		clear(m.touched)
		for ino := range m.Files {
			m.touched[ino] = true
		}
	}
	var files []tree.File
	for ino, rewritten := range m.touched {
		f, exists := m.Files[ino]
		if exists && rewritten && f.Attr.IsRegular() {
			f.Attr.Version = next.Version()
			m.Files[ino] = f
		}
		f.Attr.Ino, f.Attr.Version, f.SameContents = ino, tree.Version{}, exists && !rewritten
		files = append(files, f)
	}
	clear(m.touched)
	return &State{Snapshot: next, Files: maps.Clone(m.Files)}, func(emit tree.Emit) error {
		for batch := range slices.Chunk(files, 3+len(files)/100) {
			if err := emit(batch); err != nil {
				return err
			}
		}
		return nil
	}
}
