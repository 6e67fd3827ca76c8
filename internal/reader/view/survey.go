package view

import (
	"context"
	"path"
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
)

// A front has no list to say which files of its region it will read, or when. So its runner reads all
// the small ones as they arrive. The front's list must have only the blocks that the job has read,
// which nothing tells for a file that the runner has put in the kernel. So a large one is only looked up.

const (
	maxQueuedRegions = 16
	// surveyedFile is the largest file of a region that a runner reads.
	surveyedFile = 1 << 20
	// arrivalInterval is how often the files of a region that is on its way are looked for.
	arrivalInterval = 20 * time.Millisecond
)

// region is a subtree that is being filled.
type region struct {
	dir    tree.Ino
	filled chan struct{}
}

// runOver has a front's runner go over a region. The caller is about to fill that, and then calls filled.
func (u *guiding) runOver(dir tree.Ino) (filled func()) {
	r := region{dir, make(chan struct{})}
	select {
	case u.regions <- r:
		u.follow.Update(func() {})
	default:
	}
	return func() { close(r.filled) }
}

// surveyRegions returns once the runner has ended.
func (g *given) surveyRegions(ctx context.Context) {
	for err := error(nil); err == nil; {
		select {
		case r := <-g.regions:
			err = g.survey(ctx, r)
		case <-ctx.Done():
			return
		}
	}
}

func (g *given) survey(ctx context.Context, r region) error {
	if !g.follow.isFront() {
		return nil
	}
	var batch errands
	for files, last := g.filesOf(ctx, r.dir), false; len(files) > 0 && !last; {
		select {
		case <-r.filled:
			last = true
		case <-time.After(arrivalInterval):
		}
		awaited, habits := files[:0], g.trail.habits.usual()
		for _, file := range files {
			if !g.giveWhole(&batch, file, habits) {
				awaited = append(awaited, file)
			} else if len(batch) < batchErrands {
				continue
			} else if err := g.send(ctx, &batch); err != nil || !g.follow.isFront() {
				return err
			}
		}
		if err := g.send(ctx, &batch); err != nil {
			return err
		}
		files = awaited
	}
	return nil
}

// giveWhole adds a file's errands, and reports false if its blocks have yet to come.
func (g *given) giveWhole(batch *errands, file stop, habits []habit) bool {
	stub := file.id.Stub
	if stub.Size > surveyedFile {
		*batch = append(*batch, list.Errand{Task: list.LookUp, Path: file.path})
		return true
	}
	ids := block.Span(make([]block.ID, 0, surveyedFile/block.Size), stub, 0, stub.Size)
	for _, id := range ids {
		if !g.view.host.hasLocal(id) {
			return false
		}
	}
	for _, file.id = range ids {
		g.give(batch, file, habits, false)
	}
	return true
}

// filesOf returns a stop at the first block of each file below a directory.
func (u *guiding) filesOf(ctx context.Context, dir tree.Ino) (files []stop) {
	v := u.view
	top, known := v.pathOf(tree.Link{Parent: dir}, map[tree.Ino]string{v.root.Ino: "."})
	if !known {
		return nil
	}
	v.walkGuessable(ctx, dir, func(name []byte, e *tree.Entry) bool {
		if e.IsRegular() && e.Size > 0 && e.Holes == "" && len(files) < maxGiven && len(top)+len(name) < list.MaxPathBytes {
			_, p := v.host.pages.around(dirKey{v.version, e.Parent}, "")
			whole := path.Join(top, string(name))
			files = append(files, stop{path: whole, name: tree.Link{Parent: e.Parent, Name: path.Base(whole)}, id: block.ID{Stub: e.Stub()}, shortDir: isShort(p)})
		}
		return len(files) < maxGiven
	})
	return files
}
