package zfs

import (
	"errors"
	"runtime"

	"golang.org/x/sys/unix"
)

// With xattr=dir, ZFS empties an ACL before it writes it. A snapshot can come between, and a
// full quota leaves it so for good. Linux then answers EIO to all that need permission for the
// file, root too, except for its owner, whose permission isn't in the ACL. So that no user can
// stop replication that way, the driver opens such a file as its owner.

// pastACL runs an open that needs permission for the file that fd is.
func pastACL(fd int, open func() (int, error)) (int, error) {
	opened, err := open()
	if st := new(unix.Stat_t); errors.Is(err, unix.EIO) && unix.Fstat(fd, st) == nil {
		err = asUser(st.Uid, func() error { opened, err = open(); return err })
	}
	return opened, err
}

// asUser runs call with that file system uid, and with root's capabilities. Both are the thread's.
func asUser(uid uint32, call func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	header, capabilities := &unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, new([2]unix.CapUserData)
	if err := unix.Capget(header, &capabilities[0]); err != nil {
		return err
	}
	defer unix.Setfsuid(0) //nolint:errcheck // Root may always.
	if err := errors.Join(unix.Setfsuid(int(uid)), unix.Capset(header, &capabilities[0])); err != nil {
		return err
	}
	return call()
}

// openAt opens a name in a directory, whatever that directory's ACL.
func openAt(dir int, name string, flags int) (int, error) {
	return pastACL(dir, func() (int, error) { return unix.Openat(dir, name, flags|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0) })
}
