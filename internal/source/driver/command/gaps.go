package command

import (
	"context"
	"path"
	"sync"

	"github.com/google/uuid"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// btrfsStandIn is the inode that a btrfs snapshot has in place of each nested subvolume.
const btrfsStandIn = 2

// isNested reports whether a directory is of another file system, whose inode numbers would clash with the tree's.
func (t *top) isNested(st *unix.Statx_t) bool {
	return st.Mode&unix.S_IFMT == unix.S_IFDIR &&
		(unix.Mkdev(st.Dev_major, st.Dev_minor) != t.device || st.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 || st.Ino == btrfsStandIn && t.isBtrfs())
}

func (t *top) isBtrfs() bool {
	var st unix.Statfs_t
	return unix.Fstatfs(t.fd, &st) == nil && uint32(st.Type) == unix.BTRFS_SUPER_MAGIC
}

// standIn makes up an empty directory for such a one.
func (t *top) standIn(dir int, name string) (tree.Attr, error) {
	parent, err := statx(dir, "")
	link := tree.Link{Parent: t.number(parent.Ino), Name: path.Base(name)}
	t.nested.Store(link, name)
	ino := tree.FirstMadeUp | tree.Ino(xxh3.HashStringSeed(link.Name, uint64(link.Parent))>>2)
	return tree.Attr{FileID: tree.FileID{Ino: ino}, Mode: unix.S_IFDIR | 0o755, Nlink: 1}, err
}

// nestedIn returns the path for the tree.Link of each stand-in that has been met in a snapshot. Scan and Changes meet all.
func (d *Driver) nestedIn(id uuid.UUID) *sync.Map {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.nested[id] == nil {
		d.nested[id] = &sync.Map{}
	}
	return d.nested[id]
}

// Gaps implements driver.Driver.
func (d *Driver) Gaps(ctx context.Context, id uuid.UUID) (driver.Gaps, error) {
	nested := d.nestedIn(id)
	gaps := driver.Gaps{Top: d.live, Paths: map[tree.Ino]string{}, MadeUp: func(l tree.Link) (string, bool) {
		found, _ := nested.Load(l)
		name, _ := found.(string)
		return name, true
	}}
	points, err := driver.MountPointsIn(d.live)
	for _, point := range points {
		if a, err := d.Stat(ctx, id, point); err != nil {
			return gaps, err
		} else if a != nil && a.Ino < tree.FirstMadeUp {
			gaps.Paths[a.Ino] = point
		}
	}
	return gaps, err
}
