// Package selection chooses which blocks of a subtree are worth fetching for a job, and in what order. It does no I/O.
package selection

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

const (
	// FileStart is how much of every file is taken first.
	FileStart = 1 << 20
	// WholeBelow is the longest file whose rest may follow.
	WholeBelow = 64 << 20
	// shortFile is the longest that read-ahead asks for at once.
	shortFile = 4 << 20
)

// IsLong reports whether a file is one of those that Fill.Long means.
func IsLong(size int64) bool { return size > shortFile && size <= WholeBelow }

// Fill says which files of a subtree a job has earned.
type Fill struct {
	Dir       tree.Ino
	Since     uint64 // only contents that appeared after this snapshot
	Long      bool   // only the long files
	Followers int64  // views that wait for this one
	Loading   bool   // the job is loading a cold program
	Hydrated  bool   // no wait that earned it was for the source
	// Yields says that these are data, which the job has come to after its start. They take only link time and room that nobody else needs.
	Yields bool
	// HydrateOnly leaves the files in the stores, since a list or read-ahead will bring them from there.
	HydrateOnly bool
	// Shared keeps the files that the job has opened, for others that go by the same selection.
	Shared bool
}

// Files are foreign to a job if they come to over foreignBytes, and under one byte in
// familiarShare is in a file of a kind that it has read.
const foreignBytes, familiarShare = WholeBelow, 64

// Kind is what a file's name and mode say of its use.
type Kind struct {
	extension string // without a version, so that of libz.so.1.3 is "so"
	program   bool   // it has no extension, and may be run
}

// String differs for any two kinds.
func (k Kind) String() string { return fmt.Sprintf("%q %t", k.extension, k.program) }

var library = Kind{extension: "so"}

// IsCode reports whether such files are programs or shared libraries.
func (k Kind) IsCode() bool { return k.program || k == library }

// KindOf returns that of a regular file.
func KindOf(e *tree.Entry) Kind {
	name := strings.TrimRight(e.Name, ".0123456789")
	if dot := strings.LastIndexByte(name, '.'); dot > 0 {
		return Kind{extension: name[dot+1:]}
	}
	return Kind{program: e.Mode&0o111 != 0}
}

// Selection chooses a fill's blocks from the files of its subtree.
type Selection struct {
	fill    Fill
	folders map[tree.Ino]*folder
	kinds   map[Kind]*int // how many files of each the job has read
	files   int           // in all folders
	// telling says that it has read any. Until then, no kind is foreign.
	telling bool
}

type folder struct {
	files   []candidate
	folders []*folder
	parent  *folder
	visited bool // the job has read a file in it or below
}

// unfamiliar is further than any directory.
const unfamiliar = 1 << 30

type candidate struct {
	tree.Stub
	holes    tree.Holes
	distance int  // how many directories lie between it and one that the job has been in, plus unfamiliar if it is
	alike    *int // files of its kind that the job has read
}

func (c candidate) familiar() bool { return *c.alike > 0 }

// bulk is a coarse size. Within one, files go by inode: neighbours share their stores, and their place at the source.
func (c candidate) bulk() int {
	bulk, _ := slices.BinarySearch([]int64{64 << 10, FileStart, shortFile}, c.Size)
	return bulk
}

// New returns an empty one.
func New(fill Fill) *Selection {
	s := &Selection{fill: fill, folders: map[tree.Ino]*folder{fill.Dir: {}}, kinds: map[Kind]*int{}}
	if fill.Loading {
		s.kinds[library] = new(1)
	}
	return s
}

// Add takes an entry of the subtree, after that of its directory. opened says that the job has read from it.
func (s *Selection) Add(e *tree.Entry, opened bool) {
	in := s.folders[e.Parent]
	if e.IsDir() {
		s.folders[e.Ino] = &folder{parent: in}
		in.folders = append(in.folders, s.folders[e.Ino])
	}
	if !e.IsRegular() || e.Size == 0 || s.fill.Long && !IsLong(e.Size) {
		return
	}
	k := KindOf(e)
	alike := s.kinds[k]
	if alike == nil {
		alike = new(0)
		s.kinds[Kind{strings.Clone(k.extension), k.program}] = alike
	}
	if opened {
		*alike++
		s.telling = true
		for up := in; up != nil && !up.visited; up = up.parent {
			up.visited = true
		}
	}
	changed := s.fill.Since == 0 || e.Version.Number > s.fill.Since
	if changed && (!opened || s.fill.Shared) {
		in.files = append(in.files, candidate{e.Stub(), e.Holes, 0, alike})
		s.files++
	}
}

// gather appends the files under a directory, but for foreign ones, such as a data set that lies beside an
// environment. It judges the directory's own files, and then all that is left of the subtree.
func (s *Selection) gather(files []candidate, dir *folder, distance int) []candidate {
	if !dir.visited {
		distance++
	}
	from := len(files)
	for _, file := range dir.files {
		if file.distance = distance; !file.familiar() {
			file.distance += unfamiliar
		}
		files = append(files, file)
	}
	files = s.withoutForeign(files, from)
	for _, below := range dir.folders {
		files = s.gather(files, below, distance)
	}
	return s.withoutForeign(files, from)
}

func (s *Selection) withoutForeign(files []candidate, from int) []candidate {
	var bytes, familiar int64
	for _, file := range files[from:] {
		if bytes += min(file.Size, WholeBelow); file.familiar() {
			familiar += min(file.Size, WholeBelow)
		}
	}
	if !s.telling || bytes <= foreignBytes || familiar*familiarShare >= bytes {
		return files
	}
	return files[:from+len(slices.DeleteFunc(files[from:], func(file candidate) bool { return !file.familiar() }))]
}

// withRests returns the files that come whole. Waits for short files say little of long ones, which are most of a
// data set's bytes. So those may add as much as the short ones have, for each view that a missing one would hold up.
func (s *Selection) withRests(files []candidate) (whole []candidate) {
	allowance := int64(WholeBelow)
	for _, file := range files {
		if file.Size <= shortFile {
			allowance += file.Size * (1 + s.fill.Followers)
		}
	}
	for _, file := range files {
		if IsLong(file.Size) && (file.Size <= allowance) {
			whole, allowance = append(whole, file), allowance-file.Size
		} else if file.Size > FileStart && file.Size <= shortFile {
			whole = append(whole, file)
		}
	}
	return whole
}

// Blocks yields the fill's blocks, which may be millions, without the holes. It takes the start of each file, and then
// the rest of some. Small files of the kinds that the job reads come first: each saves a round
// trip, so those give the most for their bytes. Long files come whole and by name, as they tend to be read.
func (s *Selection) Blocks() iter.Seq[block.ID] {
	files, start := s.gather(make([]candidate, 0, s.files), s.folders[s.fill.Dir], 0), int64(WholeBelow)
	s.folders = nil
	if !s.fill.Long {
		slices.SortFunc(files, func(a, b candidate) int {
			switch {
			case a.distance != b.distance:
				return a.distance - b.distance
			case a.bulk() != b.bulk():
				return a.bulk() - b.bulk()
			}
			return cmp.Compare(a.Ino, b.Ino)
		})
		files, start = slices.CompactFunc(files, func(a, b candidate) bool { return a.Stub == b.Stub }), FileStart
	}
	return func(yield func(block.ID) bool) {
		span := func(file candidate, from, to int64) bool {
			for id := range block.Data(file.Stub, file.holes) {
				if id.Offset() >= to {
					break
				} else if id.Offset() >= from && !yield(id) {
					return false
				}
			}
			return true
		}
		for _, file := range files {
			if !span(file, 0, start) {
				return
			}
		}
		for _, file := range s.withRests(files) {
			if !span(file, start, WholeBelow) {
				return
			}
		}
	}
}
