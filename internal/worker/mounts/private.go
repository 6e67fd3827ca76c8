package mounts

import (
	"errors"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// cachedOnly is RESOLVE_CACHED, of Linux 5.12. A walk with it waits for no file system.
const cachedOnly = 0x20

// IsPrivate reports whether a directory above a path surely keeps out everybody but one user and root.
func IsPrivate(path string, uid uint32) bool {
	for dir := filepath.Dir(path); dir != path; path, dir = dir, filepath.Dir(dir) {
		fd, err := openCached(dir)
		if err != nil {
			continue
		}
		var stat unix.Statx_t
		err = unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_MODE|unix.STATX_UID, &stat)
		unix.Close(fd)
		if err == nil && stat.Mode&(unix.S_IXGRP|unix.S_IXOTH) == 0 && (stat.Uid == uid || stat.Uid == 0) { // The group's bits mask any ACL.
			return true
		}
	}
	return false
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
