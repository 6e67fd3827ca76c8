package access

import (
	"encoding/binary"
	"strings"

	"farsnap/internal/model/tree"
)

// Mode returns the mode that a view gives a file. It is the source's, unless the file has
// an NFSv4 ACL. The kernel enforces none on FUSE, and their entries name users as strings
// that only the source can resolve. So the mode loses each permission that the ACL might
// deny to somebody in that class. An ACL that only restates the mode changes nothing.
func Mode(file *tree.Attr) uint32 {
	mode := file.Mode
	if _, _, err := file.Xattr("system.nfs4_acl"); err != nil && mode&0o070 == 0 {
		// Its ACLs are omitted. With any of the group's bits the kernel asks for them, and refuses.
		return mode &^ 0o005
	}
	for _, x := range file.Xattrs {
		if !strings.HasPrefix(x.Name, "system.") {
			continue
		}
		var entries []ace // An ACL that can't be read counts as empty.
		switch x.Name {
		case "system.nfs4_acl":
			entries = parseNFS(x.Value, 0)
		case "system.nfs4_dacl":
			entries = parseNFS(x.Value, 1)
		case "system.nfs4_acl_xdr":
			entries = parseZFS(x.Value)
		case "system.nfs4acl", "system.richacl", "system.gpfs_nfs4_acl":
		default:
			continue
		}
		for _, bit := range [...]struct{ mode, mask uint32 }{{uint32(Read), aceReadData}, {uint32(Search), aceExecute}} {
			for class, shift := range [...]int{aceOwner: 6, aceGroup: 3, aceEveryone: 0} {
				if !surelyAllows(entries, who(class), bit.mask) {
					mode &^= bit.mode << shift
				}
			}
		}
	}
	return mode
}

// who is whom an entry is about. As a class of the mode, aceEveryone is the others.
type who int

const (
	aceOwner who = iota
	aceGroup
	aceEveryone
	aceNamed
)

// These are from RFC 8881, section 6.2.1.
const (
	aceAllow, aceDeny, aceAudit, aceAlarm = 0, 1, 2, 3

	aceInheritOnly = 0x08
	aceReadData    = 0x01
	aceExecute     = 0x20
)

type ace struct {
	kind, flags, mask uint32
	who               who
}

// surelyAllows reports whether all users of a class have a permission. The first entry
// that is about a user and a permission decides, and without one it is denied.
func surelyAllows(entries []ace, class who, mask uint32) bool {
	for _, e := range entries {
		if e.mask&mask == 0 || e.flags&aceInheritOnly != 0 || e.kind == aceAudit || e.kind == aceAlarm {
			continue
		}
		aboutAll := e.who == class || e.who == aceEveryone
		aboutSome := aboutAll || e.who == aceNamed || e.who == aceGroup && class == aceOwner
		if e.kind == aceAllow && aboutAll {
			return true
		} else if e.kind != aceAllow && aboutSome {
			return false
		}
	}
	// An owner may rewrite the ACL, so only a denial keeps them out.
	return class == aceOwner
}

// xdr reads big-endian words. After reading past its end it is short.
type xdr struct {
	rest  string
	short bool
}

func (x *xdr) take(n uint64) (taken string) {
	if x.short = x.short || n > uint64(len(x.rest)); !x.short {
		taken, x.rest = x.rest[:n], x.rest[n:]
	}
	return taken
}

func (x *xdr) word() uint32 {
	if taken := x.take(4); !x.short {
		return binary.BigEndian.Uint32([]byte(taken))
	}
	return 0
}

// list reads a count and that many entries, and returns nil unless that is all there is.
func (x *xdr) list(entry func() ace) (entries []ace) {
	for count := x.word(); count > 0 && !x.short; count-- {
		entries = append(entries, entry())
	}
	if x.short || x.rest != "" {
		return nil
	}
	return entries
}

// parseNFS reads the protocol's own encoding, as Linux's NFS client gives it.
func parseNFS(value string, flagWords uint64) []ace {
	x := xdr{rest: value}
	x.take(4 * flagWords)
	return x.list(func() ace {
		e := ace{kind: x.word(), flags: x.word(), mask: x.word(), who: aceNamed}
		length := uint64(x.word())
		switch x.take(length) {
		case "OWNER@":
			e.who = aceOwner
		case "GROUP@":
			e.who = aceGroup
		case "EVERYONE@":
			e.who = aceEveryone
		}
		x.take(-length % 4)
		return e
	})
}

// parseZFS reads the encoding of TrueNAS's ZFS, in which a user is a number.
func parseZFS(value string) []ace {
	const special = 1 // The number is 1, 2 or 3, for the owner, the group or everyone.
	x := xdr{rest: value}
	x.word() // the ACL's flags
	return x.list(func() ace {
		kind, flags, whoFlags, mask, id := x.word(), x.word(), x.word(), x.word(), x.word()
		e := ace{kind: kind, flags: flags, mask: mask, who: aceNamed}
		if whoFlags&special != 0 && id >= 1 && id <= 3 {
			e.who = who(id - 1)
		}
		return e
	})
}
