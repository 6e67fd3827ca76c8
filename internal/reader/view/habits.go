package view

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"farsnap/internal/model/list"
)

// Many programs try other spellings of each name first, as Perl tries X.pmc before X.pm. A list has
// those lookups, but a front's loader must guess them from what the job has done so far.

const (
	// A habit must have come before leastHabit files, and before most.
	leastHabit = 4
	// Older files count for half after each habitFiles.
	habitFiles = 256
	// maxHabits bounds those that are counted, and maxGuesses those that a loader follows.
	maxHabits, maxGuesses = 64, 4
)

// habit is a lookup in a file's directory, of its name with another ending.
type habit struct{ ending, tried string }

// apply returns the name or path that is tried before a file's.
func (h habit) apply(file string) (string, bool) {
	stem, fits := strings.CutSuffix(file, h.ending)
	return stem + h.tried, fits && stem != "" && !strings.HasSuffix(stem, "/")
}

// habits counts before how many of a job's files each has come.
type habits struct {
	mu     sync.Mutex
	files  int
	counts map[habit]int
}

func (hs *habits) learn(steps []list.Step) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if hs.counts == nil {
		hs.counts = map[habit]int{}
	}
	for _, step := range steps {
		if step.Block > 0 {
			continue
		}
		for _, look := range step.Looks {
			same := list.SharedStart(look.Path, step.Path)
			h := habit{step.Path[same:], look.Path[same:]}
			if !look.Listed && !strings.Contains(h.ending+h.tried, "/") && (len(hs.counts) < maxHabits || hs.counts[h] > 0) {
				hs.counts[h]++
			}
		}
		if hs.files++; hs.files == habitFiles {
			hs.files /= 2
			for h := range hs.counts {
				if hs.counts[h] /= 2; hs.counts[h] == 0 {
					delete(hs.counts, h)
				}
			}
		}
	}
}

// usual returns the habits that the job has with most of its files.
func (hs *habits) usual() (usual []habit) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	for h, count := range hs.counts {
		if count >= leastHabit && 2*count > hs.files {
			usual = append(usual, h)
		}
	}
	slices.SortFunc(usual, func(a, b habit) int { return cmp.Compare(hs.counts[b], hs.counts[a]) })
	return usual[:min(len(usual), maxGuesses)]
}
