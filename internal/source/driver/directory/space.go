package directory

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/internal/source/driver"
)

var errNothingHeld = errors.New("no snapshot is held")

// volume is the file system in which a snapshot takes up room.
type volume struct {
	id    uint64
	space driver.Space
}

// Space implements driver.Driver, for the file system of the newest hold. What snapshots cost isn't known.
func (d *Driver) Space(context.Context) (driver.Space, error) {
	s := d.state.get()
	newest := s.newestHold()
	if !newest.Ready {
		return driver.Space{Held: -1, Doubt: errNothingHeld}, nil
	}
	measured, err := d.volumeOf(newest)
	if err != nil {
		return driver.Space{Held: -1, Doubt: err}, nil
	}
	space := measured.space
	space.Apart = map[uuid.UUID]bool{}
	for _, h := range s.Holds {
		if h.Ready && !h.is(newest) {
			other, err := d.volumeOf(h)
			space.Apart[h.UUID] = err != nil || other.id != measured.id
		}
	}
	return space, nil
}

func (d *Driver) volumeOf(h hold) (*volume, error) {
	return probe(&d.probes, h.Manifest.String(), func() (*volume, error) {
		if h.isMount() && !isAutomount(string(h.Path)) {
			return d.mountedVolume(&h)
		}
		return h.volumeAround()
	})
}

// volumeAround asks the folder that has the snapshot, if that is still on the file system that it was.
func (h *hold) volumeAround() (*volume, error) {
	if h.Way == nil {
		return nil, fmt.Errorf("%q has yet to be seen", h.Path)
	}
	dirs := ancestry(string(h.Path))
	i := max(slices.IndexFunc(h.Way, func(s step) bool { return s.Own })-1, 0)
	dir, _, _ := strings.Cut(dirs[i]+"/", "/.zfs/") // ZFS answers only outside .zfs.
	if zfs := slices.Index(names(dirs[i]), ".zfs"); zfs >= 0 {
		i = zfs
	}
	var fsys unix.Statfs_t
	if err := unix.Statfs(dir+"/.", &fsys); err != nil {
		return nil, fmt.Errorf("read the free space of %q: %w", dir, err)
	} else if fileSystemOf(&fsys) != h.Way[i].FileSystem {
		return nil, fmt.Errorf("%q is no longer on the snapshots' file system", dir)
	}
	return &volume{h.Way[i].FileSystem, driver.SpaceIn(&fsys)}, nil
}

// mountedVolume asks the snapshot itself, since its mount point may be on any disk.
func (d *Driver) mountedVolume(h *hold) (*volume, error) {
	unmeasured := fmt.Errorf("%w: %q is a read-only file system of its own", driver.ErrUnmeasured, h.Path)
	if h.isDevice() {
		return nil, unmeasured
	}
	t, err := d.reach(h)
	if err != nil {
		return nil, err
	}
	defer t.Close()
	mount, err := t.mountInfo()
	if err != nil {
		return nil, err
	} else if mount == nil || isReadOnly(mount.VFSOptions) {
		return nil, unmeasured
	}
	return &volume{hash(mount.Major, mount.Minor), driver.SpaceIn(&t.fs)}, nil
}
