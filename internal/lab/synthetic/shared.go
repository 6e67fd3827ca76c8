package synthetic

import (
	"math/rand/v2"
	"slices"
)

// stayPercent is the chance that a run of reads goes on in its directory. Runs
// also end with the directory, which brings the share of all reads down to half.
const stayPercent = 65

// commonPercent is the part of the reads with which all programs begin.
const commonPercent = 40

// SharedRead is one step of a job's start.
type SharedRead struct {
	// Missing is a path that doesn't exist, which the job tries first, as an
	// import tries other kinds of module.
	Missing string
	Path    string
	// File is nil if the file has been deleted.
	File *Entry
}

// SharedReads returns half of the shared set's files, in the one order in which
// all jobs read them. Every tree of a model has the same files in the same order,
// under their paths in that tree. The order is made of short runs from one
// directory, shuffled over the whole set.
func (t Tree) SharedReads() []SharedRead { return slices.Concat(t.sharedRuns(0)...) }

// ProgramReads is SharedReads for one of several programs. They begin alike, and
// then each takes the remaining runs in an order of its own. With Spec.Similar
// each reads its own environment.
func (t Tree) ProgramReads(program int) []SharedRead {
	var env int64
	if t.spec.Similar {
		env = int64(program)
	}
	runs := t.sharedRuns(env)
	own := runs
	for common := int64(0); common < t.sharedCells*commonPercent/100; own = own[1:] {
		common += int64(len(own[0]))
	}
	rand.New(rand.NewPCG(t.key, uint64(program)+1)).Shuffle(len(own), func(i, j int) { own[i], own[j] = own[j], own[i] })
	return slices.Concat(runs...)
}

func (t Tree) sharedRuns(env int64) [][]SharedRead {
	random := rand.New(rand.NewPCG(t.key, 0))
	var runs [][]SharedRead
	for number := env * t.sharedCells; number < (env+1)*t.sharedCells; {
		h := newHome(t.dirOfCell(number))
		var reads []SharedRead
		for ; number < h.high; number++ {
			for inode := range 2 {
				if t.sharedRank(number, inode)%2 == 0 {
					reads = append(reads, t.sharedRead(&h, number, inode))
				}
			}
		}
		random.Shuffle(len(reads), func(i, j int) { reads[i], reads[j] = reads[j], reads[i] })
		for len(reads) > 0 {
			n := 1
			for n < len(reads) && random.IntN(100) < stayPercent {
				n++
			}
			runs, reads = append(runs, reads[:n]), reads[n:]
		}
	}
	random.Shuffle(len(runs), func(i, j int) { runs[i], runs[j] = runs[j], runs[i] })
	return runs
}

func (t Tree) sharedRead(h *home, number int64, inode int) SharedRead {
	var read SharedRead
	c := t.cell(h.area, number)
	slot := c.inodes[inode].firstSlot()
	if c.inodes[inode].slots == 0 {
		// Deleted: the job tries its name, or gets the file that took the name.
		slot = t.At(0).cell(h.area, number).inodes[inode].firstSlot()
	}
	for i := range c.inodes {
		if c.inodes[i].slots>>slot&1 != 0 {
			read.File = new(Entry)
			t.setFile(read.File, h, &c, i)
		}
	}
	read.Path = string(h.appendName([]byte(t.dirPath(h.slotDir(number, slot))+"/"), &c, slot))
	read.Missing = read.Path + ".abi3.so"
	return read
}
