package driver

import (
	"context"
	"errors"

	"github.com/google/uuid"

	"farsnap/internal/model/tree"
)

// Listing is the catalog's record of one snapshot, for one goroutine. A name or
// inode that it lacks is fs.ErrNotExist.
type Listing interface {
	Lookup(dir tree.Ino, name string) (tree.Entry, error)
	// List calls fn, in name order and while it returns true, for the entries of dir
	// that follow the name `after`. Its arguments are good until it returns.
	List(dir tree.Ino, after string, fn func(name []byte, a *tree.Attr) bool) error
	// Stat returns one of the entries of an inode.
	Stat(ino tree.Ino) (tree.Entry, error)
	// Links returns all the names of an inode: none if it isn't in use.
	Links(ino tree.Ino) ([]tree.Link, error)
	// Inos calls fn, in order and while it returns true, for the inode numbers in use
	// from first to last. fn mustn't use the Listing.
	Inos(first, last tree.Ino, fn func(tree.Ino) bool) error
	// Unlisted calls fn, while it returns true, for the directories that are IsUnlisted. It may
	// miss some, unless the snapshot is the catalog's newest. fn mustn't use the Listing.
	Unlisted(fn func(tree.Entry) bool) error
	Close()
}

// CatalogUser is a Driver whose Changes builds on the older snapshot's listing.
type CatalogUser interface {
	// UseCatalog comes before the first Changes. open answers ErrGone for a snapshot
	// that the catalog lacks.
	UseCatalog(open func(uuid.UUID) (Listing, error))
}

// Follower is a Driver that adopts the site's snapshots. The source refuses one that is older
// than the last that it published. A Follower can tell so before it holds it.
type Follower interface {
	// UseGuard comes before the first Take, which adopts nothing that is Before what published
	// returns. That is zero when the operator has said to go back, so the driver needs no
	// memory of its own, and must try again what it has turned down.
	UseGuard(published func() Age)
}

// Repeater is a Follower that can give the snapshot that it adopted last another UUID.
type Repeater interface {
	// TakeAgain is a Take for which that snapshot counts as new.
	TakeAgain(ctx context.Context) (Snapshot, error)
	// Outdated reports whether another release or config adopted it, so that its gaps or ways may
	// differ now. Calls overlap no Take.
	Outdated() bool
}

// ErrForgotten is a Reholder's doubt about a hold whose record it has found damaged.
var ErrForgotten = errors.New("the driver has lost its record of the snapshot")

// ErrUnrecorded is a Reholder's doubt about a snapshot that it can't find, and may once have held.
var ErrUnrecorded = errors.New("it isn't under its first name, and neither source.dir nor the second place has its identity")

// Reholder is a Driver that keeps its record of the holds in the source's directory,
// and can rebuild it from the catalog. The source gives it again each snapshot that it
// needs, and that Held lacks or lists with ErrForgotten.
type Reholder interface {
	// Recognizes reports whether the driver once gave that UUID to a snapshot that
	// still seems to be there.
	Recognizes(id uuid.UUID) bool
	// Rehold holds that snapshot again, with the file ids in its listing. It answers ErrGone
	// if the snapshot was deleted or changed. After any other error, the source calls again
	// every few seconds. Calls overlap no Take, and one comes before the first.
	Rehold(ctx context.Context, snapshot Snapshot, listing Listing) error
}

// Sweeper is a Reholder whose forgotten holds cost the site something.
type Sweeper interface {
	// ReleaseStrays ends whatever holds an earlier run may have had, other than those that Held
	// lists. It comes after a loss of state, once all that any destination needs is held again.
	// Calls overlap no Take.
	ReleaseStrays(ctx context.Context) error
}

// Finder is a Witness that can miss holds after a loss of the source's directory, since they look like another source's.
type Finder interface {
	// Find takes snapshots that a destination needs of this source. If an earlier run left one of them
	// held for this tree, and no other source has it, Held lists that run's holds from then on.
	// First, enrol gets their list of destinations. If it fails, nothing changes.
	Find(ids []uuid.UUID, enrol func(destinations []string) error) (found bool, err error)
}

// ErrNoShelter is an answer of Sheltering.Shelter.
var ErrNoShelter = errors.New("the source has no second place for its state")

// Sheltering is a Driver with a place for files that outlast the source's directory, as the holds do.
type Sheltering interface {
	// Shelter calls use with a directory that only the source can read, and that is in no snapshot.
	// The path is good until use returns. The names of the source's files there begin with ".farsnap-".
	// It answers ErrNoShelter if there is none, and create is false or the driver has no place for one.
	// Any other error may pass.
	Shelter(ctx context.Context, create bool, use func(dir string) error) error
}

// Crampable is a Sheltering whose file system can be harmed by new files before it is full.
type Crampable interface {
	// Cramped reports whether new files in the shelter could make the site's writes fail.
	Cramped() bool
}

// Exposed is a Sheltering whose shelter the site's tools may destroy in their ordinary work.
type Exposed interface {
	// LostShelter looks for it without using it, which could hinder those tools. It is false in doubt.
	LostShelter(ctx context.Context) bool
}

// Auditor is a Driver whose Scan answers from a record of its own.
type Auditor interface {
	// Audit compares that record with the file system, and describes the first difference, if any.
	Audit(ctx context.Context, id uuid.UUID) (difference string, err error)
}

// Problem is something that stops snapshots or fails reads, until it is mended.
type Problem struct {
	What, Remedy string
	// Public is What without the names of files and datasets, for ordinary users.
	Public string
}

// Troubled is a Driver that can have problems which no call's error would show.
type Troubled interface {
	// Problems doesn't wait for the file system.
	Problems() []Problem
}

// Homed is a Driver whose holds outlast a start of the source with another driver, or on another file system.
type Homed interface {
	// Home names the driver and the file system whose holds it lists. It never changes for those.
	Home() string
}
