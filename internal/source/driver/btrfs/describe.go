package btrfs

import (
	"cmp"
	"context"
	"os"
	"time"

	"github.com/google/uuid"
)

// Subvolume is what btrfs says of one.
type Subvolume struct {
	UUID uuid.UUID
	// Parent is the subvolume that it is a snapshot of, if any.
	Parent      uuid.UUID
	Transaction uint64 // in which it was made
	Made        time.Time
	// Changed is when it was last written to. A snapshot inherits that.
	Changed time.Time
	// Received says that `btrfs receive` made it, and Sent is then the sender's last transaction in it.
	Received bool
	Sent     uint64
	// ReadOnly is false unless the directory asked about is the subvolume's top.
	ReadOnly bool
}

// Describe tells of the subvolume that an open directory is in.
func Describe(dir *os.File) (Subvolume, error) {
	info, err := infoOf(dir)
	changed := time.Unix(info.changedSec, int64(info.changedNsec))
	return Subvolume{info.uuid, info.parent, info.created, info.createdAt(), changed, info.received != uuid.Nil, info.sent, isReadOnly(dir)}, err
}

// WrittenSince returns the inode numbers of the files, in the subvolume that dir is in, that have
// data from that transaction or a later one. It needs root.
func WrittenSince(ctx context.Context, dir *os.File, transaction uint64) (map[uint64]bool, error) {
	written := map[uint64]bool{}
	c := newCursor(dir, 0, endOf(lastInode), transaction)
	defer c.close()
	for next := (key{object: topInode}); c.seek(next) && ctx.Err() == nil; {
		// An extent's item starts with the transaction that wrote it.
		if next = c.key.after(); c.key.kind == kindExtent && len(c.data) >= 8 && le.Uint64(c.data) >= transaction {
			written[c.key.object], next = true, key{object: c.key.object + 1}
		}
	}
	return written, cmp.Or(c.err, ctx.Err())
}

// ShareAll reports whether a file has the very same extents in two snapshots of one subvolume.
// It reads no data. It needs root, and is false in doubt.
func ShareAll(a, b *os.File, inode uint64) bool {
	p := newPair(&snapshot{top: a}, &snapshot{top: b}, endOf(inode))
	defer p.close()
	was, errA := inodeAt(p.older, inode)
	is, errB := inodeAt(p.newer, inode)
	return errA == nil && errB == nil && was.exists() && is.exists() && sameContents(p, inode, &was, &is) && p.err() == nil
}
