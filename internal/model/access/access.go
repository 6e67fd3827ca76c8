// Package access decides what the source's permissions allow a user.
package access

import (
	"encoding/binary"
	"slices"

	"farsnap/internal/model/tree"
)

// Bit is one permission, as in the last digit of a mode.
type Bit uint32

// The permissions. A tree is read-only, so Write says what a user could do at the source.
const (
	Search Bit = 1
	Write  Bit = 2
	Read   Bit = 4
)

// User is whom a permission is checked for.
type User struct {
	UID  uint32
	GIDs []uint32 // the primary group and the supplementary ones
}

// ACLXattr has a file's POSIX ACL.
const ACLXattr = "system.posix_acl_access"

// The layout of ACLXattr: a header, then entries of a tag,
// permissions and an id, sorted by tag.
const (
	aclVersion    = 2
	aclHeaderSize = 4
	aclEntrySize  = 8

	aclOwner       = 0x01
	aclUser        = 0x02
	aclOwningGroup = 0x04
	aclGroup       = 0x08
	aclMask        = 0x10
	aclOthers      = 0x20
)

// posixACL returns the ACL that Linux would consult for a file of that mode. One that
// the snapshot has omitted is found, and empty.
func posixACL(file *tree.Attr, mode uint32) (acl []byte, found bool) {
	value, found, err := file.Xattr(ACLXattr)
	return []byte(value), (found || err != nil) && mode&0o070 != 0
}

// May decides as Linux does in a view whether the user has one permission on a file.
// If the file has tree.Ways, they must also get there.
func (u User) May(file *tree.Attr, permission Bit) bool {
	return u.UID == 0 || u.mayPass(file.Ways()) && u.granted(file, permission)
}

// MayOpen reports whether the user may read a file, or list a directory and go into it.
func (u User) MayOpen(file *tree.Attr) bool {
	return u.May(file, Read) && (!file.IsDir() || u.May(file, Search))
}

// granted looks only at the file's mode and ACL.
func (u User) granted(file *tree.Attr, permission Bit) bool {
	mode, bit := Mode(file), uint32(permission)
	// With an ACL, the mode's group bits are its mask.
	owner, mask, other := mode&(bit<<6) != 0, mode&(bit<<3) != 0, mode&bit != 0
	if u.UID == file.UID {
		return owner
	}
	acl, found := posixACL(file, mode)
	if !found {
		if slices.Contains(u.GIDs, file.GID) {
			return mask
		}
		return other
	}
	if len(acl)%aclEntrySize != aclHeaderSize {
		return false
	}
	inGroup := false
	for entry := range slices.Chunk(acl[aclHeaderSize:], aclEntrySize) {
		tag, granted, id := binary.LittleEndian.Uint16(entry), uint32(entry[2])&bit != 0, binary.LittleEndian.Uint32(entry[4:])
		switch {
		case tag == aclUser && id == u.UID:
			return granted && mask
		case tag == aclOwningGroup && slices.Contains(u.GIDs, file.GID), tag == aclGroup && slices.Contains(u.GIDs, id):
			inGroup = true
			if granted {
				return mask
			}
		}
	}
	return other && !inGroup
}

// mayPass reports whether the user can search all directories of some way, if there are any.
func (u User) mayPass(ways tree.Ways) bool {
	closed := func(dir tree.Entry) bool { return !u.May(&dir.Attr, Search) }
	return len(ways) == 0 || slices.ContainsFunc(ways, func(way tree.Way) bool { return !slices.ContainsFunc(way, closed) })
}

// OpenToAll reports whether every user is sure to have a permission on a file.
func OpenToAll(file *tree.Attr, permission Bit) bool {
	mode, all := Mode(file), uint32(permission)*0o111
	_, hasACL := posixACL(file, mode)
	return mode&all == all && !hasACL && file.Ways() == nil
}
