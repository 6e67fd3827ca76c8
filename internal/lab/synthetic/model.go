// Package synthetic computes a namespace of any size, its history and its bytes
// from a seed. Driver serves it to a source. Tree is the oracle for whoever
// checks what came out at the other end.
//
// Nothing is stored for a file or a directory. The namespace is a short list of
// areas, each a subtree. An area's files come in cells of two, which its
// directories take in runs. A snapshot is a count of events, and each event
// moves one cell or directory a step along a fixed cycle of changes.
//
// At 50M files the areas are:
//
//	projects/*/*/part-N  slices of 50,000 to 1,000,000 files; directory sizes follow a power law
//	scratch/tmpN         flat directories of 260,000 to 600,000 files, which no job lists
//	env                  20,000 shared files of 700 MB, among as many that aren't read; 4 KB at
//	                     p50 and 347 KB at p99, compressing 2.8 to 1; it shrinks below 5M files
//	env-2 to env-30      with Spec.Similar: other owners' copies of env, in which 13% of the bytes differ
//	big                  two files of 8 GB, one random and one text
//
// Outside env and big, 80% of files are near 4 KB, 17% near 150 KB, 2.8% near 10 MB and 0.2%
// near 1 GB, and nine in ten don't compress. A few are links, sparse or empty. A read takes
// 1 ms. A diff is scattered evenly, and creates, deletes, overwrites, renames, swaps names,
// reuses inode numbers and moves directories. On a real file system, files are cut to 5 MiB.
//
// The model has limits. No file changes twice before all have, and a directory's mtime doesn't
// follow its entries. Except in an env of full size, text comes from one 1 MiB corpus, which
// flatters a system that compresses across files.
package synthetic

import (
	"fmt"
	"path"
	"sort"

	"farsnap/internal/model/tree"
)

const (
	// Shares is the number of equal subtrees in a slice.
	Shares = 5
	// SharedSet is the directory that is shaped like a Python environment.
	SharedSet = "env"
	// Scratch is the directory that holds the huge, flat ones.
	Scratch = "scratch"
	// BigRandom is an incompressible file of 8 GB that never changes, in namespaces
	// of a million files or more.
	BigRandom = "big/random.bin"
	// BigText is its like, but text.
	BigText = "big/text.txt"

	minFiles, maxFiles = 1000, 10_000_000_000
	fullFiles          = 50_000_000 // from here on, slices have their full size
	bigFromFiles       = 1_000_000
	bigSize            = 8_000_000_000
	fullSharedCells    = 20_000
)

// Spec determines a namespace and all of its history.
type Spec struct {
	// Files is the number of names in the first snapshot that aren't directories,
	// rounded down to an even number.
	Files int64
	Seed  uint64
	// MaxSize cuts longer files short, so that a tree fits on a real disk. Zero
	// means no limit.
	MaxSize int64
	// Appends makes a write in place add to a file's end, and leave its other bytes.
	Appends bool
	// Similar gives each program its own environment, in place of as many of the slices' files.
	Similar bool
}

// Slice is the input of one job.
type Slice struct {
	Files int64
	// Shares are the paths of its subtrees. They never move, and each always has
	// a file of more than 4 MiB.
	Shares [Shares]string
}

// Model is the layout that a Spec gives. It is immutable.
type Model struct {
	spec        Spec
	key         uint64
	areas       []*area // parents first; cells and directories are numbered in this order
	slices      []Slice
	cells, dirs int64
	sharedCells int64 // the first cells
	sharedRanks shuffle
	differs     []bool  // by half a rank: each environment has its own bytes in those files
	turns       shuffle // from an event's place in its round to a cell, or to cells + a directory
	windows     shuffle // see ino
}

type areaKind int

const (
	dataArea areaKind = iota
	sharedArea
	bigArea
)

// area is a subtree whose top directory never moves. Its directories are
// numbered like the nodes of a heap.
type area struct {
	kind       areaKind
	key        uint64
	name, path string
	parent     *area
	children   []*area
	uid, gid   uint32
	fanout     int64
	env        int64 // which environment it is part of

	firstCell, cells int64
	firstDir, dirs   int64
	ring             ring // nil: one directory
	ringStart        int64
}

// New lays out a namespace, in a few milliseconds and about a byte for every
// 200 files.
func New(spec Spec) (*Model, error) {
	if spec.Files < minFiles || spec.Files > maxFiles {
		return nil, fmt.Errorf("a synthetic namespace can't have %d files; choose from %d to %d", spec.Files, minFiles, int64(maxFiles))
	}
	m := &Model{spec: spec, key: hash(hash(spec.Seed, 0), spec.Files)}
	root := m.add(nil, "", dataArea, 0, nil)
	m.addSharedSet(root)
	if spec.Similar && spec.Files < minSimilarFiles {
		return nil, fmt.Errorf("%d files are too few for %d environments; have at least %d", spec.Files, Programs, minSimilarFiles)
	} else if spec.Similar {
		m.addEnvironments(root)
	}
	if spec.Files >= bigFromFiles {
		m.add(root, path.Dir(BigText), bigArea, 1, nil)
	}
	m.addHugeDirectories(m.add(root, Scratch, dataArea, 0, nil))
	m.addSlices(m.add(root, "projects", dataArea, 0, nil))
	m.sharedRanks = newShuffle(hash(m.key, -1), 2*m.sharedCells)
	m.turns = newShuffle(hash(m.key, -2), m.cells+m.dirs)
	m.windows = newShuffle(hash(m.key, -3), (m.dirs+cellInodes*m.cells)/inoWindow+1)
	if m.At(0).wide {
		wideCorpus() // No timed read should wait for it.
	}
	return m, nil
}

// Slices returns the slices, which the caller must not change.
func (m *Model) Slices() []Slice { return m.slices }

func (m *Model) add(parent *area, name string, kind areaKind, cells int64, r ring) *area {
	return m.addWithKey(hash(m.key, len(m.areas)), parent, name, kind, cells, r)
}

func (m *Model) addWithKey(key uint64, parent *area, name string, kind areaKind, cells int64, r ring) *area {
	a := &area{
		kind: kind, key: key, name: name, path: ".", parent: parent, fanout: 3 + int64(key%10),
		firstCell: m.cells, cells: cells, firstDir: m.dirs, dirs: 1, ring: r,
	}
	if r != nil {
		a.ringStart = int64(key >> 40)
		a.dirs = a.dirOfCell(cells-1) + 1
	}
	if parent != nil {
		a.path, a.uid, a.gid = path.Join(parent.path, name), parent.uid, parent.gid
		parent.children = append(parent.children, a)
	}
	m.areas = append(m.areas, a)
	m.cells += cells
	m.dirs += a.dirs
	return a
}

// addSharedSet adds packages of falling size, each a tenth of what is left.
func (m *Model) addSharedSet(root *area) {
	m.sharedCells = min(max(m.spec.Files/250, 100), fullSharedCells)
	top := root
	for _, name := range []string{SharedSet, "lib", "python3.12", "site-packages"} {
		top = m.add(top, name, sharedArea, 0, nil)
	}
	r := newRing(hash(m.key, -4), 4096, sharedDirCells)
	for i := int64(0); m.cells < m.sharedCells; i++ {
		left := m.sharedCells - m.cells
		m.add(top, string(appendSyllables([]byte("py"), m.key, i)), sharedArea, min(left, max(left/10, 20)), r)
	}
}

// addHugeDirectories adds flat directories, of 260,000 to 600,000 files at full
// size. They lie outside the slices, since no share is that large.
func (m *Model) addHugeDirectories(scratch *area) {
	for i := range max(2, 4*m.spec.Files/fullFiles) {
		files := m.scaled(260_000 + int64(hash(scratch.key, i)%340_000))
		m.add(scratch, fmt.Sprintf("tmp%d", i), dataArea, files/2, nil).own()
	}
}

// sliceFiles is about even on a logarithmic scale.
var sliceFiles = curve{{0, 50_000}, {0.25, 105_000}, {0.5, 225_000}, {0.75, 475_000}, {1, 1_000_000}}

// addSlices gives all remaining cells to slices, a dozen to a project.
func (m *Model) addSlices(projects *area) {
	const leastCells = 50
	r := newRing(hash(m.key, -5), 16384, dataDirCells)
	smallest := max(m.scaled(sliceFiles.at(0))/2, leastCells)
	var project *area
	for i := int64(0); m.cells < m.spec.Files/2; i++ {
		if i%12 == 0 {
			project = m.add(projects, string(appendSyllables(nil, projects.key, i)), dataArea, 0, nil)
		}
		left := m.spec.Files/2 - m.cells
		cells := min(max(m.scaled(sliceFiles.at(fraction(hash(projects.key, i))))/2, smallest), left-smallest)
		if left < 2*smallest {
			cells = left
		}
		top := m.add(project, fmt.Sprintf("%s-%d", pick(hash(project.key, i), words), i), dataArea, 0, nil)
		top.own()
		slice := Slice{Files: 2 * cells}
		for share := range int64(Shares) {
			slice.Shares[share] = m.add(top, fmt.Sprintf("part-%d", share), dataArea, (cells+share)/Shares, r).path
		}
		m.slices = append(m.slices, slice)
	}
}

// scaled shrinks a count with a namespace that is below full size.
func (m *Model) scaled(n int64) int64 { return n * min(m.spec.Files, fullFiles) / fullFiles }

func (a *area) own() { a.uid, a.gid = 10_000+uint32(a.key>>8)%900, 5000+uint32(a.key>>20)%40 }

// dirOfCell returns the directory that takes a cell. Both count from the area's
// first.
func (a *area) dirOfCell(cell int64) int64 {
	if a.ring == nil {
		return 0
	}
	return a.ring.find(a.ring.sum(a.ringStart)+cell) - a.ringStart
}

// cellsBefore returns how many cells the area's first n directories take.
func (a *area) cellsBefore(n int64) int64 {
	if a.ring == nil {
		return n * a.cells
	}
	return min(a.ring.sum(a.ringStart+n)-a.ring.sum(a.ringStart), a.cells)
}

// ring is an endlessly repeated sequence of directory sizes, as running totals.
type ring []int64

// Cells in a directory. Data directories follow a power law, with 8 files at the
// median and over 100,000 in the largest.
var (
	dataDirCells = curve{
		{0, 1}, {0.5, 4}, {0.75, 8}, {0.9, 20}, {0.97, 66}, {0.99, 200}, {0.997, 660}, {0.999, 2000},
		{0.9997, 6600}, {0.9999, 20_000}, {1, 100_000},
	}
	sharedDirCells = curve{{0, 1}, {0.5, 3}, {0.75, 5.5}, {0.9, 11}, {0.97, 22}, {0.99, 40}, {0.999, 90}, {1, 300}}
)

func newRing(key uint64, n int64, sizes curve) ring {
	r, order := make(ring, n+1), newShuffle(key, n)
	for i := range n {
		r[i+1] = r[i] + sizes.at((float64(order.forward(i))+0.5)/float64(n))
	}
	return r
}

// sum returns the total of the first n sizes.
func (r ring) sum(n int64) int64 {
	length := int64(len(r) - 1)
	return n/length*r[length] + r[n%length]
}

// find returns the largest n whose sum is at most total.
func (r ring) find(total int64) int64 {
	length := int64(len(r) - 1)
	rest := total % r[length]
	return total/r[length]*length + int64(sort.Search(len(r), func(i int) bool { return r[i] > rest })) - 1
}

// dir is a directory's identity, which is the same in every snapshot.
type dir struct {
	*area
	n int64
}

func (d dir) number() int64 { return d.firstDir + d.n }

func (m *Model) dirByNumber(number int64) dir {
	a := m.areas[sort.Search(len(m.areas), func(i int) bool { return m.areas[i].firstDir > number })-1]
	return dir{a, number - a.firstDir}
}

func (m *Model) dirOfCell(cell int64) dir {
	a := m.areas[sort.Search(len(m.areas), func(i int) bool { return m.areas[i].firstCell > cell })-1]
	return dir{a, a.dirOfCell(cell - a.firstCell)}
}

// inoWindow is how many files with neighbouring serials share a range of inode
// numbers, as files that were written at about the same time do.
const inoWindow = 4096

// ino gives the inode number of a serial. Serials count the directories, then the
// cells' first two inodes, then their third. Both the windows and the numbers
// within each are shuffled.
func (m *Model) ino(serial int64) tree.Ino {
	if serial == 0 {
		return tree.Root
	}
	window := m.windows.forward(serial / inoWindow)
	return tree.Root + 1 + tree.Ino(window*inoWindow+m.within(window).forward(serial%inoWindow))
}

func (m *Model) within(window int64) shuffle {
	return newShuffle(m.key+uint64(window)*golden, inoWindow)
}

func (m *Model) serial(cell int64, inode int) int64 {
	if inode < 2 {
		return m.dirs + 2*cell + int64(inode)
	}
	return m.dirs + 2*m.cells + cell
}

// cellOfIno undoes ino and serial. It fails for all but the numbers of cells.
func (m *Model) cellOfIno(ino tree.Ino) (cell int64, inode int, ok bool) {
	n := int64(ino - tree.Root - 1)
	if n < 0 || n/inoWindow >= m.windows.n {
		return 0, 0, false
	}
	serial := m.windows.back(n/inoWindow)*inoWindow + m.within(n/inoWindow).back(n%inoWindow) - m.dirs
	if serial < 2*m.cells {
		return serial / 2, int(serial % 2), serial >= 0
	}
	return serial - 2*m.cells, 2, serial < cellInodes*m.cells
}
