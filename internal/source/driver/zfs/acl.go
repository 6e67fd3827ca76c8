package zfs

import (
	"errors"
	"runtime"

	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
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

// place is a directory of the newer snapshot. A new one has the way to it.
type place struct {
	tree.FileID
	name   string
	parent *place
}

// reach opens a directory with O_PATH, by names from the nearest one above whose handle works.
// To open a directory by handle, Linux looks up each name above it that it hasn't cached, and
// answers ESTALE if an ACL stops that. While this descriptor is open, all are cached. Nothing is
// read through it, so a name that is out of date does no harm.
//
// ZFS_IOC_OBJ_TO_PATH would give the path, but writes outside its buffer if that is long.
func (c *comparison) reach(w *worker, v volume, p *place) (fd int, err error) {
	var names []string
	// Old and new names together can form a cycle.
	for seen := map[tree.Ino]bool{}; ; p = p.parent {
		fd, err = v.open(p.FileID, unix.O_PATH)
		if !errors.Is(err, unix.ESTALE) || seen[p.Ino] || v.object(p.Ino) == v.root {
			break
		}
		if p.parent == nil {
			if p, err = c.lastKnown(w, p.Ino); err != nil {
				return -1, err
			}
		}
		seen[p.Ino], names = true, append(names, p.name)
	}
	for ; err == nil && len(names) > 0; names = names[:len(names)-1] {
		dir := fd
		fd, err = openAt(dir, names[len(names)-1], unix.O_PATH)
		unix.Close(dir)
	}
	return fd, err
}

// lastKnown returns where an old directory has been found, or else where it was.
func (c *comparison) lastKnown(w *worker, ino tree.Ino) (*place, error) {
	was, err := w.older.Stat(ino)
	if err != nil {
		return nil, err
	}
	parent, err := w.older.Stat(was.Parent)
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.edits[ino]; e != nil && e.in != nil {
		return &place{was.FileID, e.gained[len(e.gained)-1].Name, e.in}, nil
	}
	return &place{was.FileID, was.Name, &place{FileID: parent.FileID}}, err
}

// openDirectory is volume.open for a directory that should be there.
func (c *comparison) openDirectory(w *worker, v volume, p *place, flags int) (int, error) {
	fd, err := v.open(p.FileID, flags)
	if errors.Is(err, unix.ESTALE) {
		if held, err := c.reach(w, v, p); err == nil {
			defer unix.Close(held)
			return v.open(p.FileID, flags)
		}
	}
	return fd, err
}
