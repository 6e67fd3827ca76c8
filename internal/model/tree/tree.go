// Package tree defines the names that both sites share: snapshots, file ids,
// entries and stubs, with their encodings. It does no I/O.
package tree

import (
	"encoding/binary"
	"time"

	"github.com/google/uuid"
)

// Ino is an inode number. It is unique within one snapshot and below 1<<63.
type Ino uint64

// Root is the top directory of every snapshot. Its entry has parent 0 and an
// empty name.
const Root Ino = 1

// LastIno is the highest that a file can have.
const LastIno Ino = 1<<63 - 1

// FirstMadeUp begins the inode numbers that a driver makes up, by hashing, for empty
// directories that have none of their own, such as btrfs's nested subvolumes.
const FirstMadeUp Ino = 1 << 62

// Shown returns the number that stat and readdir give. A 32-bit program's listing ends
// at the first number that it can't hold, so a made-up one is folded into the top
// sixteenth of 32 bits. Only those may then coincide, and rarely: btrfs itself shows
// them all as 2.
func (i Ino) Shown() uint64 {
	if i >= FirstMadeUp {
		return uint64(uint32(i) | 0xf<<28)
	}
	return uint64(i)
}

// FileID names a file for its whole life. Inode numbers are reused after a
// delete; the generation tells the uses apart.
type FileID struct {
	Ino Ino
	Gen uint64
}

// Snapshot describes one immutable source tree. The zero value is the empty
// tree that precedes snapshot 1.
type Snapshot struct {
	Number  uint64
	UUID    uuid.UUID
	Digest  Digest
	Taken   time.Time
	Entries int64 // names in the tree, the root included
}

// Version returns the short name of s.
func (s Snapshot) Version() Version {
	// Folding both halves keeps 64 varying bits whatever the UUID's layout.
	tag := binary.BigEndian.Uint64(s.UUID[:8]) ^ binary.BigEndian.Uint64(s.UUID[8:])
	return Version{Number: s.Number, Tag: tag}
}

// Same reports whether s and o are the same tree under the same number.
func (s Snapshot) Same(o Snapshot) bool {
	return s.Number == o.Number && s.UUID == o.UUID && s.Digest == o.Digest
}

// Version is the short name of a snapshot. The tag comes from its UUID, so a
// source restored from old state can't give one name to two trees.
type Version struct {
	Number uint64
	Tag    uint64
}

// Stub names the bytes of a regular file, which never change under that name.
// It needs no generation: a reused inode number has a later version.
type Stub struct {
	Ino     Ino
	Version Version // the snapshot in which these bytes first appeared
	Size    int64
}
