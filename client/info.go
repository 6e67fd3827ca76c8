package client

import (
	"io/fs"
	"slices"
	"syscall"
	"time"

	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/reader/view"
)

// Attr is all that a snapshot records about a file: its inode number, owner,
// times, xattrs and so on. The Sys method of an fs.FileInfo returns an *Attr.
type Attr = tree.Attr

// info is both an fs.FileInfo and an fs.DirEntry.
type info struct {
	name string
	attr Attr
	// These are set for an entry of a listing.
	listedBy *lease.Lease
	dir      tree.Ino
}

func (i *info) Name() string       { return i.name }
func (i *info) Size() int64        { return i.attr.Size }
func (i *info) ModTime() time.Time { return i.attr.Mtime.Time() }
func (i *info) IsDir() bool        { return i.attr.IsDir() }
func (i *info) String() string     { return fs.FormatDirEntry(i) }

// Info fails as Stat does for a file that a mount covers, since the attributes are the hidden file's, and for one that is known to be wrong.
func (i *info) Info() (fs.FileInfo, error) {
	if i.attr.IsCovered() {
		return nil, &fs.PathError{Op: "stat", Path: i.name, Err: view.ErrCovered}
	} else if i.listedBy != nil && i.listedBy.LookIn(i.dir, i.name).Name(i.dir, i.name) {
		return nil, &fs.PathError{Op: "stat", Path: i.name, Err: ErrWrong}
	}
	return i, nil
}

// Sys returns a copy, since the cache shares the xattrs.
func (i *info) Sys() any {
	attr := i.attr
	attr.Xattrs = slices.Clone(attr.Xattrs)
	return &attr
}

func (i *info) Type() fs.FileMode {
	switch i.attr.Mode & syscall.S_IFMT {
	case syscall.S_IFDIR:
		return fs.ModeDir
	case syscall.S_IFLNK:
		return fs.ModeSymlink
	case syscall.S_IFIFO:
		return fs.ModeNamedPipe
	case syscall.S_IFSOCK:
		return fs.ModeSocket
	case syscall.S_IFBLK:
		return fs.ModeDevice
	case syscall.S_IFCHR:
		return fs.ModeDevice | fs.ModeCharDevice
	}
	return 0
}

func (i *info) Mode() fs.FileMode {
	mode := i.Type() | fs.FileMode(i.attr.Mode)&fs.ModePerm
	if i.attr.Mode&syscall.S_ISUID != 0 {
		mode |= fs.ModeSetuid
	}
	if i.attr.Mode&syscall.S_ISGID != 0 {
		mode |= fs.ModeSetgid
	}
	if i.attr.Mode&syscall.S_ISVTX != 0 {
		mode |= fs.ModeSticky
	}
	return mode
}
