package source

import (
	"context"
	"errors"
	"log/slog"

	"github.com/google/uuid"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// CompareListing implements audit.Source. It keeps the snapshot held meanwhile,
// since a listing can outlast many intervals.
func (s *daemon) CompareListing(ctx context.Context, progress func(done, total int64)) (string, error) {
	s.mu.Update(func() {
		if s.audits.asked++; s.audits.stop != nil {
			s.audits.stop()
		}
	})
	defer s.mu.Update(func() { s.audits.asked-- })
	if !s.mu.Await(ctx, func() bool { return s.audits.stop == nil }) {
		return "", ctx.Err()
	}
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
	if s.audits.driver != nil {
		return s.audit(ctx, newest, progress)
	}
	return s.publisher.Compare(ctx, newest, progress, func(catalog.Mismatch) {})
}

// Rescan implements audit.Source. A driver that missed a change of attributes may
// have missed one of contents, so nothing of the old catalog is trusted. A driver.Fallible reads
// attributes itself, so its audit's findings are all that it has missed.
func (s *daemon) Rescan(ctx context.Context) bool {
	if s.audits.driver == nil {
		s.mu.Update(func() { s.setMustScanLocked(true) })
	}
	_, _ = s.requestRound(ctx, false) // The status shows a failure.
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.loop.mustScan && !s.audits.Doubts.Any()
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
