package source

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// readable is an immutable summary of what is held.
type readable struct {
	snapshots    tree.History        // held, and in the catalog
	doubts       map[uuid.UUID]error // about those that can't be seen
	seen         time.Time           // when the others last were
	unknownHolds bool                // others are held, which a recovery may yet explain
	unsure       bool                // the driver may have forgotten holds, which a recovery would find
	replacing    bool                // the newest is gone, and the snapshot that is being taken may have its files

	spare  *catalog.Catalog
	spared tree.History // held, and in the spare
}

var (
	errOtherVersion = errors.New("the snapshot lacks that version of the file")
	errRecovering   = errors.New("the source has yet to learn which snapshots it holds")
)

// openStub opens a stub's bytes in a held snapshot. It says that they are gone
// only when it has ruled out all that is held.
func (s *daemon) openStub(ctx context.Context, stub tree.Stub) (driver.Reader, error) {
	for {
		r := s.readable.Load()
		file, err := s.openAmong(ctx, s.catalog, r.snapshots, stub)
		if err == nil {
			return file, nil
		}
		if r.spare != nil {
			if file, err := s.openAmong(ctx, r.spare, r.spared, stub); err == nil {
				return file, nil
			}
		}
		damaged := s.catalog.Damage() != nil // A recovery changes readable before it clears this.
		switch {
		case s.readable.Load() != r && ctx.Err() == nil:
			continue // a release or a recovery raced with the search
		case damaged:
			s.mu.Update(func() {}) // wakes the snapshot loop, which drops the catalog
			return nil, errRecovering
		case (r.unknownHolds || r.unsure || r.replacing || r.spare != nil) && isLoss(err), errors.Is(err, driver.ErrDeleted):
			return nil, errRecovering
		}
		return nil, s.judge(stub, err)
	}
}

// isLost reports whether the source knows what the site that asked for a stub needs, and so that no
// hold has it. A store gives only its site's name, if that, and a site that is out of step may have the
// same. The stub must then be in a tree of one that is in step.
func (s *daemon) isLost(destination string, stub tree.Stub) bool {
	var trees tree.History
	known, strangers := false, false
	s.mu.Lock()
	for name, c := range s.contacts {
		d := s.ledger.Destinations[name]
		switch {
		case destination != "" && c.calls != destination:
		case d.GetRetired() || c.inStep && !c.apart:
			known, trees = true, trees.With(s.treesLocked(d)...)
		case !c.calling():
		case c.lends || slices.ContainsFunc(s.foreignTreesLocked(c.theirs), s.mayHoldLocked(c.theirs)):
			s.mu.Unlock()
			return false
		case c.apart:
			strangers, trees = true, trees.With(s.treesLocked(s.servedLocked(d, c))...)
		default:
			strangers = true
		}
	}
	s.mu.Unlock()
	if !strangers {
		return known
	}
	return slices.ContainsFunc(trees, func(snapshot tree.Snapshot) bool {
		r, err := s.catalog.At(snapshot.Version())
		if err != nil {
			return false
		}
		defer r.Close()
		entry, err := r.Stat(stub.Ino)
		return err == nil && entry.IsRegular() && entry.Stub() == stub
	})
}

// mayHoldLocked returns a test for those of a destination's snapshots that are held, or would be after a recovery.
func (s *daemon) mayHoldLocked(t theirs) func(tree.Snapshot) bool {
	_, forgetful := s.driver.(driver.Reholder)
	return func(snapshot tree.Snapshot) bool {
		return slices.ContainsFunc(s.held, is(snapshot.UUID)) || forgetful && t.recognized[snapshot.UUID]
	}
}

// openAmong looks in the snapshots from the version's own number on. The first nearly always
// decides, but it may be out of sight, and one from a destination's forked history may lie
// between two that have the version.
func (s *daemon) openAmong(ctx context.Context, c *catalog.Catalog, held tree.History, stub tree.Stub) (driver.Reader, error) {
	first := sort.Search(len(held), func(i int) bool { return held[i].Number >= stub.Version.Number })
	failure := driver.ErrGone
	for _, snapshot := range s.bad.damage.inTurn(stub, held[first:]) {
		file, err := s.openIn(ctx, c, snapshot, stub)
		if err == nil {
			return file, nil
		}
		// A doubt about any one outweighs the loss of the others.
		if !errors.Is(err, errOtherVersion) && (isLoss(failure) || errors.Is(failure, driver.ErrUnreadable) && !isLoss(err)) {
			failure = err
		}
	}
	return nil, failure
}

// listing opens the catalog for the driver.
func (s *daemon) listing(id uuid.UUID) (driver.Listing, error) {
	for _, snapshot := range s.catalog.Snapshots() {
		if snapshot.UUID == id {
			return s.catalog.At(snapshot.Version())
		}
	}
	return nil, fmt.Errorf("%w: the catalog lacks snapshot %s", driver.ErrGone, id)
}

func (s *daemon) openIn(ctx context.Context, c *catalog.Catalog, snapshot tree.Snapshot, stub tree.Stub) (driver.Reader, error) {
	r, err := c.At(snapshot.Version())
	if errors.Is(err, catalog.ErrNoSnapshot) {
		return nil, driver.ErrGone
	} else if err != nil {
		return nil, err
	}
	defer r.Close()
	entry, err := r.Stat(stub.Ino)
	if errors.Is(err, fs.ErrNotExist) || err == nil && (!entry.IsRegular() || entry.Stub() != stub) {
		return nil, errOtherVersion
	} else if err != nil {
		return nil, err
	}
	if doubt := s.readable.Load().doubts[snapshot.UUID]; doubt != nil {
		// Asking might hang. The cause isn't wrapped, since it says nothing of this file.
		return nil, fmt.Errorf("snapshot %d can't be seen: %s", snapshot.Number, doubt.Error())
	}
	file, err := s.driver.Open(ctx, snapshot.UUID, driver.Ref{ID: entry.FileID, Ctime: entry.Ctime, Blocks: entry.Blocks, Path: func() (string, error) { return r.Path(stub.Ino) }})
	if err != nil {
		return nil, &readFailure{snapshot: snapshot, link: entry.Link, offset: opening, err: err}
	}
	s.bad.damage.mend(spot{stub, opening})
	return &watchedReader{file, s, stub, snapshot, entry.Link}, nil
}
