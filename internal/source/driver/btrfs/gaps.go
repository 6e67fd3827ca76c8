package btrfs

import (
	"context"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/uuid"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

// Gaps implements driver.Driver. Nested subvolumes are the directories with made-up numbers.
func (d *Driver) Gaps(_ context.Context, id uuid.UUID) (driver.Gaps, error) {
	gaps := driver.Gaps{Top: d.config.Subvolume, Paths: map[tree.Ino]string{}, MadeUp: func(l tree.Link) (string, bool) {
		s, err := d.find(id)
		if err != nil {
			return "", true
		}
		defer s.top.Close()
		path := pathIn(s.top, max(uint64(l.Parent), topInode), l.Name)
		return path, !slices.ContainsFunc(*d.dirs.Load(), func(dir *os.File) bool { return isAt(d.config, path, dir.Name()) })
	}}
	gaps.Owner = func(l tree.Link) (uint32, bool) { return d.ownerOfNested(id, l) }
	points, err := driver.MountPointsIn(d.config.Subvolume)
	if len(points) == 0 {
		return gaps, err
	}
	// A directory has one number in the live subvolume and its snapshots, wherever it has been moved since.
	live, err := openSubvolume(d.config.Subvolume)
	if err != nil {
		return gaps, err
	}
	defer live.Close()
	for _, point := range points {
		object, err := lookUp(live, point)
		if err != nil {
			return gaps, err
		} else if object != 0 {
			gaps.Paths[inoOf(object)] = point
		}
	}
	return gaps, nil
}

// ownerOfNested goes by the subvolume's id, which no rename or mount changes. No error there may stop a snapshot.
func (d *Driver) ownerOfNested(id uuid.UUID, l tree.Link) (uid uint32, known bool) {
	s, err := d.find(id)
	if err != nil {
		return 0, false
	}
	defer s.top.Close()
	subvolume, isNested, _ := lookUpName(s.top, max(uint64(l.Parent), topInode), l.Name)
	if !isNested {
		return 0, false
	}
	c := newCursor(s.top, subvolume, key{topInode, kindInode, 0}, 0)
	defer c.close()
	top, _ := inodeAt(c, topInode)
	return top.uid(), top.exists()
}

// MountPoints implements driver.Driver.
func (d *Driver) MountPoints() ([]string, error) {
	if d.config.Follow == "" {
		return nil, nil
	}
	return driver.MountPointsIn(d.config.Subvolume)
}

// InoAt implements driver.Driver.
func (d *Driver) InoAt(id uuid.UUID, path string) (tree.Ino, error) {
	s, err := d.find(id)
	if err != nil {
		return 0, err
	}
	defer s.top.Close()
	object, err := lookUp(s.top, path)
	if object == 0 {
		return 0, err
	}
	return inoOf(object), err
}

// LiveGaps returns the paths at which a snapshot would have gaps. It changes nothing.
func LiveGaps(cfg config.Btrfs) ([]string, error) {
	live, err := openSubvolume(cfg.Subvolume)
	if err != nil {
		return nil, err
	}
	defer live.Close()
	info, err := infoOf(live)
	paths, mountsErr := driver.MountPointsIn(cfg.Subvolume)
	if err := errors.Join(err, mountsErr); err != nil {
		return nil, err
	}
	c := newCursor(live, rootTree, endOf(info.id), 0)
	defer c.close()
	err = c.each(info.id, kindRootRef, func() error {
		const nameStart = 18 // in struct btrfs_root_ref, which begins with the directory
		if len(c.data) < nameStart {
			return errMalformed
		}
		if path := pathIn(live, le.Uint64(c.data), string(c.data[nameStart:])); !isAt(cfg, path, cfg.Snapshots) {
			paths = append(paths, path)
		}
		return nil
	})
	return paths, err
}

// isAt reports whether a path in the subvolume is that of a directory.
func isAt(cfg config.Btrfs, path, dir string) bool {
	return filepath.Join(cfg.Subvolume, path) == filepath.Clean(dir)
}

// pathIn returns the path of a name. If that is too long for the kernel, "..." stands for its directory.
func pathIn(top *os.File, dir uint64, name string) string {
	above, err := pathOf(top, dir)
	if err != nil {
		above = ".../"
	}
	return above + name
}

// lookUp returns the inode at a path, or zero if the subvolume itself has none there. It reads
// the tree's items, and so sees what mounts hide.
func lookUp(top *os.File, path string) (object uint64, err error) {
	object = topInode
	for name := range strings.SplitSeq(path, "/") {
		var isNested bool
		if object, isNested, err = lookUpName(top, object, name); object == 0 || isNested {
			return 0, err
		}
	}
	return object, nil
}

// lookUpName returns an inode, the id of a nested subvolume, or zero.
func lookUpName(top *os.File, dir uint64, name string) (child uint64, isNested bool, _ error) {
	hash := ^crc32.Update(1, crc32.MakeTable(crc32.Castagnoli), []byte(name)) // btrfs_name_hash
	k := key{dir, kindName, uint64(hash)}
	c := newCursor(top, 0, k, 0)
	defer c.close()
	if !c.at(k) {
		return 0, false, c.err
	}
	for data := c.data; len(data) > 0; {
		e, rest, err := decodeEntry(data)
		if err != nil || string(e.name) == name {
			return e.child, e.subvolume, err
		}
		data = rest
	}
	return 0, false, nil
}
