package keep

import (
	"container/list"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

// About how much memory a step takes with its directory's entry, a watch, a file that a step has looked up, and a small map.
const stepBytes, watchBytes, foundBytes, mapBytes = 512, 128, 256, 512

// blockOverhead is what a store spends on a block beside its bytes.
const blockOverhead = block.HeaderSize + 128

// tally adds up files. One that is matched in two ways counts twice.
type tally struct{ files, bytes, blocks int64 }

// hugeFile is more than any site has room for, and keeps sums from overflowing.
const hugeFile = 1 << 56

func tallyOf(file *tree.Attr) (t tally) {
	for data := range file.Holes.Data(tree.Range{End: file.Size}) {
		t.bytes += data.Len()
	}
	for first, end := range block.Runs(file.Stub(), file.Holes) {
		t.blocks += end - first
	}
	return tally{1, min(t.bytes, hugeFile), t.blocks}
}

func (t tally) negated() tally { return tally{-t.files, -t.bytes, -t.blocks} }

func (t *tally) add(o tally) { *t = tally{t.files + o.files, t.bytes + o.bytes, t.blocks + o.blocks} }

// cost is the room that one copy takes, if it doesn't compress.
func (t tally) cost() int64 { return t.bytes + t.blocks*blockOverhead }

// step is one piece of matching a rule: some lookups, or the listing of one directory. Each
// watches what it has read, so that a diff repeats only the steps and entries that it touches.
type step struct {
	rule *rule
	run  func() error // the lookups

	dir   tree.Ino
	each  func(*tree.Entry) error // nil unless it is a listing; reads nothing more
	after string                  // the last name listed so far
	whole bool                    // it takes every file that the rule may read
	sweep *sweep

	done, dropped bool
	unfetched     bool               // it is in rule.unfetched
	below         map[string][]*step // by the entry that led to them
	found         []file             // by the lookups
	own           tally
	known         map[fileKey]int // a listing's part of rule.links
	looked        []fileKey       // the lookups' part, which goes only as a whole
	loose         tally           // of own, what isn't among those
	unsorted      int64           // see links
	watches       []watch
}

// sweep is a directory that a path has matched. As for a warm, the links below it are
// followed only while it has no regular files.
type sweep struct {
	top    *step
	files  int64
	follow func() error
}

// linksName files the step that follows a sweep's links under its top. No entry has that name.
const linksName = "/"

// file is the contents that a step has matched.
type file struct {
	stub  tree.Stub
	holes tree.Holes
}

func (s *step) count(t tally) {
	s.own.add(t)
	s.rule.total.add(t)
	s.rule.overflowed = s.rule.overflowed || s.rule.total.bytes >= hugeFile
	if w := s.sweep; w != nil {
		if w.files += t.files; w.files == 0 || w.files == t.files {
			s.rule.unsettled[w] = true
		}
	}
}

// add queues a step that follows from one of this one's entries.
func (s *step) add(name string, next *step) *step {
	if s.below == nil {
		s.below = map[string][]*step{}
		s.rule.memory += s.belowBytes()
	}
	r := s.rule
	next.rule, s.below[name], r.todo, r.memory = r, append(s.below[name], next), append(r.todo, next), r.memory+stepBytes
	return next
}

// belowBytes is what the map of the following steps takes. A listing's is in stepBytes, since most directories have none.
func (s *step) belowBytes() int64 {
	if s.below == nil || s.each != nil {
		return 0
	}
	return mapBytes
}

// walk visits the step and all that follow from it. It doesn't recurse, since a tree can be of any depth.
func (s *step) walk(visit func(*step)) {
	for stack := []*step{s}; len(stack) > 0; {
		s, stack = stack[len(stack)-1], stack[:len(stack)-1]
		for _, next := range s.below {
			stack = append(stack, next...)
		}
		visit(s)
	}
}

// watchers has the steps that have looked a name up, or with no name, listed a directory.
type watchers map[tree.Link]*list.List

type watch struct {
	link  tree.Link
	place *list.Element
}

func (w watchers) add(s *step, link tree.Link) {
	if w[link] == nil {
		w[link] = list.New()
	}
	s.watches, s.rule.memory = append(s.watches, watch{link, w[link].PushBack(s)}), s.rule.memory+watchBytes
}

func (w watchers) of(link tree.Link) (steps []*step) {
	if all := w[link]; all != nil {
		for e := all.Front(); e != nil; e = e.Next() {
			steps = append(steps, e.Value.(*step))
		}
	}
	return steps
}

// undo makes a step as if it had never been taken.
func (w watchers) undo(top *step) {
	top.walk(func(s *step) {
		for _, watch := range s.watches {
			if w[watch.link].Remove(watch.place); w[watch.link].Len() == 0 {
				delete(w, watch.link)
			}
		}
		s.count(s.own.negated())
		s.forgetFiles()
		if s.rule.memory -= watchBytes*int64(len(s.watches)) + s.belowBytes(); s != top {
			s.dropped, s.rule.memory = true, s.rule.memory-stepBytes
		}
		s.watches, s.below, s.found, s.after, s.done = nil, nil, nil, "", false
	})
}

// drop forgets all that followed from one of a step's entries.
func (w watchers) drop(s *step, name string) {
	for _, next := range s.below[name] {
		w.undo(next)
		next.dropped, s.rule.memory = true, s.rule.memory-stepBytes
	}
	delete(s.below, name)
}
