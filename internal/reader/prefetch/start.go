package prefetch

import (
	"slices"

	"farsnap/internal/model/tree"
)

// Look-ahead passes other work on the link, and may evict, because a job can do nothing until it has its program. That
// doesn't hold for the data which it goes on to read, and hundreds of such jobs would keep the rest from starting.
const (
	// StartBytes is what a job has read once it has shown where its program lies.
	StartBytes = 64 << 20
	// maxStartDirs of the directories in which it read those are remembered.
	maxStartDirs = 256
	// A directory is a program's if the job began by reading in so many of its subdirectories.
	programDirs = 3
)

// Start is the directories in which a job began.
type Start struct{ dirs []tree.Ino }

// Read notes a read in a directory, before the job had read StartBytes.
func (s *Start) Read(dir tree.Ino) {
	if len(s.dirs) < maxStartDirs && !slices.Contains(s.dirs, dir) {
		s.dirs = append(s.dirs, dir)
	}
}

// Program returns where the job's program lies. around gives a directory and those above it, innermost first.
func (s Start) Program(around func(tree.Ino) []tree.Ino) Program {
	p := Program{}
	for _, dir := range s.dirs {
		below := 0
		for _, dir := range around(dir) {
			_, known := p[dir]
			if p[dir] += below; known {
				break
			}
			below = 1
		}
	}
	return p
}

// Program has the directories at or below which a job began, and in how many subdirectories of each it did.
type Program map[tree.Ino]int

// Has reports whether the first of some nested directories may hold more of the program.
func (p Program) Has(around []tree.Ino) bool {
	for i, dir := range around {
		if below, began := p[dir]; began && i == 0 || below >= programDirs {
			return true
		}
	}
	return false
}
