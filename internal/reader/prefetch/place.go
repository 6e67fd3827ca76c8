package prefetch

import (
	"farsnap/internal/model/block"
	"farsnap/internal/model/list"
)

// Place is where on a list a view follows.
type Place struct {
	List, Home  uint64
	Cursor, End int64 // as far as it knows the list
	epoch       int
}

// Place returns the view's place, if it follows a list that seems to be its program's and has more to come.
func (f *Follower) Place() (Place, bool) {
	w := &f.window
	return Place{f.list, f.home, w.cursor, w.end, w.epoch}, f.list != 0 && !f.reports.front && f.backOff == 0 && w.end-w.cursor >= nearEnd
}

// Front reports whether the view extends its list.
func (f *Follower) Front() bool { return f.reports.front }

// Position returns where on the list of an earlier place a block is, if the view knows that.
func (f *Follower) Position(p Place, id block.ID) (at int64, known bool) {
	at, known = f.window.positions[list.MarkOf(id)]
	return at, known && p.epoch == f.window.epoch
}

// Pass is Read for a block that the job has probably read from the kernel's cache. That may move
// the view along its list, but goes on no report. It reports whether the block was new, and next on the list.
func (f *Follower) Pass(id block.ID) bool {
	if f.Seen(id) || !f.Listed(id) {
		return false
	}
	first, _ := f.Read(id, f.lastRead)
	return first
}

// Standing is what a follower knows of a position on its list.
type Standing int

// The standings, in the order that a position goes through them.
const (
	Distant Standing = iota // outside the window
	Coming                  // inside, and its pack hasn't come
	Landed                  // its pack has come, or never will
	Passed                  // by the job
	Left                    // The view has another place.
)

// Standing judges a position on the list of an earlier place.
func (f *Follower) Standing(p Place, at int64) Standing {
	w := &f.window
	switch {
	case p.epoch != w.epoch:
		return Left
	case at < w.cursor:
		return Passed
	case at >= w.end:
		return Distant
	}
	if s := w.segments[w.segmentAt(at)]; s.landed {
		return Landed
	} else if w.admits(s) {
		return Coming
	}
	return Distant
}
