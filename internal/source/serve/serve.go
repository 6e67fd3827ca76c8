// Package serve turns stubs into the bytes of held snapshots, for package link to send, and tells
// a loss from a passing fault.
//
// It has no catalog, ledger or other state on disk. It needs only a driver that opens files, an Index,
// and word of the Holds, so it can run wherever the snapshots are in sight.
package serve

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

var (
	// ErrUnsure is the answer, in place of driver.ErrGone, while other snapshots may be held than are known.
	ErrUnsure = errors.New("the source has yet to learn which snapshots it holds")
	// ErrOtherVersion is an Index's answer for a stub that a snapshot lacks.
	ErrOtherVersion = errors.New("the snapshot lacks that version of the file")
)

// Index says where snapshots have their files.
type Index interface {
	// Find calls use with a stub's name and reference, which are good until it returns, and returns its error.
	// It answers driver.ErrGone for a snapshot that it doesn't know.
	Find(snapshot tree.Snapshot, stub tree.Stub, use func(tree.Link, driver.Ref) error) error
	// Path is for messages. It gives the bare name if it can do no better.
	Path(snapshot tree.Snapshot, link tree.Link) string
	// Damaged reports whether its answers can't be trusted. Before that ends, Files gets an Update.
	Damaged() bool
}

// Holds is what the owner of the holds says of them. It is never changed.
type Holds struct {
	Snapshots tree.History        // held, and in the index
	Doubts    map[uuid.UUID]error // about those that can't be seen
	Seen      time.Time           // when the others last were
	// Incomplete says that a stub which none of them has may yet turn up.
	Incomplete bool
	// Unlisted says that others are held, whose trees the index lacks. Files.RulesOut then decides.
	Unlisted bool

	Spare  Index        // if set, it serves while the usual one is rebuilt
	Spared tree.History // held, and in Spare
}

// Files opens stubs. Its methods may be called at once.
type Files struct {
	Driver driver.Opener
	Index  Index
	// RulesOut reports whether no unlisted hold will come to serve a stub.
	RulesOut func(tree.Stub) bool

	holds  atomic.Pointer[Holds]
	damage damage
	failed failures

	originals originals
}

// Update replaces what is known of the holds.
func (f *Files) Update(holds *Holds) { f.holds.Store(holds) }

// Holds returns those of the last Update. Until the first, nothing is known to be gone.
func (f *Files) Holds() *Holds { return cmp.Or(f.holds.Load(), unknown) }

var unknown = &Holds{Incomplete: true}

// Open opens a stub's bytes in a held snapshot. It says that they are gone
// only when it has ruled out all that is held.
func (f *Files) Open(ctx context.Context, stub tree.Stub) (driver.Reader, error) {
	for {
		holds := f.Holds()
		file, err := f.openAmong(ctx, f.Index, holds.Snapshots, stub)
		if err == nil {
			return file, nil
		}
		if holds.Spare != nil {
			if file, err := f.openAmong(ctx, holds.Spare, holds.Spared, stub); err == nil {
				return file, nil
			}
		}
		mayTurnUp := driver.IsGone(err) && (holds.Incomplete || holds.Unlisted && !f.RulesOut(stub))
		damaged := f.Index.Damaged()
		switch {
		case f.Holds() != holds && ctx.Err() == nil:
			continue // a release or a recovery raced with the search
		case damaged, mayTurnUp, errors.Is(err, driver.ErrDeleted):
			return nil, ErrUnsure
		}
		return nil, f.judge(stub, err)
	}
}

// openAmong looks in the snapshots from the version's own number on. The first nearly always
// decides, but it may be out of sight, and one from a destination's forked history may lie
// between two that have the version.
func (f *Files) openAmong(ctx context.Context, index Index, held tree.History, stub tree.Stub) (driver.Reader, error) {
	first := sort.Search(len(held), func(i int) bool { return held[i].Number >= stub.Version.Number })
	failure := driver.ErrGone
	for _, snapshot := range f.damage.inTurn(stub, held[first:]) {
		file, err := f.openIn(ctx, index, snapshot, stub)
		if err == nil {
			return file, nil
		}
		// A doubt about any one outweighs the loss of the others.
		if !errors.Is(err, ErrOtherVersion) && (driver.IsGone(failure) || errors.Is(failure, driver.ErrUnreadable) && !driver.IsGone(err)) {
			failure = err
		}
	}
	return nil, failure
}

func (f *Files) openIn(ctx context.Context, index Index, snapshot tree.Snapshot, stub tree.Stub) (driver.Reader, error) {
	watched := &watchedReader{files: f, stub: stub, snapshot: snapshot}
	err := index.Find(snapshot, stub, func(link tree.Link, ref driver.Ref) (err error) {
		if doubt := f.Holds().Doubts[snapshot.UUID]; doubt != nil {
			// Asking might hang. The cause isn't wrapped, since it says nothing of this file.
			return fmt.Errorf("snapshot %d can't be seen: %s", snapshot.Number, doubt.Error())
		}
		watched.link, watched.audience = link, ref.Audience
		began := time.Now()
		if watched.Reader, err = f.Driver.Open(ctx, snapshot.UUID, ref); err != nil {
			return &readFailure{snapshot: snapshot, link: link, offset: opening, began: began, err: err}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	f.damage.mend(spot{stub, opening})
	return watched, nil
}

// PathOf returns a path of the stub in the newest held snapshot that has it, or "".
func (f *Files) PathOf(stub tree.Stub) string {
	for _, snapshot := range slices.Backward(f.Holds().Snapshots) {
		var found tree.Link
		if f.Index.Find(snapshot, stub, func(link tree.Link, _ driver.Ref) error { found = link; return nil }) == nil {
			return f.Index.Path(snapshot, found)
		}
	}
	return ""
}
