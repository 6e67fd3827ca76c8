package driver

import (
	"context"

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
	Close()
}

// CatalogUser is a Driver whose Changes builds on the older snapshot's listing.
type CatalogUser interface {
	// UseCatalog comes before the first Changes. open answers ErrGone for a snapshot
	// that the catalog lacks.
	UseCatalog(open func(uuid.UUID) (Listing, error))
}

// Reholder is a Driver that keeps its record of the holds in the source's directory,
// and can rebuild it from a destination's catalog.
type Reholder interface {
	// Recognizes reports whether the driver once gave that UUID to a snapshot that
	// still seems to be there.
	Recognizes(id uuid.UUID) bool
	// Rehold holds that snapshot again, with the file ids in its listing. It answers
	// ErrGone unless the snapshot is just as it was. Calls overlap no Take.
	Rehold(ctx context.Context, snapshot Snapshot, listing Listing) error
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
