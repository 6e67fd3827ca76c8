package view

import (
	"os"
	"path"
	"slices"
	"sync"
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
	"farsnap/internal/model/tree"
)

// A front has no list to say which files of its region it will read, or when. So its loader looks them all up, and
// pushes them as they arrive. The front's list must have just the files that the job reads, in order. So the first
// page of each is a mark, which the view keeps unpacked. Which blocks of a long file are read must show too, so that isn't pushed.

const (
	maxQueuedRegions = 16
	maxSurveyed      = 1 << 17 // files of a region
	// The loader pushes the files of over leastSurveyed bytes, which cost the job more than a mark does, up to mostSurveyed.
	leastSurveyed, mostSurveyed = 16 << 10, 1 << 20
	// surveyErrands are given to one hand.
	surveyErrands = 64
	// arrivalInterval is how often the files of a region that is on its way are looked for.
	arrivalInterval = 20 * time.Millisecond
	// headLifetime is how long marks stay unpacked after the last was made.
	headLifetime = 2 * time.Minute
)

// region is a subtree that is being filled.
type region struct {
	dir    tree.Ino
	filled chan struct{}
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

func (u *guiding) survey(r region) {
	if !u.follow.isFront() {
		return
	}
	files := u.filesOf(r.dir)
	if !u.giveAll(slices.Clone(files)) {
		return
	}
	files = slices.DeleteFunc(files, func(e list.Errand) bool { return e.File.Size <= leastSurveyed || e.File.Size > mostSurveyed })
	for last := false; len(files) > 0 && !last; {
		select {
		case <-r.filled:
			last = true
		case <-time.After(arrivalInterval):
		}
		var errands []list.Errand
		files = slices.DeleteFunc(files, func(file list.Errand) (arrived bool) {
			errands, arrived = u.appendPushes(errands, file)
			return arrived
		})
		if !u.giveAll(errands) {
			return
		}
	}
}

// giveAll reports false if the view has stopped being a front.
func (u *guiding) giveAll(errands []list.Errand) bool {
	for batch := range slices.Chunk(errands, surveyErrands) {
		opened := func(e list.Errand) bool { return u.follow.hasOpened(e.File) }
		if !u.follow.isFront() || !u.spawn(func() { u.load(slices.DeleteFunc(batch, opened)) }) {
			return false
		}
	}
	return true
}

// appendPushes adds an errand for each block of a file, once all have arrived.
func (u *guiding) appendPushes(errands []list.Errand, file list.Errand) (_ []list.Errand, arrived bool) {
	ids := block.Span(make([]block.ID, 0, mostSurveyed/block.Size), file.File, 0, file.File.Size)
	for _, id := range ids {
		if !u.view.host.hasLocal(id) {
			return errands, false
		}
	}
	if u.heads.reserve(file.File, u.view.host.memory.Capacity()/8) {
		for _, id := range ids {
			file.Part, file.Marked = wholeOf(id), id.Index == 0
			errands = append(errands, file)
		}
	}
	return errands, true
}

// filesOf returns an errand that looks up each file below a directory.
func (u *guiding) filesOf(dir tree.Ino) (files []list.Errand) {
	v := u.view
	top, known := v.pathOf(tree.Link{Parent: dir}, map[tree.Ino]string{v.root.Ino: "."})
	if !known {
		return nil
	}
	v.walkGuessable(v.ctx, dir, func(name []byte, e *tree.Entry) bool {
		if e.IsRegular() && e.Size > 0 && e.Holes == "" && !e.IsCovered() && len(files) < maxSurveyed && len(top)+len(name) < list.MaxPathBytes {
			files = append(files, list.Errand{Path: path.Join(top, string(name)), File: e.Stub()})
		}
		return len(files) < maxSurveyed
	})
	return files
}

// heads has the first pages of the files that a front's loader has pushed, until the job reads them.
type heads struct {
	mu     sync.Mutex
	pages  map[tree.Stub][]byte // nil for one that is only reserved
	expiry *time.Timer
}

var pageSize = os.Getpagesize()

// reserve reports whether there is room for a file's head within so many bytes, and it has none yet.
func (h *heads) reserve(file tree.Stub, room int64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if _, has := h.pages[file]; has || int64(len(h.pages)*pageSize) >= room {
		return false
	} else if h.pages == nil {
		h.pages, h.expiry = map[tree.Stub][]byte{}, time.AfterFunc(headLifetime, h.clear)
	}
	h.expiry.Reset(headLifetime)
	h.pages[file] = nil
	return true
}

func (h *heads) clear() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.pages != nil {
		h.pages = nil
		h.expiry.Stop()
	}
}

// keep takes the start of a file, and reports whether the rest is still worth pushing.
func (h *heads) keep(file tree.Stub, start []byte) bool {
	if len(start) <= pageSize {
		return false
	}
	page := slices.Clone(start[:pageSize])
	h.mu.Lock()
	defer h.mu.Unlock()
	_, reserved := h.pages[file]
	if reserved {
		h.pages[file] = page
	}
	return reserved
}

func (h *heads) take(file tree.Stub) []byte {
	h.mu.Lock()
	defer h.mu.Unlock()
	page := h.pages[file]
	delete(h.pages, file)
	return page
}

// readHead answers the read of a front's mark, and takes it for a read of the whole file.
func (u *guiding) readHead(e *readEvent, into []byte) bool {
	file := e.file.Stub
	if u.start == nil || e.part.Start != 0 || file.Size <= leastSurveyed || file.Size > mostSurveyed {
		return false
	}
	page := u.heads.take(file)
	if len(into) != len(page) { // The kernel lacks more than the mark.
		return false
	}
	copy(into, page)
	ids := block.Span(make([]block.ID, 0, mostSurveyed/block.Size), file, 0, file.Size)
	u.follow.noteRead(ids, tree.Link{Parent: e.dir}, e.at)
	for _, id := range ids {
		u.view.host.memory.Touch(id)
	}
	u.credit(file.Size - int64(len(page)))
	return true
}
