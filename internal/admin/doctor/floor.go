package doctor

import (
	"context"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/directory"
	"farsnap/internal/source/driver/zfs"
)

// floor checks that free space can be above source.free_floor at all.
func (r *Report) floor(ctx context.Context, s *config.Source) {
	const check = "file system"
	if s.FreeFloor == 0 {
		return
	}
	if size := config.Size(sizeOf(ctx, s)); size > s.FreeFloor {
		r.ok(check, "source.free_floor is %v of its %v", s.FreeFloor, size)
	} else if size > 0 {
		r.add(check, Failure, "lower source.free_floor", "source.free_floor is %v, and the whole file system has only %v, so jobs' holds would be broken", s.FreeFloor, size)
	}
}

// sizeOf returns that of the snapshots' file system, or 0 if it can't tell. Other checks say why.
func sizeOf(ctx context.Context, s *config.Source) int64 {
	var disk unix.Statfs_t
	switch {
	case s.ZFS != nil:
		size, _ := zfs.Size(ctx, *s.ZFS)
		return size
	case s.Btrfs != nil && unix.Statfs(s.Btrfs.Subvolume, &disk) == nil,
		s.Command != nil && unix.Statfs(s.Command.Tree, &disk) == nil,
		// A read-only one may be an image, whose size says nothing.
		s.Directory != nil && unix.Statfs(directory.NewestMatch(s.Directory.Follow), &disk) == nil && disk.Flags&unix.ST_RDONLY == 0:
		return driver.SpaceIn(&disk).Total
	}
	return 0
}
