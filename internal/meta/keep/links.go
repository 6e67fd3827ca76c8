package keep

import "farsnap/internal/model/tree"

// A rule can match a file several times: under its hard links, or by paths that overlap. Remembering every file would
// take too much memory. So a directory that is taken whole stands for all other matches in it, and a rule remembers only
//
//   - the files that it has looked up by name, which cost a step anyway;
//   - up to maxNames of those that have hard links and are at least leastLinked long, or that a pattern among several paths matches;
//   - up to maxNamesInNeed, with hard links of any length, if it doesn't fit otherwise.
const leastLinked, maxNames, maxNamesInNeed, nameBytes = 64 << 10, 1 << 16, 1 << 19, 160

// links counts each of a rule's files once, as far as it remembers them.
type links struct {
	severalPaths bool

	files    map[fileKey]knownFile
	names    int // that listings have found
	dirs     map[tree.Ino]dirCount
	sum      tally
	unsorted int64 // the cost of the files that have hard links, and aren't remembered
}

// fileKey has no directory for a file with hard links.
type fileKey struct {
	stub tree.Stub
	dir  tree.Ino
}

func keyOf(e *tree.Entry) fileKey {
	if e.Nlink > 1 {
		return fileKey{stub: e.Stub()}
	}
	return fileKey{e.Stub(), e.Parent}
}

type knownFile struct {
	tally
	names int
}

// dirCount is what a rule matches in one directory.
type dirCount struct {
	some   tally // by patterns and names
	whole  tally // by all the steps that take every file
	takers int64 // how many of those have found any
}

func (d dirCount) distinct() tally {
	if d.takers == 0 {
		return d.some
	}
	return tally{d.whole.files / d.takers, d.whole.bytes / d.takers, d.whole.blocks / d.takers}
}

func (l *links) change(dir tree.Ino, by dirCount) {
	d := l.dirs[dir]
	l.sum.add(d.distinct().negated())
	d.some.add(by.some)
	d.whole.add(by.whole)
	d.takers += by.takers
	l.sum.add(d.distinct())
	if l.dirs[dir] = d; d == (dirCount{}) {
		delete(l.dirs, dir)
	}
}

func (m *matches) distinct() tally { return m.links.sum }

func (s *step) remembers(e *tree.Entry, t tally) bool {
	switch r := s.rule; {
	case s.each == nil && e.Nlink < 2:
		return true
	case r.inNeed && e.Nlink > 1:
		return r.links.names < maxNamesInNeed
	case e.Nlink > 1:
		return r.links.names < maxNames && t.bytes >= leastLinked
	default:
		return r.links.names < maxNames && !s.whole && r.links.severalPaths
	}
}

// addFile counts a file that the step has matched.
func (s *step) addFile(e *tree.Entry) {
	t, key, l := tallyOf(&e.Attr), keyOf(e), &s.rule.links
	if s.count(t); !s.remembers(e, t) {
		s.countLoose(e, t)
		return
	}
	f := l.files[key]
	if f.names++; f.names == 1 {
		f.tally = t
		l.change(key.dir, dirCount{some: t})
	}
	l.files[key] = f
	if s.countNames(1); s.each == nil {
		s.looked = append(s.looked, key)
		return
	} else if s.known == nil {
		s.known, s.rule.memory = map[fileKey]int{}, s.rule.memory+mapBytes
	}
	s.known[key]++
}

// removeFile undoes addFile.
func (s *step) removeFile(e *tree.Entry) {
	t := tallyOf(&e.Attr).negated()
	key := keyOf(e)
	if s.count(t); s.known[key] == 0 {
		s.countLoose(e, t)
		return
	}
	s.forgetName(key)
	if s.known[key]--; s.known[key] == 0 {
		delete(s.known, key)
	}
}

func (s *step) countNames(n int) {
	if s.each == nil {
		s.rule.memory += int64(n) * foundBytes
	} else {
		s.rule.links.names += n
		s.rule.memory += int64(n) * nameBytes
	}
}

// countLoose counts a file that isn't remembered.
func (s *step) countLoose(e *tree.Entry, t tally) {
	if s.addLoose(t); e.Nlink > 1 {
		s.unsorted += t.cost()
		s.rule.links.unsorted += t.cost()
	}
}

func (s *step) addLoose(t tally) {
	before := min(s.loose.files, 1)
	if s.loose.add(t); s.whole {
		s.rule.links.change(s.dir, dirCount{whole: t, takers: min(s.loose.files, 1) - before})
	} else {
		s.rule.links.change(s.dir, dirCount{some: t})
	}
}

func (s *step) forgetName(key fileKey) {
	l := &s.rule.links
	if f := l.files[key]; f.names > 1 {
		l.files[key] = knownFile{f.tally, f.names - 1}
	} else {
		delete(l.files, key)
		l.change(key.dir, dirCount{some: f.negated()})
	}
	s.countNames(-1)
}

// forgetFiles takes all of the step's out of rule.links.
func (s *step) forgetFiles() {
	for key, names := range s.known {
		for range names {
			s.forgetName(key)
		}
	}
	for _, key := range s.looked {
		s.forgetName(key)
	}
	if s.known != nil {
		s.rule.memory -= mapBytes
	}
	s.known, s.looked = nil, nil
	s.addLoose(s.loose.negated())
	s.rule.links.unsorted -= s.unsorted
	s.unsorted = 0
}
