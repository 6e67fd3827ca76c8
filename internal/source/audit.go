package source

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"sync/atomic"

	"github.com/dustin/go-humanize/english"
	"github.com/google/uuid"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// CompareListing implements verify.Source. It keeps the snapshot held meanwhile,
// since a listing can outlast many intervals.
func (s *daemon) CompareListing(ctx context.Context, progress func(done, total int64)) (string, error) {
	var newest tree.Snapshot
	s.mu.Update(func() {
		if n := s.history.Newest(); s.heldSetLocked()[n.UUID] {
			newest, s.audited = n, n.UUID
		}
	})
	if newest.Number == 0 {
		return "", errors.New("the source holds no snapshot that its catalog knows; run `farsnap snapshot` first")
	}
	defer s.mu.Update(func() { s.audited = uuid.Nil })

	if auditor, ok := s.driver.(driver.Reholder); ok {
		if difference, err := auditor.Audit(ctx, newest.UUID); err != nil {
			return "", err
		} else if difference != "" {
			return fmt.Sprintf("snapshot %d differs from the file system: %s", newest.Number, difference), nil
		}
	}
	top, err := s.topOf(newest)
	if err != nil {
		return "", err
	}
	var listed atomic.Int64
	scan := func(emit driver.Emit) error {
		return s.driver.Scan(ctx, newest.UUID, func(files []driver.File) error {
			progress(listed.Add(int64(len(files))), newest.Entries)
			return emit(files)
		})
	}
	const examples = 20 // for the log
	var first []tree.Link
	var count int
	err = s.catalog.Compare(ctx, newest, withWays(top.Ways(), nil, scan), func(m catalog.Mismatch) error {
		if count++; count <= examples {
			first = append(first, m.Link)
		}
		return nil
	})
	if err != nil || count == 0 {
		return "", err
	}
	paths := s.pathsOf(newest, first)
	slog.Error("the catalog differs from the file system", "snapshot", newest.Number, "names", count, "first", paths)
	return fmt.Sprintf("snapshot %d differs from the file system in %s, such as %q", newest.Number, english.Plural(count, "name", ""), paths[:min(len(paths), 3)]), nil
}

// pathsOf gives the bare name where the catalog lacks the directory.
func (s *daemon) pathsOf(snapshot tree.Snapshot, links []tree.Link) (paths []string) {
	reader, err := s.catalog.At(snapshot.Version())
	if err == nil {
		defer reader.Close()
	}
	for _, link := range links {
		var dir string
		if err == nil {
			dir, _ = reader.Path(link.Parent)
		}
		paths = append(paths, path.Clean(path.Join(dir, link.Name)))
	}
	return paths
}

// Rescan implements verify.Source. A driver that missed a change of attributes may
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
