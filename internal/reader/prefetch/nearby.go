package prefetch

import (
	"slices"

	"farsnap/internal/model/block"
	"farsnap/internal/model/selection"
	"farsnap/internal/model/tree"
)

// A fill must first be earned, and then takes seconds, in an order that was fixed at its start. So
// each wait for the source also brings an opening's worth of the files around it, ahead of any fill.
const (
	nearbyFiles = 256
	// nearbyEntries are looked at to find those.
	nearbyEntries = 4096
	// Each such guess uses up one of maxGuesses, and each file of theirs that the job opens gives one back.
	maxGuesses = 8
	// maxGuessed bounds the files that are remembered. They are forgotten all at once.
	maxGuessed = 1 << 16
)

// Lister calls visit with a directory's entries, until that returns false.
type Lister func(dir tree.Ino, visit func(*tree.Entry) bool)

// Nearby is a view's memory of its guesses at the files that its job will wait for next.
type Nearby struct {
	failed  int // guesses
	guessed map[tree.Ino]struct{}
	common  []tree.Ino // the directories that have all of the job's misses
}

// Opened notes the first read of a file.
func (n *Nearby) Opened(file tree.Ino) {
	if n.Guessed(file) {
		n.failed = max(n.failed-1, 0)
	}
}

// Guessed reports whether a file has been asked for.
func (n *Nearby) Guessed(file tree.Ino) bool {
	_, guessed := n.guessed[file]
	return guessed
}

// Missed takes the directories around a file that the job waits for, innermost first, and returns those
// to guess in, if any. A guess is never wider than where the job has been.
func (n *Nearby) Missed(file tree.Ino, around []tree.Ino) []tree.Ino {
	widest := max(slices.IndexFunc(around, func(dir tree.Ino) bool { return slices.Contains(n.common, dir) }), 0)
	if n.common = around[widest:]; n.failed == maxGuesses || n.Guessed(file) {
		return nil
	}
	return around[:widest+1]
}

// Asked notes a guess.
func (n *Nearby) Asked(ids []block.ID) {
	if n.guessed == nil || len(n.guessed) >= maxGuessed {
		n.guessed = map[tree.Ino]struct{}{}
	}
	for _, id := range ids {
		n.guessed[id.Stub.Ino] = struct{}{}
	}
	n.failed++
}

// Nearest returns the blocks of the small files of its kind that are nearest to a file: those that follow it in its
// directory, those before it, those below, and then the same for each directory above. lacks says which count.
func Nearest(file tree.Ino, around []tree.Ino, list Lister, lacks func(tree.Stub) bool) []block.ID {
	s := search{list: list, lacks: lacks, entries: nearbyEntries, files: nearbyFiles, bytes: opening}
	entries := s.read(around[0])
	at := slices.IndexFunc(entries, func(e tree.Entry) bool { return e.Ino == file })
	if at < 0 {
		return nil
	}
	s.kind = selection.KindOf(&entries[at])
	s.take(slices.Concat(entries[at+1:], entries[:at]), 0)
	for i := 1; i < len(around) && !s.done(); i++ {
		s.take(s.read(around[i]), around[i-1])
	}
	return s.found
}

type search struct {
	list  Lister
	lacks func(tree.Stub) bool
	kind  selection.Kind
	found []block.ID

	entries, files int // that are left
	bytes          int64
}

func (s *search) done() bool { return s.entries == 0 || s.files == 0 || s.bytes <= 0 }

func (s *search) read(dir tree.Ino) (entries []tree.Entry) {
	s.list(dir, func(e *tree.Entry) bool {
		entries, s.entries = append(entries, *e), s.entries-1
		return s.entries > 0
	})
	return entries
}

// take goes through some entries and all below them, level by level, but for one directory.
func (s *search) take(entries []tree.Entry, searched tree.Ino) {
	for dirs := []tree.Ino{}; ; entries, dirs = s.read(dirs[0]), dirs[1:] {
		for i := 0; i < len(entries) && s.files > 0 && s.bytes > 0; i++ {
			if e := &entries[i]; e.IsDir() && e.Ino != searched {
				dirs = append(dirs, e.Ino)
			} else if e.IsRegular() && e.Size > 0 && e.Size <= selection.FileStart && selection.KindOf(e) == s.kind && s.lacks(e.Stub()) {
				s.found = slices.AppendSeq(s.found, block.Data(e.Stub(), e.Holes))
				s.files, s.bytes = s.files-1, s.bytes-e.Size
			}
		}
		if len(dirs) == 0 || s.done() {
			return
		}
	}
}
