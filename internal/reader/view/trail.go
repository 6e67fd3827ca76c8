package view

import (
	"slices"
	"sync"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
)

// trailNotes is how many blocks a trail remembers at least. A report has those of the last moments.
const trailNotes = 4 * list.MaxPath

// trail remembers by which names the job came to the blocks that the view may have to report.
type trail struct {
	view   *View
	habits habits

	mu           sync.Mutex
	looks        []look // since the last new block
	walking      bool   // they were too many
	newer, older map[list.Mark]note
}

// look is a list.Look. That of a listing has no name.
type look tree.Link

// note is a list.Step. The file has no name if the kernel had that from a listing.
type note struct {
	file  tree.Link
	looks []look
}

// look records a lookup of the job's, or with an empty name a listing.
func (t *trail) look(dir tree.Ino, name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.walking = t.walking || len(t.looks) == list.MaxLooks; t.walking {
		t.looks = t.looks[:0] // The last may name the next file.
	}
	t.looks = append(t.looks, look{dir, name})
}

// read records the first read of a block. One that is on the view's list won't be reported.
func (t *trail) read(id block.ID, file tree.Link, listed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !listed {
		if t.newer == nil || len(t.newer) == trailNotes {
			t.newer, t.older = map[list.Mark]note{}, t.newer
		}
		t.newer[list.MarkOf(id)] = note{file, slices.Clone(t.looks)}
	}
	t.looks, t.walking = t.looks[:0], false
}

func (t *trail) noteOf(id block.ID) note {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n, found := t.newer[list.MarkOf(id)]; found {
		return n
	}
	return t.older[list.MarkOf(id)]
}

// namesOf returns the names for a report's path.
func (t *trail) namesOf(packed []byte) []byte {
	v := t.view
	ids, _ := block.UnpackIDs(packed) // The policy has packed them.
	steps, dirs := make([]list.Step, len(ids)), map[tree.Ino]string{v.root.Ino: v.pin.Subtrees().Top()}
	var allowance list.Allowance
	for i, id := range ids {
		n, step := t.noteOf(id), &steps[i]
		if n.file.Name == "" {
			n.file.Name = t.nameOf(id.Stub.Ino, n)
		}
		if name, known := v.pathOf(n.file, dirs); known && n.file.Name != "" {
			step.Path, step.Block = name, id.Index
		}
		for _, l := range n.looks {
			if name, known := v.pathOf(tree.Link(l), dirs); known && l != look(n.file) {
				step.Looks = append(step.Looks, list.Look{Path: name, Listed: l.Name == ""})
			}
		}
		*step = allowance.Fit(*step)
	}
	t.habits.learn(steps)
	return list.PackSteps(steps)
}

// nameOf finds a file among the names that were just looked up, or else in its directory's first pages.
func (t *trail) nameOf(ino tree.Ino, n note) string {
	v := t.view
	dir := dirKey{v.version, n.file.Parent}
	for _, l := range slices.Backward(n.looks) {
		if _, p := v.host.pages.around(dir, l.Name); p != nil {
			if i, found := p.Find(l.Name); found && p.Ino(i) == ino {
				return l.Name
			}
		}
	}
	_, p := v.host.pages.around(dir, "")
	for pages := 1; p != nil; pages++ {
		for i := range p.Len() {
			if p.Ino(i) == ino {
				return p.Name(i)
			}
		}
		if !p.More || pages == maxRoutePages {
			break
		}
		_, p = v.host.pages.around(dir, p.Next().After+"\x00")
	}
	return ""
}
