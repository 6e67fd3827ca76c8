package source

import (
	"context"
	"errors"
	"log/slog"

	"github.com/google/uuid"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// CompareListing implements audit.Source. It keeps the snapshot held meanwhile,
// since a listing can outlast many intervals.
func (s *daemon) CompareListing(ctx context.Context, progress func(done, total int64)) (string, error) {
	var newest tree.Snapshot
	s.mu.Update(func() {
		if n := s.history.Newest(); driver.SetOf(s.held)[n.UUID] {
			newest, s.audited = n, n.UUID
		}
	})
	if newest.Number == 0 {
		return "", errors.New("the source holds no snapshot that its catalog knows; run `farsnap snapshot` first")
	}
	defer s.mu.Update(func() { s.audited = uuid.Nil })
	return s.publisher.Compare(ctx, newest, progress)
}

// Rescan implements audit.Source. A driver that missed a change of attributes may
// have missed one of contents, so nothing of the old catalog is trusted.
func (s *daemon) Rescan(ctx context.Context) bool {
	s.mu.Update(func() { s.setMustScanLocked(true) })
	_, _ = s.requestRound(ctx, false) // The status shows a failure.
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.loop.mustScan
}

// rescanFile carries that order across a restart.
const rescanFile = "rescan"

func (s *daemon) setMustScanLocked(must bool) {
	if must == s.loop.mustScan {
		return
	}
	s.loop.mustScan = must
	if err := s.setFlag(rescanFile, must); err != nil {
		slog.Warn("can't record whether a full scan is due; check source.dir", "error", err)
	}
}
