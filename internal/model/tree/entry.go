package tree

import (
	"syscall"
	"time"
)

// Time is a file time. Unlike nanoseconds in an int64, it spans every date
// that a file system can store.
type Time struct {
	Sec  int64
	Nsec uint32
}

// Time converts t.
func (t Time) Time() time.Time { return time.Unix(t.Sec, int64(t.Nsec)) }

// Xattr is one extended attribute. POSIX ACLs travel as the xattrs that Linux
// keeps them in.
type Xattr struct {
	Name  string
	Value string
}

// Attr is all that a snapshot records about a file, apart from its names.
type Attr struct {
	FileID
	Mode     uint32 // st_mode: type and permission bits
	UID, GID uint32
	Nlink    uint32
	Rdev     uint64 // st_rdev, as the C library encodes it
	Size     int64
	Blocks   int64 // st_blocks, in units of 512 bytes
	Mtime    Time
	Ctime    Time
	Version  Version // of a regular file's contents; zero for other types
	Holes    Holes   // of those contents
	Target   string  // of a symbolic link
	Xattrs   []Xattr // sorted by name; see XattrsOmitted
}

// IsDir reports whether a is a directory.
func (a *Attr) IsDir() bool { return a.Mode&syscall.S_IFMT == syscall.S_IFDIR }

// IsRegular reports whether a is a regular file.
func (a *Attr) IsRegular() bool { return a.Mode&syscall.S_IFMT == syscall.S_IFREG }

// IsSymlink reports whether a is a symbolic link.
func (a *Attr) IsSymlink() bool { return a.Mode&syscall.S_IFMT == syscall.S_IFLNK }

// Stub returns the name of a regular file's bytes.
func (a *Attr) Stub() Stub { return Stub{Ino: a.Ino, Version: a.Version, Size: a.Size} }

// MaxName is the most bytes in a name, which is also the most that FUSE passes on.
const MaxName = 1024

// Link is one name in one directory. A name is any bytes but NUL and '/'.
type Link struct {
	Parent Ino
	Name   string
}

// Entry is a name with the attributes of its file.
type Entry struct {
	Link
	Attr
}
