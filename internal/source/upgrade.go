package source

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"farsnap/internal/base/durable"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/catalogcopy"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/ledger"
)

// A site whose stores have no copy of its state, and whose head is below a number that an earlier run gave,
// takes itself for restored. A site that comes from d25255d has no such copies yet. So the source
// tells it of no earlier numbers while it can show that it has offered it none of them.

// After a reboot the ledger may be an old image. So a source that keeps no ids beside its holds lists those
// sites in its shelter too, and takes each off that list before it answers it.
const (
	unservedFile   = ".farsnap-unserved.json"
	unservedFormat = 1
)

func loadUnserved(dir string) (names []string, err error) {
	err = durable.Load(filepath.Join(dir, unservedFile), unservedFormat, &names)
	return names, err
}

// keptUnservedState is the list in the shelter.
type keptUnservedState struct {
	writing sync.Mutex // comes before the daemon's lock
	names   []string   // as it should be
	writes  int        // under way
	until   time.Time  // when nothing waits for those any more
}

// findUnserved comes before the first snapshot and the first call.
func (s *daemon) findUnserved(ctx context.Context) {
	var listed []string
	var inDoubt bool
	s.mu.Update(func() {
		inDoubt = s.keepsRoll() && !s.original && slices.ContainsFunc(s.destinationsLocked(), func(name string) bool { return s.ledger.Destinations[name].Unserved })
	})
	if inDoubt {
		go func() {
			var found []string // A list that can't be read proves nothing.
			_ = s.backup.In(ctx, false, func(dir string) (err error) { found, err = loadUnserved(dir); return err })
			s.mu.Update(func() { listed, inDoubt = found, false })
		}()
		s.mu.AwaitFor(ctx, catalogcopy.Patience, func() bool { return !inDoubt })
	}
	s.mu.Update(func() { s.findUnservedLocked(listed) })
	if s.keepsRoll() {
		s.keepUnserved(ctx, func([]string) []string { return s.unserved })
	}
}

// noteServed comes before a destination is answered.
func (s *daemon) noteServed(ctx context.Context, name string) {
	s.keepUnserved(ctx, func(names []string) []string {
		return slices.DeleteFunc(names, func(n string) bool { return n == name })
	})
}

// keepUnserved waits only for catalogcopy.Patience, since the shelter's disk may hang.
func (s *daemon) keepUnserved(ctx context.Context, change func([]string) []string) {
	kept := &s.keptUnserved
	var until time.Time
	s.mu.Update(func() {
		if names := change(slices.Clone(kept.names)); !slices.Equal(names, kept.names) {
			kept.names, kept.until = names, time.Now().Add(catalogcopy.Patience)
			kept.writes++
			go s.writeUnserved(context.WithoutCancel(ctx))
		}
		until = kept.until
	})
	s.mu.AwaitFor(ctx, time.Until(until), func() bool { return kept.writes == 0 })
}

func (s *daemon) writeUnserved(ctx context.Context) {
	kept := &s.keptUnserved
	kept.writing.Lock()
	defer kept.writing.Unlock()
	defer s.mu.Update(func() { kept.writes-- })
	var names []string
	s.mu.Update(func() { names = kept.names })
	err := s.backup.In(ctx, len(names) > 0, func(dir string) error {
		if len(names) > 0 {
			return durable.Save(filepath.Join(dir, unservedFile), unservedFormat, names)
		}
		return cmp.Or(os.RemoveAll(filepath.Join(dir, unservedFile)), durable.SyncDir(dir))
	})
	if driver.UnlessUnsheltered(err) != nil {
		slog.Warn("can't record beside the snapshots which destinations have called since the upgrade", "error", err)
	}
}

// findUnservedLocked is given the shelter's list.
func (s *daemon) findUnservedLocked(listed []string) {
	_, witness := s.driver.(driver.Witness)
	upgraded := s.ledger.Identity == "" && s.givenBefore == 0
	book := s.ledger
	for name, d := range s.ledger.Destinations {
		// A Witness has the id of each site that was served, even if the ledger is an old copy.
		current := (s.original || witness || slices.Contains(listed, name)) && s.history.Newest().Number >= s.givenBefore
		unserved := len(d.Site) == 0 && (upgraded || d.Unserved && current)
		if unserved {
			s.unserved = append(s.unserved, name)
		}
		if unserved != d.Unserved {
			book = ledger.Amend(book, name, func(d *pb.DestinationLedger) { d.Unserved = unserved })
		}
	}
	if book != s.ledger {
		s.useLocked(book)
		_ = s.commitLocked(book) // The status shows a failure.
	}
}

// givenToLocked returns the highest number that an earlier run may have offered to a destination.
func (s *daemon) givenToLocked(name string) uint64 {
	if slices.Contains(s.unserved, name) {
		return 0
	}
	if !s.mayHaveGivenMore() {
		return s.givenBefore
	}
	// The ledger may be old, and the shelter may have failed to record later numbers. Any of the
	// site's snapshots may then have been shown, up to the newest that this run finds.
	if !s.loop.looked {
		return max(s.givenBefore, s.highestBefore, s.history.Newest().Number) + 1
	}
	return max(s.givenBefore, min(s.loop.firstFound, s.history.Newest().Number))
}

func (s *daemon) mayHaveGivenMore() bool {
	_, forgetful := s.driver.(driver.Reholder)
	return forgetful && !s.original
}

// isCurrent reports whether a round that a pause has stopped would have found nothing.
func (s *daemon) isCurrent() bool {
	previewer, ok := s.driver.(driver.Previewer)
	return ok && previewer.IsCurrent(s.catalog.Newest().UUID)
}

// unlookedProblemsLocked names a pause that keeps the source from vouching for the head of a site whose stores can't.
func (s *daemon) unlookedProblemsLocked(name string, c *contact) []*pb.Problem {
	if !s.pause.on() || s.loop.looked || !s.mayHaveGivenMore() || !c.unvouched {
		return nil
	}
	return []*pb.Problem{{
		What:   fmt.Sprintf("new jobs at %q may wait: too few stores vouch for its head, and the paused source can't tell whether a later snapshot was shown", name),
		Remedy: "start those stores, or run `farsnap resume`",
	}}
}
