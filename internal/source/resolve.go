package source

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sort"

	"github.com/google/uuid"

	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// readable is an immutable summary of what is held.
type readable struct {
	snapshots    tree.History // held, and in the catalog
	unknownHolds bool         // others are held, which a recovery may yet explain
	unsure       bool         // the driver may have forgotten holds, which a recovery would find
}

var errOtherVersion = errors.New("the snapshot lacks that version of the file")

// openStub opens a stub's bytes in a held snapshot. It says that they are gone
// only when it has ruled out all that is held, and waits until it can. It also waits
// for a damaged catalog to be recovered.
func (s *daemon) openStub(ctx context.Context, stub tree.Stub) (driver.Reader, error) {
	for {
		r := s.readable.Load()
		file, err := s.openAmong(ctx, r.snapshots, stub)
		if err == nil {
			return file, nil
		}
		damaged := s.catalog.Damage() != nil // A recovery changes readable before it clears this.
		switch {
		case s.readable.Load() != r:
			continue // a release or a recovery raced with the search
		case damaged:
			s.mu.Update(func() {}) // wakes the snapshot loop, which drops the catalog
		case !r.unknownHolds && !r.unsure || !errors.Is(err, driver.ErrGone):
			if ctx.Err() == nil {
				s.noteUnreadable(stub, err)
			}
			return nil, err
		}
		if !s.mu.Await(ctx, func() bool { return s.readable.Load() != r }) {
			return nil, ctx.Err()
		}
	}
}

// openAmong looks in the snapshots from the version's own number on. The first nearly always
// decides, but one from a destination's forked history may lie between two that have it.
func (s *daemon) openAmong(ctx context.Context, held tree.History, stub tree.Stub) (driver.Reader, error) {
	first := sort.Search(len(held), func(i int) bool { return held[i].Number >= stub.Version.Number })
	gone := driver.ErrGone
	for _, snapshot := range held[first:] {
		file, err := s.openIn(ctx, snapshot, stub)
		if errors.Is(err, errOtherVersion) {
			continue
		}
		if !errors.Is(err, driver.ErrGone) {
			return file, err
		}
		gone = err
	}
	return nil, gone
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

func (s *daemon) openIn(ctx context.Context, snapshot tree.Snapshot, stub tree.Stub) (driver.Reader, error) {
	r, err := s.catalog.At(snapshot.Version())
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
	file, err := s.driver.Open(ctx, snapshot.UUID, driver.Ref{ID: entry.FileID, Ctime: entry.Ctime, Path: func() (string, error) { return r.Path(stub.Ino) }})
	if err != nil {
		return nil, &readFailure{snapshot: snapshot, link: entry.Link, err: err}
	}
	return &watchedReader{file, s, stub, snapshot, entry.Link}, nil
}
