package btrfs

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// The record of the earlier directories goes with source.dir. So each also has the mark of its
// source, by which it is found among those that have holds anywhere in the file system.

const (
	ownerXattr = "trusted.farsnap.v1.owner"
	// rootRefBytes is the size of struct btrfs_root_ref, which the subvolume's name follows.
	rootRefBytes = 18
)

// owner has the state's path, since two sources may share a CA. It has the subvolume, since
// a site that is set up again for another may have the earlier set-up's CA and path.
func (d *Driver) owner() string { return d.deployment + " " + d.subvolume.String() + " " + d.stateDir }

func ownerOf(dir *os.File) string {
	value := make([]byte, maxXattrSize)
	n, _ := unix.Fgetxattr(int(dir.Fd()), ownerXattr, value) // One without a mark is left alone.
	return string(value[:max(n, 0)])
}

// markDirs only warns, since a source must start on a full disk.
func (d *Driver) markDirs() {
	for _, dir := range *d.dirs.Load() {
		if d.deployment == "" || ownerOf(dir) == d.owner() {
			continue
		}
		if err := errors.Join(unix.Fsetxattr(int(dir.Fd()), ownerXattr, []byte(d.owner()), 0), dir.Sync()); err != nil {
			slog.Warn("can't mark a snapshots directory, so its holds would be missed after a move and a loss of source.dir", "path", dir.Name(), "error", err)
		}
	}
}

// markedDirs returns this source's directories that have holds, the one with the newest first.
func (d *Driver) markedDirs(current *os.File) (marked []dirRecord, _ error) {
	if d.deployment == "" {
		return nil, nil
	}
	owners := []string{d.owner()}
	names, err := namesIn(current)
	if err != nil {
		return nil, err
	}
	// source.dir may have a new path. But the mark on a directory without holds may be one that another source left.
	if before := ownerOf(current); strings.HasPrefix(before, d.deployment+" ") && slices.ContainsFunc(names, namePattern.MatchString) {
		owners = append(owners, before)
	}
	places, err := placesOfHolds(current)
	for _, r := range places {
		c := newCursor(current, r.Subvolume, key{r.Inode, kindInode, 0}, 0)
		item, _ := inodeAt(c, r.Inode) // Another source's may have just gone.
		c.close()
		r.Filesystem, r.Generation = d.filesystem.uuid, item.generation()
		fd, err := openByHandle(current, r.Subvolume, r.Inode, r.Generation, unix.O_RDONLY|unix.O_DIRECTORY)
		if err != nil {
			continue
		}
		path, _ := os.Readlink(fmt.Sprintf("/proc/self/fd/%d", fd)) // It is only for messages.
		dir := os.NewFile(uintptr(fd), path)
		if r.Path = []byte(path); slices.Contains(owners, ownerOf(dir)) {
			marked = append(marked, r)
		}
		dir.Close()
	}
	return marked, err
}

// placesOfHolds returns the subvolume and inode of each directory with any source's holds, the one with the newest first.
func placesOfHolds(in *os.File) (places []dirRecord, _ error) {
	c := newCursor(in, rootTree, endOf(lastInode), 0)
	defer c.close()
	for id := uint64(topInode); c.seek(key{id, kindRootBackref, 0}); {
		if id = c.key.object; c.key.kind >= kindRootBackref {
			id++
		}
		if c.key.kind == kindRootBackref && len(c.data) > rootRefBytes && namePattern.Match(c.data[rootRefBytes:]) {
			place := dirRecord{Subvolume: c.key.offset, Inode: le.Uint64(c.data)}
			places = slices.Insert(slices.DeleteFunc(places, place.same), 0, place)
		}
	}
	return places, c.err
}
