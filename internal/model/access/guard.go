package access

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"farsnap/internal/model/tree"
)

const (
	// maxCases bounds the combinations of a user and groups that Guard.ACL tries.
	maxCases = 1 << 14
	// maxACLBytes is the page that Linux has for an ACL on a FUSE mount.
	maxACLBytes = 4096
)

// Guard stands for the directories above a view's top, which the kernel never sees.
type Guard struct {
	// Mounter has been checked, and is admitted without the groups that a container drops.
	Mounter uint32
	Above   tree.Way
}

// Admits reports whether a user may get to the top.
func (g *Guard) Admits(u User) bool { return u.UID == g.Mounter || u.mayPass(tree.Ways{g.Above}) }

// ACL returns a value of ACLXattr with which the kernel gives each user just those of the top's
// permissions that the guard leaves them. It is empty if the top's own already do that.
//
// One ACL can't always say so much: it can't ask for two groups at once, refuse the owner, or name much over 500 ids.
// Nor does it replace one that the top has. Then exact is false, and the caller must use Admits.
// To tell, it tries each user that is named anywhere, and one who isn't, with each set of the named groups.
func (g *Guard) ACL(top *tree.Attr) (value string, exact bool) {
	n := named{uids: map[uint32]bool{0: true, g.Mounter: true}, gids: map[uint32]bool{}}
	n.add(tree.Way{{Attr: *top}})
	n.add(g.Above)
	if maxCases>>len(n.gids) <= len(n.uids) {
		return "", false
	}
	sets := [][]uint32{nil}
	for gid := range n.gids {
		for _, set := range sets {
			sets = append(sets, append(slices.Clip(set), gid))
		}
	}
	own := func(u User) (bits Bit) {
		for _, bit := range []Bit{Read, Search} {
			if u.granted(top, bit) {
				bits |= bit
			}
		}
		return bits
	}
	wanted := func(u User) Bit {
		if !g.Admits(u) {
			return 0
		}
		return own(u)
	}
	rightFor := func(uid uint32, gives func(User) Bit) bool {
		return !slices.ContainsFunc(sets, func(gids []uint32) bool { return gives(User{uid, gids}) != wanted(User{uid, gids}) })
	}
	users := append(slices.Collect(maps.Keys(n.uids)), nobody)
	if !slices.ContainsFunc(users, func(uid uint32) bool { return !rightFor(uid, own) }) {
		return "", true
	}
	mode := Mode(top)
	// The kernel consults no ACL for the owner, or if the group has no permission.
	if _, has := posixACL(top, mode); has || mode&0o070 == 0 || !rightFor(top.UID, own) {
		return "", false
	}

	a := acl{users: map[uint32]Bit{}, groups: map[uint32]Bit{}, others: wanted(User{UID: nobody})}
	for gid := range n.gids {
		if bits := wanted(User{nobody, []uint32{gid}}); bits != a.others || gid == top.GID {
			a.groups[gid] = bits
		}
	}
	for _, uid := range users {
		if uid == top.UID || rightFor(uid, a.gives) {
			continue
		}
		if a.users[uid] = wanted(User{UID: uid}); uid == nobody || !rightFor(uid, a.gives) {
			return "", false
		}
	}
	if value = a.encode(mode, top.GID); len(value) > maxACLBytes {
		return "", false
	}
	return value, true
}

// nobody is an id that no user or group can have.
const nobody = math.MaxUint32

// named has the ids that some directories treat apart from all others.
type named struct{ uids, gids map[uint32]bool }

func (n named) add(dirs tree.Way) {
	for _, dir := range dirs {
		n.uids[dir.UID], n.gids[dir.GID] = true, true
		if value, _ := posixACL(&dir.Attr, dir.Mode); len(value)%aclEntrySize == aclHeaderSize {
			for entry := range slices.Chunk(value[aclHeaderSize:], aclEntrySize) {
				switch id := binary.LittleEndian.Uint32(entry[4:]); binary.LittleEndian.Uint16(entry) {
				case aclUser:
					n.uids[id] = true
				case aclGroup:
					n.gids[id] = true
				}
			}
		}
		for _, way := range dir.Ways() {
			n.add(way)
		}
	}
}

// acl is a POSIX ACL without the owner's entry, and with a mask that hides nothing.
type acl struct {
	users, groups map[uint32]Bit
	others        Bit
}

func (a *acl) gives(u User) (bits Bit) {
	if bits, found := a.users[u.UID]; found {
		return bits
	}
	inGroup := false
	for _, gid := range u.GIDs {
		granted, found := a.groups[gid]
		bits, inGroup = bits|granted, inGroup || found
	}
	if !inGroup {
		return a.others
	}
	return bits
}

// encode leaves the mode as it is. The kernel takes the mask and the others' bits from the ACL.
func (a *acl) encode(mode, owningGroup uint32) string {
	value, mask := binary.LittleEndian.AppendUint32(nil, aclVersion), Bit(mode>>3&7)
	add := func(tag uint16, bits Bit, id uint32) {
		value = binary.LittleEndian.AppendUint64(value, uint64(id)<<32|uint64(bits)<<16|uint64(tag))
		if tag != aclOwner {
			mask |= bits
		}
	}
	add(aclOwner, Bit(mode>>6&7), nobody)
	for _, uid := range slices.Sorted(maps.Keys(a.users)) {
		add(aclUser, a.users[uid], uid)
	}
	add(aclOwningGroup, a.groups[owningGroup], nobody)
	for _, gid := range slices.Sorted(maps.Keys(a.groups)) {
		if gid != owningGroup {
			add(aclGroup, a.groups[gid], gid)
		}
	}
	add(aclMask, mask, nobody)
	add(aclOthers, a.others, nobody)
	return string(value)
}
