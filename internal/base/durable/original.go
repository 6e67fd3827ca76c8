package durable

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Identity tells a file from any copy of it, by its inode and time of birth. A file that has
// its own identity among its contents shows whether a backup was put back, even in place. An
// image of the whole disk has the same identities.
func Identity(f *os.File) (string, error) {
	var stat unix.Statx_t
	if err := unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &stat); err != nil {
		return "", &os.PathError{Op: "statx", Path: f.Name(), Err: err}
	}
	var system unix.Statfs_t
	if err := unix.Fstatfs(int(f.Fd()), &system); err != nil {
		return "", &os.PathError{Op: "statfs", Path: f.Name(), Err: err}
	}
	identity := fmt.Sprintf("%d@%d.%d", stat.Ino, stat.Btime.Sec, stat.Btime.Nsec)
	if system.Type == unix.BTRFS_SUPER_MAGIC {
		// A snapshot's files differ only in their subvolume. On XFS this id would change with the device's number.
		identity += fmt.Sprintf("/%x", system.Fsid.Val)
	}
	return identity, nil
}

// IdentityOf is Identity for a path.
func IdentityOf(path string) (string, error) {
	f, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer f.Close()
	return Identity(f)
}

// SaveWithIdentity is Save for a state that includes the new file's Identity.
func SaveWithIdentity(path string, format int, state func(identity string) any) error {
	return saveNew(path, format, 0o600, func(f *os.File) (any, error) {
		identity, err := Identity(f)
		if err != nil {
			return nil, err
		}
		return state(identity), nil
	})
}
