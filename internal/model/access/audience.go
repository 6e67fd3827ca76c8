package access

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"farsnap/internal/model/tree"
)

// Audience says which files may stand in for each other when they have the same bytes. A copy reads
// faster than new data, so whoever can write and read one file could test guesses at any that it matches.
// The zero value matches nothing.
type Audience struct {
	// Guards is zero if only the owner may write the file. Otherwise it is a hash of all that decides who can get at it.
	Guards uint64
	Owner  uint32
	Known  bool
	Public bool // whoever can enter the tree can find the file and read it
}

// Matches reports whether both are public, or have one owner and no other writer who is kept from either.
func (a Audience) Matches(b Audience) bool {
	return a.Known && b.Known && (a.Public && b.Public || a.Owner == b.Owner && a.Guards == b.Guards)
}

// Reach sums up the directories from a tree's top down to one of them. It is zero if they keep
// nobody out. Equal values admit the same users.
type Reach struct{ all, last uint64 }

// Into returns the reach of a subdirectory. The top's is the zero value's Into.
func (r Reach) Into(dir *tree.Attr) Reach {
	// One that can be searched but not listed admits those who know a name in it.
	mode := Mode(dir)
	secret := mode&0o111&^(mode>>2) != 0 || hasACL(dir) && !allMay(dir, Read)
	if !secret && (dir.Ino == tree.Root || allMay(dir, Search)) { // Everybody who reads anything has passed the top.
		return r
	}
	var own uint64
	if secret {
		own = uint64(dir.Ino)
	}
	if own = guardHash(own, dir); own != r.last {
		r = Reach{all: guardHash(r.all^own, dir), last: own}
	}
	return r
}

// Audience returns that of a file in the directory.
func (r Reach) Audience(file *tree.Attr) Audience {
	a := Audience{Known: true, Owner: file.UID, Public: r == Reach{} && allMay(file, Read)}
	if file.Mode&0o022 != 0 || hasACL(file) {
		if file.Nlink > 1 { // Its other names may be less guarded.
			r.all ^= uint64(file.Ino)
		}
		a.Guards = guardHash(r.all, file)
	}
	return a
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

// guardHash is never zero. Users choose ACLs, so it must be hard to forge.
func guardHash(before uint64, file *tree.Attr) uint64 {
	text := make([]byte, 0, 64)
	for _, n := range [...]uint64{before, uint64(file.UID), uint64(file.GID), uint64(file.Mode & 0o777)} {
		text = binary.BigEndian.AppendUint64(text, n)
	}
	for _, x := range file.Xattrs {
		if isACL(x) {
			text = append(binary.BigEndian.AppendUint64(append(text, x.Name...), uint64(len(x.Value))), x.Value...)
		}
	}
	sum := sha256.Sum256(text)
	return binary.BigEndian.Uint64(sum[:]) | 1
}
