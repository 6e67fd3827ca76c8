package view

import (
	"path"
	"slices"
	"sync"
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
)

// A front has no list to say which files of its region it will read, or when. So its loader looks them all up, and
// pushes the small ones as they arrive. The front's list must have only the blocks that the job has read, and news
// names just a file (heard.go). So a large one is only looked up, as is one in a directory that isn't watched.

const (
	maxQueuedRegions = 16
	maxSurveyed      = 1 << 17 // files of a region
	// surveyedFile is the largest that a front's loader pushes.
	surveyedFile = 1 << 20
	// surveyFiles are given to one hand.
	surveyFiles = 64
	// arrivalInterval is how often the files of a region that is on its way are looked for.
	arrivalInterval = 20 * time.Millisecond
)

// region is a subtree that is being filled.
type region struct {
	dir    tree.Ino
	filled chan struct{}
}

// surveyed is a file of a region.
type surveyed struct {
	path string
	name tree.Link
	stub tree.Stub
}

// runOver has a front's loader go over a region. The caller is about to fill that, and then calls filled.
func (u *guiding) runOver(dir tree.Ino) (filled func()) {
	r := region{dir, make(chan struct{})}
	select {
	case u.regions <- r:
	default:
	}
	return func() { close(r.filled) }
}

func (u *guiding) surveyRegions() {
	for {
		select {
		case r := <-u.regions:
			u.survey(r)
		case <-u.view.ctx.Done():
			return
		}
	}
}

// survey keeps to one loader, since the watches end with that.
func (u *guiding) survey(r region) {
	if !u.follow.isFront() {
		return
	}
	s := u.join(true)
	if s == nil {
		return
	}
	defer s.batches.Done()
	files := u.filesOf(r.dir)
	watched := u.watch(s, files)
	pushable := func(f surveyed) bool { return f.stub.Size <= surveyedFile && watched[f.name.Parent] }
	u.heard.expect(s, slices.DeleteFunc(slices.Clone(files), func(f surveyed) bool { return !pushable(f) }))
	for first, last := true, false; len(files) > 0 && !last; first = false {
		select {
		case <-r.filled:
			last = true
		case <-time.After(arrivalInterval):
		}
		var due, awaited []surveyed
		for _, f := range files {
			arrived := !pushable(f) || u.hasWhole(f.stub)
			if !arrived {
				awaited = append(awaited, f)
			}
			if arrived || first {
				due = append(due, f)
			}
		}
		if files = awaited; !u.give(s, due) {
			return
		}
	}
}

// watch returns the directories of those files in which the view hears what the job opens.
func (u *guiding) watch(s *shift, files []surveyed) map[tree.Ino]bool {
	watched := map[tree.Ino]bool{}
	var errands []list.Errand
	for _, f := range files {
		if _, asked := watched[f.name.Parent]; !asked {
			watched[f.name.Parent] = false
			errands = append(errands, list.Errand{Path: path.Dir(f.path), Watch: f.name.Parent})
		}
	}
	if inParallel(u, s, errands, func(batch []list.Errand) []list.Errand { return batch }) {
		for _, e := range errands {
			watched[e.Watch] = true
		}
	}
	return watched
}

// inParallel has the hands run the errands of a few items each. It reports whether the loader is still of use to a front.
func inParallel[T any](u *guiding, s *shift, items []T, errandsOf func([]T) []list.Errand) bool {
	var all sync.WaitGroup
	useful := func() bool { return s.ctx.Err() == nil && u.follow.isFront() }
	whole := true
	for batch := range slices.Chunk(items, surveyFiles) {
		all.Add(1)
		if whole = useful() && u.spawn(func() { defer all.Done(); u.loadIn(s, errandsOf(batch)) }); !whole {
			all.Done()
			break
		}
	}
	all.Wait()
	return whole && useful()
}

func blocksOf(file tree.Stub, to []block.ID) []block.ID { return block.Span(to, file, 0, file.Size) }

func (u *guiding) hasWhole(file tree.Stub) bool {
	lacks := func(id block.ID) bool { return !u.view.host.hasLocal(id) }
	return !slices.ContainsFunc(blocksOf(file, make([]block.ID, 0, surveyedFile/block.Size)), lacks)
}

// give has the loader look files up, and push those that have arrived and whose opening will be heard.
func (u *guiding) give(s *shift, files []surveyed) bool {
	habits := u.trail.habits.usual()
	return inParallel(u, s, files, func(batch []surveyed) (errands []list.Errand) {
		for _, f := range batch {
			switch {
			case u.follow.hasOpened(f.stub):
			case f.stub.Size <= surveyedFile && u.hasWhole(f.stub) && u.heard.claim(f.name, habits):
				for _, h := range habits {
					if tried, fits := h.apply(f.path); fits {
						errands = append(errands, list.Errand{Path: tried})
					}
				}
				for _, id := range blocksOf(f.stub, nil) {
					errands = append(errands, list.Errand{Path: f.path, File: f.stub, Part: wholeOf(id)})
				}
			default:
				errands = append(errands, list.Errand{Path: f.path, File: f.stub})
			}
		}
		return errands
	})
}

// filesOf returns the files below a directory that a loader can push.
func (u *guiding) filesOf(dir tree.Ino) (files []surveyed) {
	v := u.view
	top, known := v.pathOf(tree.Link{Parent: dir}, map[tree.Ino]string{v.root.Ino: "."})
	if !known {
		return nil
	}
	v.walkGuessable(v.ctx, dir, func(name []byte, e *tree.Entry) bool {
		if e.IsRegular() && e.Size > 0 && e.Holes == "" && !e.IsCovered() && len(files) < maxSurveyed && len(top)+len(name) < list.MaxPathBytes {
			whole := path.Join(top, string(name))
			files = append(files, surveyed{whole, tree.Link{Parent: e.Parent, Name: path.Base(whole)}, e.Stub()})
		}
		return len(files) < maxSurveyed
	})
	return files
}
