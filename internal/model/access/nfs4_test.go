package access

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/model/tree"
)

// encode takes entries as nfs4_setfacl does, and returns them in each encoding.
func encode(acl string) map[string]string {
	words := func(b []byte, all ...uint32) []byte {
		b, _ = binary.Append(b, binary.BigEndian, all)
		return b
	}
	bits := func(letters string, values map[rune]uint32) (sum uint32) {
		for _, letter := range letters {
			sum |= values[letter]
		}
		return sum
	}
	entries := strings.Fields(acl)
	nfs, zfs := words(nil, uint32(len(entries))), words(nil, 0, uint32(len(entries)))
	for _, entry := range entries {
		f := strings.Split(entry, ":")
		kind, who := uint32(strings.Index("ADUL", f[0])), f[2]
		flags, mask := bits(f[1], map[rune]uint32{'f': 1, 'i': 8, 'g': 0x40}), bits(f[3], map[rune]uint32{'r': 1, 'w': 2, 'x': 0x20})
		nfs = append(words(nfs, kind, flags, mask, uint32(len(who))), who+"\x00\x00\x00"[:-len(who)&3]...)
		if id := map[string]uint32{"OWNER@": 1, "GROUP@": 2, "EVERYONE@": 3}[who]; id != 0 {
			zfs = words(zfs, kind, flags, 1, mask, id)
		} else {
			zfs = words(zfs, kind, flags, 0, mask, 3) // uid 3, not everyone
		}
	}
	return map[string]string{"system.nfs4_acl": string(nfs), "system.nfs4_dacl": "\x00\x00\x00\x00" + string(nfs), "system.nfs4_acl_xdr": string(zfs)}
}

func TestNFSv4ACLsFailClosed(t *testing.T) {
	const plain = "A::OWNER@:rwx A:g:GROUP@:rx A::EVERYONE@:rx"
	for _, c := range []struct {
		acl        string
		mode, want uint32
	}{
		{plain, 0o755, 0o755},
		{"D::OWNER@:x A::OWNER@:rw D:g:GROUP@:r A::EVERYONE@:rx", 0o615, 0o615},
		{"A::bob@site:rx " + plain, 0o755, 0o755},
		{plain + " D::bob@site:rx", 0o755, 0o755},
		{"D:fi:bob@site:rx U::EVERYONE@:rx D::bob@site:w " + plain, 0o755, 0o755},
		{"A::OWNER@:rwx D::bob@site:r A:g:GROUP@:rx A::EVERYONE@:rx", 0o755, 0o711},
		{"D:g:guests@site:rx " + plain, 0o755, 0o200},
		{"A::OWNER@:rwx A::bob@site:rx", 0o750, 0o700}, // The group's bits are a mask.
		{"A:fi:EVERYONE@:rx", 0o777, 0o722},
	} {
		for name, value := range encode(c.acl) {
			file := &tree.Attr{Mode: c.mode, UID: 7, Xattrs: []tree.Xattr{{Name: name, Value: value}}}
			assert.Equal(t, c.want, Mode(file), "%s in %s", c.acl, name)
			assert.Equal(t, c.want&4 != 0, User{UID: 8}.May(file, Read), "%s in %s", c.acl, name)
		}
	}
	for name, value := range encode(plain) {
		for _, bad := range []string{"", value[:len(value)-1], value + "more", strings.Repeat("\xff", 40)} {
			assert.EqualValues(t, 0o700, Mode(&tree.Attr{Mode: 0o755, Xattrs: []tree.Xattr{{Name: name, Value: bad}}}), "%q in %s", bad, name)
		}
	}
	assert.EqualValues(t, 0o700, Mode(&tree.Attr{Mode: 0o755, Xattrs: []tree.Xattr{{Name: "system.richacl"}}}))
}
