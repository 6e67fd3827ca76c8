package selection

import (
	"cmp"
	"slices"

	"farsnap/internal/model/tree"
)

// A loader's misses are a sample of its data set. So they show which files of a subtree belong to that: those that are
// like them, in the stretches of the subtree where they lie. journal/data-sets.md has the reasons for the figures.
const (
	// A data set's files are at most sizeSpread times as long as the longest in the sample.
	sizeSpread = 8
	// Kinds say nothing if over one file in oddShare of the sample is the only one of its kind.
	oddShare = 100
	// The job doesn't read what lies in a gap of over emptyGap times the sample's median one, but for margin times that at each end.
	// An even sample has such a gap once in millions.
	emptyGap, margin = 24, 3
	// maxProbes bounds the files that are kept to find how much is cold.
	maxProbes = 1024
)

// File is a regular file, as far as fetching it goes.
type File struct {
	tree.Stub
	Holes tree.Holes
}

// Point is a place in the walk of a subtree: how much lies before it.
type Point struct{ Files, Bytes int64 }

// Stretch is a part of that walk.
type Stretch struct{ From, To Point }

// DataSet is the part of a subtree that a job is taken to read.
type DataSet struct {
	Stretches    []Stretch // in order
	Files, Bytes int64
	// InOrder says that the job goes through the subtree by name, and that this is all that it has yet to pass.
	InOrder bool
	Probes  []File // evenly spaced
}

// Has reports whether the file at a place in the walk belongs to the set.
func (d *DataSet) Has(at int64) bool {
	_, found := slices.BinarySearchFunc(d.Stretches, at, func(s Stretch, at int64) int {
		if s.To.Files <= at {
			return -1
		}
		return max(cmp.Compare(s.From.Files, at), 0)
	})
	return found
}

// Census finds a data set in one walk of its subtree, in constant memory.
type Census struct {
	Point // how far it has come

	longest int64
	kinds   map[Kind]int     // nil if any will do
	turns   map[tree.Ino]int // when each of the sample was missed; they leave as they are found
	found   []sighting
	probes  []File // one in stride, from the first on
	stride  int64
}

type sighting struct {
	Point
	turn int
}

// NewCensus takes the files that a job has waited for, oldest first.
func NewCensus(sample []tree.Entry) *Census {
	c := &Census{kinds: map[Kind]int{}, turns: map[tree.Ino]int{}, stride: 1}
	for i := range sample {
		c.longest, c.turns[sample[i].Ino] = max(c.longest, sizeSpread*min(sample[i].Size, WholeBelow)), i
		c.kinds[KindOf(&sample[i])]++
	}
	odd := 0
	for _, files := range c.kinds {
		if files == 1 {
			odd++
		}
	}
	if odd*oddShare > len(sample) {
		c.kinds = nil
	}
	return c
}

// Takes reports whether a regular file is like those of the sample. The walk has only such files.
func (c *Census) Takes(e *tree.Entry) bool {
	return e.Size <= min(c.longest, WholeBelow) && (c.kinds == nil || c.kinds[KindOf(e)] > 0)
}

// Add takes the walk's next file.
func (c *Census) Add(f File) {
	if turn, missed := c.turns[f.Ino]; missed {
		c.found = append(c.found, sighting{c.Point, turn})
		delete(c.turns, f.Ino)
	}
	if c.Files%c.stride == 0 {
		if len(c.probes) == maxProbes {
			for i := range maxProbes / 2 {
				c.probes[i] = c.probes[2*i]
			}
			c.probes, c.stride = c.probes[:maxProbes/2], 2*c.stride
		}
		c.probes = append(c.probes, f)
	}
	c.Files, c.Bytes = c.Files+1, c.Bytes+f.Size
}

// DataSet is for the end of the walk.
func (c *Census) DataSet() (d DataSet) {
	if len(c.found) < 2 {
		return d
	}
	if from, inOrder := c.front(); inOrder {
		d.Stretches, d.InOrder = []Stretch{{from, c.Point}}, true
	} else {
		d.Stretches = c.stretches()
	}
	for _, s := range d.Stretches {
		d.Files, d.Bytes = d.Files+s.To.Files-s.From.Files, d.Bytes+s.To.Bytes-s.From.Bytes
	}
	for i, f := range c.probes {
		if d.Has(int64(i) * c.stride) {
			d.Probes = append(d.Probes, f)
		}
	}
	return d
}

// front returns where a job is that goes by name. Its latest misses are then the furthest, though parallel readers swap some.
func (c *Census) front() (from Point, inOrder bool) {
	turns := make([]int, len(c.found))
	for i, s := range c.found {
		turns[i] = s.turn
	}
	slices.Sort(turns)
	furthest, late := c.found[len(c.found)*3/4:], 0
	for _, s := range furthest {
		if s.turn >= turns[len(turns)/2] {
			late++
		}
	}
	return furthest[0].Point, 10*late >= 9*len(furthest)
}

// stretches leaves out the gaps that chance doesn't explain.
func (c *Census) stretches() (all []Stretch) {
	var gaps []int64
	for i, s := range c.found[1:] {
		gaps = append(gaps, s.Files-c.found[i].Files)
	}
	slices.Sort(gaps)
	usual := gaps[len(gaps)/2]
	from, last := Point{}, Point{}
	for i, next := range append(c.found, sighting{Point: c.Point}) {
		if gap := next.Files - last.Files; gap > emptyGap*usual {
			edge := Point{margin * usual, (next.Bytes - last.Bytes) / gap * margin * usual}
			if i > 0 {
				all = append(all, Stretch{from, Point{last.Files + edge.Files, last.Bytes + edge.Bytes}})
			}
			if i == len(c.found) {
				return all
			}
			from = Point{next.Files - edge.Files, next.Bytes - edge.Bytes}
		}
		last = next.Point
	}
	return append(all, Stretch{from, c.Point})
}
