package keep

import "farsnap/internal/model/tree"

// Conda's environments share most of their bytes by hard links. Remembering every file would take too much memory,
// so a rule remembers up to maxLinked names of those that have several, and are at least leastLinked long.
const leastLinked, maxLinked, linkBytes = 64 << 10, 1 << 16, 160

// links is what a rule remembers of such files.
type links struct {
	files    map[tree.Stub]linkedFile
	names    int
	repeated tally // of all but the first name of each
}

type linkedFile struct {
	tally
	names int
}

// distinct is the total with each remembered file once.
func (m *matches) distinct() tally {
	t := m.total
	t.add(m.links.repeated.negated())
	return t
}

// addFile counts a file that the step has matched.
func (s *step) addFile(a *tree.Attr) {
	t, stub, l := tallyOf(a), a.Stub(), &s.rule.links
	if s.count(t); a.Nlink < 2 || t.bytes < leastLinked || l.names == maxLinked {
		return
	}
	if l.files == nil {
		l.files = map[tree.Stub]linkedFile{}
	}
	if s.linked == nil {
		s.linked = map[tree.Stub]int{}
	}
	if l.files[stub].names > 0 {
		t = l.files[stub].tally
		l.repeated.add(t)
	}
	l.files[stub] = linkedFile{t, l.files[stub].names + 1}
	s.linked[stub]++
	l.names++
	s.rule.memory += linkBytes
}

// removeFile undoes addFile.
func (s *step) removeFile(a *tree.Attr) {
	if s.count(tallyOf(a).negated()); a.Nlink > 1 && s.linked[a.Stub()] > 0 {
		s.forgetName(a.Stub())
	}
}

func (s *step) forgetName(stub tree.Stub) {
	l := &s.rule.links
	if f := l.files[stub]; f.names > 1 {
		l.repeated.add(f.negated())
		l.files[stub] = linkedFile{f.tally, f.names - 1}
	} else {
		delete(l.files, stub)
	}
	if s.linked[stub]--; s.linked[stub] == 0 {
		delete(s.linked, stub)
	}
	l.names--
	s.rule.memory -= linkBytes
}

func (s *step) forgetNames() {
	for stub, names := range s.linked {
		for range names {
			s.forgetName(stub)
		}
	}
}
