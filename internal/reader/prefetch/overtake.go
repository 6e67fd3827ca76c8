package prefetch

import "farsnap/internal/model/list"

// skipToEnd leaves out the list's last files for a view that skips many, reads beyond them, and has waited
// enough. Only an offer from the end counts, and cold fronts' lists mostly end with the file that they wait for.
func (f *Follower) skipToEnd() {
	if w := &f.window; len(f.path) > 0 && f.credit < 0 && w.live && w.end-w.cursor < nearEnd && w.skipped(f.seen) >= list.Strays {
		w.cursor = max(w.cursor, w.end)
	}
}
