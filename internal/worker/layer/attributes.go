package layer

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"farsnap/internal/model/access"
	"farsnap/internal/model/tree"
	"farsnap/internal/worker/local"
)

// The sizes of an ACL's parts, and the tags that its lines begin with, from linux/posix_acl_xattr.h and posix_acl.h.
const (
	aclHeader, aclLine           = 4, 8
	aclOwner, aclMask, aclOthers = 0x01, 0x10, 0x20
)

var errTooOpen = errors.New("it is open to users whom the view's top keeps out, and you can't close it; give a directory of your own")

func (e entry) attr() *tree.Attr {
	attr := &tree.Attr{Mode: e.Stat.Mode, UID: e.Stat.Uid, GID: e.Stat.Gid}
	if e.ACL != nil {
		attr.Xattrs = []tree.Xattr{{Name: access.ACLXattr, Value: string(e.ACL)}}
	}
	return attr
}

// setAttributes leaves other users' files as they are, but for a directory that root has restyled. The user can always read a copy, and enter
// and change a copied directory. No copy is setuid, since its contents may be another user's,
// and none is open to a user whom its original keeps out.
func (w *writer) setAttributes(name string, e entry) error {
	file, err := w.open(name, unix.O_PATH)
	if err != nil {
		return err
	}
	defer file.Close()
	var stat unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &stat); err != nil || int(stat.Uid) != os.Geteuid() && (!e.restored || os.Geteuid() != 0) {
		return err
	}
	path, mode := local.PathOf(file), e.Mode.Perm()|0o400
	if e.Mode.IsDir() {
		mode |= 0o700 | e.Mode&(fs.ModeSetgid|fs.ModeSticky)
	}
	sameGroup := stat.Gid == e.Stat.Gid || os.Chown(path, -1, int(e.Stat.Gid)) == nil
	if e.ACL != nil && (!sameGroup || setACL(path, access.ACLXattr, e.ACL) != nil) {
		mode &^= 0o077
	} else if both := mode & (mode >> 3) & 0o007; !sameGroup {
		mode = mode&^0o077 | both<<3 | both
	}
	if e.stripped || w.isOut && e.Mode.IsDir() {
		_ = setACL(path, defaultACLXattr, e.Default) // A kept directory may have no way to store it.
	}
	if e.ACL == nil && (e.stripped || w.isOut || !e.Mode.IsDir()) { // A copy may have inherited one.
		_ = setACL(path, access.ACLXattr, nil) // It fails where there can be none.
	}
	return cmp.Or(changeMode(path, mode), w.setTime(name, e))
}

// changeMode leaves a mode that is right, since the kernel takes the setgid bit of a group that the caller isn't in.
func changeMode(path string, mode fs.FileMode) error {
	if info, err := os.Stat(path); err == nil && info.Mode()&^fs.ModeType == mode&^fs.ModeType {
		return nil
	}
	return os.Chmod(path, mode)
}

// setACL removes one for nil. Like changeMode, it leaves one that is right.
func setACL(path, name string, acl []byte) error {
	there := make([]byte, len(acl)+1)
	if size, err := unix.Getxattr(path, name, there); err == nil && bytes.Equal(there[:size], acl) || acl == nil && errors.Is(err, unix.ENODATA) {
		return nil
	} else if acl != nil {
		return os.NewSyscallError("setxattr", unix.Setxattr(path, name, acl, 0))
	} else if err := unix.Removexattr(path, name); !errors.Is(err, unix.ENODATA) {
		return os.NewSyscallError("removexattr", err)
	}
	return nil
}

// setTime too leaves other users' files as they are. os.Chtimes knows no year after 2262.
func (w *writer) setTime(name string, e entry) error {
	return w.at("set the time of", name, func(path string) error {
		var stat unix.Stat_t
		if err := unix.Lstat(path, &stat); err != nil || int(stat.Uid) != os.Geteuid() {
			return err
		}
		return unix.UtimesNanoAt(unix.AT_FDCWD, path, []unix.Timespec{{Nsec: unix.UTIME_OMIT}, unix.Timespec(e.Stat.Mtim)}, unix.AT_SYMLINK_NOFOLLOW)
	})
}

// withheld returns the bits of group and others for what an entry doesn't give to everybody.
func (e entry) withheld() (bits fs.FileMode) {
	for _, bit := range []access.Bit{access.Read, unix.W_OK, access.Search} {
		if !access.OpenToAll(e.attr(), bit) {
			bits |= fs.FileMode(bit) * 0o011
		}
	}
	return bits
}

// givenToAll returns the rights that all but an entry's owner have, whichever line of its ACL is theirs.
func (e entry) givenToAll() fs.FileMode {
	rights := e.Mode & (e.Mode >> 3) & 0o007
	for at := aclHeader; at+aclLine <= len(e.ACL); at += aclLine {
		if e.ACL[at] != aclOwner {
			rights &= fs.FileMode(e.ACL[at+2])
		}
	}
	return rights
}

// sharesACL reports whether two entries' ACLs differ at most in the lines that are their modes.
func (e entry) sharesACL(other entry) bool {
	if len(e.ACL) != len(other.ACL) {
		return false
	}
	for at := aclHeader; at+aclLine <= len(e.ACL); at += aclLine {
		ours, theirs := e.ACL[at:at+aclLine], other.ACL[at:at+aclLine]
		if tag := ours[0]; tag != theirs[0] || tag != aclOwner && tag != aclMask && tag != aclOthers && !bytes.Equal(ours, theirs) {
			return false
		}
	}
	// Under an empty mask Linux skips the ACL, and a user whom it keeps out gets the rights of others.
	return bytes.Equal(e.ACL, other.ACL) || e.Mode&other.Mode&0o070 != 0
}

// narrowTo closes an entry to the users whom another keeps out.
func (e *entry) narrowTo(other entry) {
	if e.Stat.Gid == other.Stat.Gid && e.sharesACL(other) {
		e.Mode &^= 0o077 &^ other.Mode
	} else {
		e.Mode &^= 0o077 &^ (other.givenToAll() * 0o011)
	}
}

// closeLike takes from a kept directory's group and others what the view's top doesn't give to everybody.
func closeLike(dir *os.File, top entry, guarded bool) error {
	info, err := dir.Stat()
	if err != nil {
		return err
	}
	mode := info.Mode()
	if mode &^= top.withheld() & 0o055; guarded {
		mode &^= 0o055
	}
	if mode == info.Mode() {
		return nil
	} else if dir.Chmod(mode) != nil {
		return errTooOpen
	}
	return nil
}
