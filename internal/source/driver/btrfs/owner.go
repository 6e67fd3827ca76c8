package btrfs

import (
	"errors"
	"log/slog"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"farsnap/internal/source/driver"
)

// The record of the earlier directories goes with source.dir. So each also has the mark of its
// source, by which it is found among those that have holds anywhere in the file system.

const (
	ownerXattr = driver.HoldsXattr
	// rootRefBytes is the size of struct btrfs_root_ref, which the subvolume's name follows.
	rootRefBytes = 18
)

// owner is a directory's mark. It has the state's path, since two sources may share a CA. It has the
// subvolume, since a site that is set up again for another may have the earlier set-up's CA and path.
type owner struct {
	deployment, subvolume, stateDir string
	path                            string // of the subvolume, which a rollback keeps
}

func (d *Driver) owner() owner {
	return owner{d.deployment, d.subvolume.String(), d.stateDir, d.config.Subvolume}
}

func (o owner) is(other owner) bool {
	return o.deployment == other.deployment && o.subvolume == other.subvolume && o.stateDir == other.stateDir
}

func (o owner) encode() []byte {
	return []byte(strings.Join([]string{o.deployment, o.subvolume, o.stateDir, o.path}, "\x00"))
}

// ownerOf returns zero for a directory without a mark, which is left alone.
func ownerOf(dir *os.File) owner {
	value := make([]byte, maxXattrSize)
	n, _ := unix.Fgetxattr(int(dir.Fd()), ownerXattr, value)
	if f := strings.Split(string(value[:max(n, 0)]), "\x00"); len(f) == 4 {
		return owner{f[0], f[1], f[2], f[3]}
	}
	return owner{}
}

// markDirs only warns, since a source must start on a full disk.
func (d *Driver) markDirs() {
	for _, dir := range *d.dirs.Load() {
		if d.deployment == "" || ownerOf(dir) == d.owner() {
			continue
		}
		if err := errors.Join(unix.Fsetxattr(int(dir.Fd()), ownerXattr, d.owner().encode(), 0), dir.Sync()); err != nil {
			slog.Warn("can't mark a snapshots directory, so its holds would be missed after a move and a loss of source.dir", "path", dir.Name(), "error", err)
		}
	}
}

// markedDirs returns this source's directories that have holds, the one with the newest first.
func (d *Driver) markedDirs(current *os.File) (marked []dirRecord, _ error) {
	if d.deployment == "" {
		return nil, nil
	}
	owners := []owner{d.owner()}
	names, err := namesIn(current)
	if err != nil {
		return nil, err
	}
	// source.dir may have a new path. But the mark on a directory without holds may be one that another source left.
	if before := ownerOf(current); before.deployment == d.deployment && slices.ContainsFunc(names, namePattern.MatchString) {
		owners = append(owners, before)
	}
	all, err := d.dirsWithHolds(current)
	for _, dir := range all {
		if slices.ContainsFunc(owners, dir.owner.is) {
			marked = append(marked, dir.dirRecord)
		}
	}
	return marked, err
}

// foundDir is a directory that has some source's holds.
type foundDir struct {
	dirRecord
	owner owner
}

// dirsWithHolds returns those of the whole file system, the one with the newest hold first.
func (d *Driver) dirsWithHolds(in *os.File) (all []foundDir, _ error) {
	places, err := placesOfHolds(in)
	for _, r := range places {
		c := newCursor(in, r.Subvolume, key{r.Inode, kindInode, 0}, 0)
		item, _ := inodeAt(c, r.Inode) // Another source's may have just gone.
		c.close()
		r.Filesystem, r.Generation = d.filesystem.uuid, item.generation()
		dir, err := r.open(in)
		if err != nil {
			continue
		}
		path, _ := os.Readlink(pathTo(dir)) // It is only for messages.
		r.Path = []byte(path)
		all = append(all, foundDir{r, ownerOf(dir)})
		dir.Close()
	}
	return all, err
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
