package lease

import (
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
	names    map[tree.Link]bool
	files    map[tree.Ino]bool
	dirs     map[tree.Ino]bool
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

// Misled returns an error if more is known to be wrong than at the lease's start, since its views may have shown that.
func (l *Lease) Misled() error {
	if l.Wrong() == l.wrongAtFirst {
		return nil
	}
	return fmt.Errorf("an audit has found snapshot %d wrong after its files could be used: %w", l.pin.Snapshot.GetNumber(), ErrWrong)
}

// RecallWrong takes what is known before the lease has a view. A nil omission is none.
func (l *Lease) RecallWrong(omissions ...*pb.Omission) {
	l.manager.mu.Lock()
	defer l.manager.mu.Unlock()
	renewed := l.Wrong() != nil // That may have brought news.
	if l.hearLocked(omissions); !renewed {
		l.wrongAtFirst = l.Wrong()
	}
}

func (l *Lease) hearLocked(omissions []*pb.Omission) {
	for _, o := range omissions {
		var known *pb.Omission
		if w := l.Wrong(); w != nil {
			known = w.Omission
		}
		if o = o.Within(l.pin); known.Covers(o) {
			continue
		}
		w := &Wrong{
			Omission: &pb.Omission{First: o.First, Last: o.Last, Whole: o.Whole, Names: slices.Concat(known.GetNames(), o.Names)},
			names:    map[tree.Link]bool{}, files: map[tree.Ino]bool{}, dirs: map[tree.Ino]bool{},
		}
		for _, n := range w.Omission.Names {
			w.names[n.Link()], w.dirs[tree.Ino(n.Parent)] = true, true
			w.files[tree.Ino(n.Ino)] = n.Ino != 0
		}
		l.wrong.Store(w)
		monitor.Signal(l.moreWrong)
		slog.Warn("an audit has found that the snapshot lacks changes, so those files give errors; see `farsnap status`", "snapshot", l.pin.Snapshot.GetNumber())
	}
}
