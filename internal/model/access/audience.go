package access

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"farsnap/internal/model/tree"
)

// Audience says which files may stand in for each other when they have the same bytes. A copy reads faster than
// new data, so whoever can read one file learns that any which it matches has those bytes too.
// The zero value matches nothing.
type Audience struct {
	// Readers is a hash of all that decides who can read the file.
	Readers uint64
	Owner   uint32
	Shared  bool // others than its owner may be able to write it
}

// Matches reports whether the same users can read both.
func (a Audience) Matches(b Audience) bool { return a.Readers != 0 && a.Readers == b.Readers }

// Reach sums up the directories from a tree's top down to one of them. It is zero if they keep
// nobody out. Equal values admit the same users.
type Reach struct {
	guards, top guards
	secret      bool // the directory can be searched but not listed, so each name in it admits those who know it
}

// guards has a hash of all those on a way, and one of the last.
type guards struct{ all, last uint64 }

// Into returns the reach of a subdirectory. The top's is the zero value's Into.
func (r Reach) Into(dir *tree.Attr) Reach {
	mode := Mode(dir)
	if r.guards = r.way(dir, Search); dir.Ino == tree.Root {
		r.top = r.guards
	}
	r.secret = mode&0o111&^(mode>>2) != 0 || hasACL(dir) && !allMay(dir, Read)
	return r
}

// way returns the guards of those who have that permission on an entry of the directory.
func (r Reach) way(entry *tree.Attr, permission Bit) guards {
	if r.secret {
		r.guards = r.guards.past(hashOf(nil, uint64(entry.Ino)))
	}
	return r.guards.needing(entry, permission)
}

func (g guards) needing(file *tree.Attr, permission Bit) guards {
	if allMay(file, permission) {
		return g
	}
	classes, group := Mode(file)/uint32(permission)&0o111, file.GID
	if classes&0o011 == 0 && !hasACL(file) {
		group = 0
	} else if hasACL(file) {
		classes |= uint32(permission) << 9
	}
	return g.past(hashOf(file.Xattrs, uint64(file.UID), uint64(group), uint64(classes)))
}

func (g guards) past(guard uint64) guards {
	if guard == g.last {
		return g
	}
	return guards{all: hashOf(nil, g.all, guard), last: guard}
}

// Audience returns that of a file in the directory.
func (r Reach) Audience(file *tree.Attr) Audience {
	readers := r.way(file, Read)
	if file.Nlink > 1 && readers != r.top.needing(file, Read) { // Its other names may be less guarded.
		readers = readers.past(hashOf(nil, uint64(file.Ino)))
	}
	return Audience{Readers: readers.all | 1, Owner: file.UID, Shared: file.Mode&0o022 != 0 || hasACL(file)}
}

// allMay is OpenToAll, but looks into a POSIX ACL, and not above the file.
func allMay(file *tree.Attr, permission Bit) bool {
	mode, all := Mode(file), uint32(permission)*0o111
	acl, found := posixACL(file, mode)
	if mode&all != all || found && len(acl)%aclEntrySize != aclHeaderSize {
		return false
	}
	for at := aclHeaderSize; found && at < len(acl); at += aclEntrySize {
		if Bit(acl[at+2])&permission == 0 {
			return false
		}
	}
	return true
}

func isACL(x tree.Xattr) bool {
	return x.Name == tree.OmittedXattr || strings.HasPrefix(x.Name, "system.") && x.Name != "system.posix_acl_default"
}

func hasACL(file *tree.Attr) bool { return slices.ContainsFunc(file.Xattrs, isACL) }

// hashOf takes the ACLs among the xattrs. Users choose those, so it must be hard to forge.
func hashOf(xattrs []tree.Xattr, numbers ...uint64) uint64 {
	text := make([]byte, 0, 64)
	for _, n := range numbers {
		text = binary.BigEndian.AppendUint64(text, n)
	}
	for _, x := range xattrs {
		if isACL(x) {
			text = append(binary.BigEndian.AppendUint64(append(text, x.Name...), uint64(len(x.Value))), x.Value...)
		}
	}
	sum := sha256.Sum256(text)
	return binary.BigEndian.Uint64(sum[:]) | 1
}
