package lease

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// ErrWrong is the answer for what an audit at the source has found a snapshot to have wrong.
var ErrWrong = errors.New("the snapshot lacks a change that was made at the source")

// Wrong is what a pin's views must refuse. It never changes, and nil refuses nothing.
type Wrong struct {
	Omission *pb.Omission
	// Misled counts the findings of which the views may have shown a part.
	Misled int
	names  map[tree.Link]bool
	files  map[tree.Ino]bool
	dirs   map[tree.Ino]bool
}

// Name reports whether a lookup must fail.
func (w *Wrong) Name(dir tree.Ino, name string) bool {
	return w != nil && (w.File(dir) || w.names[tree.Link{Parent: dir, Name: name}])
}

// File reports whether any use of a file must fail.
func (w *Wrong) File(ino tree.Ino) bool { return w != nil && (w.Omission.Whole || w.files[ino]) }

// Listing reports whether listing a directory must fail.
func (w *Wrong) Listing(dir tree.Ino) bool { return w != nil && (w.File(dir) || w.dirs[dir]) }

// Wrong returns what is known so far. It only grows.
func (l *Lease) Wrong() *Wrong { return l.wrong.Load() }

// MoreWrong signals one receiver after Wrong has grown.
func (l *Lease) MoreWrong() <-chan struct{} { return l.moreWrong }

// Misled returns an error if the lease's views may have shown a file before it was found wrong.
func (l *Lease) Misled() error {
	if w := l.Wrong(); w == nil || w.Misled == 0 {
		return nil
	}
	return fmt.Errorf("an audit has found snapshot %d wrong where the job has looked: %w", l.pin.Snapshot.GetNumber(), ErrWrong)
}

// RecallWrong takes what is known before the lease has a view. A nil omission is none.
func (l *Lease) RecallWrong(omissions ...*pb.Omission) {
	for _, o := range omissions {
		l.hear(o, false)
	}
}

func (l *Lease) hearRenewed(omissions []*pb.Omission) {
	for _, o := range omissions {
		l.hear(o, true)
	}
}

func (l *Lease) hear(o *pb.Omission, mayMislead bool) {
	l.looks.mu.Lock()
	defer l.looks.mu.Unlock()
	known := cmp.Or(l.Wrong(), &Wrong{})
	news := o.Within(l.pin).Without(known.Omission)
	if news.IsEmpty() {
		return
	}
	w := &Wrong{
		Omission: &pb.Omission{First: o.First, Last: o.Last, Whole: news.Whole, Names: slices.Concat(known.Omission.GetNames(), news.Names)},
		Misled:   known.Misled, names: map[tree.Link]bool{}, files: map[tree.Ino]bool{}, dirs: map[tree.Ino]bool{},
	}
	if mayMislead && l.looks.reachLocked(news) {
		w.Misled++
	}
	for _, n := range w.Omission.Names {
		w.files[tree.Ino(n.Ino)] = n.Ino != 0
		w.names[n.Link()] = true
		if !n.Below && !n.Listed {
			w.dirs[tree.Ino(n.Parent)] = true
		}
	}
	l.wrong.Store(w)
	monitor.Signal(l.moreWrong)
	slog.Warn("an audit has found that the snapshot lacks changes, so those files give errors; see `farsnap status`", "snapshot", l.pin.Snapshot.GetNumber())
}

// mayBeWrongLocked reports whether the destination knows of a finding that the last renewal didn't.
func (m *Manager) mayBeWrongLocked() bool {
	return len(m.leases) > 0 && m.news.GetLastFound() > m.source.GetLastFound()
}
