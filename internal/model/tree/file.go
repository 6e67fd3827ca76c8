package tree

import "errors"

// ErrNoDiff reports that nobody can vouch for the difference between two snapshots, so the newer must be listed in full.
var ErrNoDiff = errors.New("snapshots can't be compared")

// File is the state of one inode in a snapshot, as a driver reports it and a catalog takes it.
type File struct {
	// Attr leaves Version zero: the source assigns it. The top directory has
	// inode number Root, and the one link {0, ""}. Xattrs come from
	// an XattrSet, which bounds them. Holes are optional.
	Attr Attr
	// Links are all of the file's names. Among changes, none means that the inode
	// number is no longer in use, and then only Attr.Ino is set.
	Links []Link
	// SameContents promises, among changes, that the older snapshot has this file
	// id with these very bytes. In doubt it is false.
	SameContents bool
}

// Emit takes a batch of files. It is called from several goroutines at once,
// and doesn't keep the slices. Its error ends the call that it was given to.
type Emit func([]File) error
