package driver

import (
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
