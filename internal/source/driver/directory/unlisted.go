package directory

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// A directory is unlisted if its names, or the attributes of one of them, can't be read. It then has no
// names in the manifest, and gives jobs errors. The top is never unlisted: nothing would be left to adopt.

const (
	// maxUnlisted bounds the directories that may be closed to the source. maxBadBlocks bounds the damaged.
	maxUnlisted = 1 << 20
	// maxRetried bounds those that each Take tries again.
	maxRetried = 64
)

var errUnlistable = errors.New("can't list it")

// unlistable marks an error that spoils only the directory which gave it.
func unlistable(err error) error {
	if driver.IsDamage(err) || errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("%w: %w", errUnlistable, err)
	}
	return err
}

func visitNothing(e entry) error {
	e.Ino = tree.Root
	return nil
}

// findUnlisted walks a subject, whose last walk gave that error, for the directories that still fail.
func (s *subject) findUnlisted(ctx context.Context, first error) error {
	if driver.IsDamage(first) {
		monitor.Sleep(ctx, driver.DamageLasts)
	}
	s.unlisted = map[uint64]bool{}
	damaged := 0
	return walkPast(ctx, s.top, ".", visitNothing, func(inode uint64, err error) error {
		if s.unlisted[inode] = true; driver.IsDamage(err) {
			damaged++
		}
		if damaged > maxBadBlocks || len(s.unlisted) > maxUnlisted {
			return err
		}
		return nil
	})
}

// noteListed is findUnlisted for a snapshot that is held again, which must show as it did, whatever reads now.
func (s *subject) noteListed(e entry) {
	if s.listing == nil || !e.IsDir() || e.Parent == 0 {
		return
	}
	// An error comes again when the directory is numbered.
	if was, err := s.listing.Lookup(e.Parent, e.Name); err == nil && was.IsUnlisted() {
		s.unlisted[e.inode] = true
	}
}

// markUnlisted keeps a walk out of the directories that were found to fail.
func (s *subject) markUnlisted(e entry) {
	if e.IsDir() && !e.foreign && s.unlisted[e.inode] {
		e.SetUnlisted()
	}
}

// hasMended reports whether a directory that the newest hold has as unlisted can be read now.
func (r *round) hasMended(ctx context.Context) bool {
	h := r.heldAt(string(r.state.get().Newest))
	if h == nil || h.err != nil || len(h.Unlisted) == 0 {
		return false
	}
	t, err := r.reach(&h.hold)
	if err != nil {
		return false
	}
	defer t.Close()
	return slices.ContainsFunc(h.Unlisted, func(path []byte) bool {
		onlyIt := func(e entry) error {
			e.SetUnlisted()
			return visitNothing(e)
		}
		return walkPast(ctx, t, string(path), onlyIt, nil) == nil
	})
}
