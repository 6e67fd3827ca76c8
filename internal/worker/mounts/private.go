package mounts

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"farsnap/internal/worker/local"
)

// cachedOnly is RESOLVE_CACHED, of Linux 5.12. A walk with it waits for no file system.
const cachedOnly = 0x20

// ShowsOnlyTo reports whether a directory in a view's root is surely out of the reach of everybody but one user and root.
// A mount in a namespace that isn't that user's alone must lie below a closed directory that was found here, since a walk there could wait.
func ShowsOnlyTo(view, name string, uid uint32) bool {
	own, err := Read()
	if err != nil {
		return false
	}
	var doors []directory
	for _, id := range own.ofDir(view, name) {
		closed := own.closedAbove(own[id].Mountpoint, uid)
		if doors = append(doors, closed...); len(closed) == 0 {
			return false
		}
	}
	others := slices.DeleteFunc(local.All(), func(pid int) bool {
		var stat unix.Stat_t
		return unix.Stat(fmt.Sprint("/proc/", pid), &stat) == nil && stat.Uid == uid
	})
	for _, table := range Namespaces(others) {
		if table == nil || slices.ContainsFunc(table.ofDir(view, name), func(id uint64) bool { return !table.isBehind(id, doors) }) {
			return false
		}
	}
	return true
}

// IsPrivate reports whether a directory above an open one surely keeps out everybody but one user and root.
func IsPrivate(dir *os.File, uid uint32) bool {
	path, err := os.Readlink(local.PathOf(dir))
	return err == nil && Table{}.closedAbove(path, uid) != nil
}

// directory names one in all namespaces, by its file system and its path in that.
type directory struct {
	major, minor int
	path         string
}

// directoryAt takes a path in a mount.
func directoryAt(m *mountinfo.Info, path string) directory {
	return directory{m.Major, m.Minor, filepath.Join(m.Root, strings.TrimPrefix(path, m.Mountpoint))}
}

// isBehind reports whether the way to a mount leads through one of the doors.
func (t Table) isBehind(id uint64, doors []directory) bool {
	m := t[id]
	for range len(t) { // A table that changed while it was read may have a loop.
		host := t[uint64(m.Parent)]
		if host == nil {
			break
		}
		for dir := m.Mountpoint; len(dir) > len(host.Mountpoint); {
			if dir = filepath.Dir(dir); slices.Contains(doors, directoryAt(host, dir)) {
				return true
			}
		}
		m = host
	}
	return false
}

// closedAbove returns the directories above a path that surely keep out everybody but one user and root.
func (t Table) closedAbove(path string, uid uint32) (closed []directory) {
	for dir := filepath.Dir(path); dir != path; path, dir = dir, filepath.Dir(dir) {
		fd, err := openCached(dir)
		if err != nil {
			continue
		}
		var stat unix.Statx_t
		err = unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_MODE|unix.STATX_UID|unix.STATX_MNT_ID, &stat)
		unix.Close(fd)
		if err == nil && stat.Mode&(unix.S_IXGRP|unix.S_IXOTH) == 0 && (stat.Uid == uid || stat.Uid == 0) { // The group's bits mask any ACL.
			closed = append(closed, directoryAt(cmp.Or(t[stat.Mnt_id], &mountinfo.Info{}), dir)) // A chroot's table lacks the mount that it is in.
		}
	}
	return closed
}

// openCached tries several times, since any mount or rename on the machine can upset such a walk.
func openCached(path string) (fd int, err error) {
	for range 10 {
		if fd, err = unix.Openat2(unix.AT_FDCWD, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS | cachedOnly}); !errors.Is(err, unix.EAGAIN) {
			break
		}
	}
	return fd, err
}
