package prefetch

import "farsnap/internal/model/list"

// overtakes reports whether the view has waited enough for fronts that read many files which it doesn't.
// Those may be cold, and then the list ends with one, and its last packs wait for one.
func (f *Follower) overtakes() bool {
	w := &f.window
	return f.credit < 0 && w.live && w.end-w.cursor < nearEnd && w.skipped(f.seen) >= list.Strays
}

// skipToEnd leaves out the list's last files once such a view reads beyond them. Only an offer from the end counts.
func (f *Follower) skipToEnd() {
	if len(f.path) > 0 && f.overtakes() {
		f.window.cursor = f.window.end
	}
}
