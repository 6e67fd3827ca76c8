package fusefs

import (
	"encoding/binary"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
)

func TestTheKernelRefusesWhatAnNFSv4ACLDenies(t *testing.T) {
	const (
		denyBob  = "\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x21\x00\x00\x00\x08bob@site"
		allowAll = "\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x21\x00\x00\x00\x09EVERYONE@\x00\x00\x00"
	)
	v := newFakeView()
	for name, acl := range map[string]string{"open": "\x00\x00\x00\x01" + allowAll, "denied": "\x00\x00\x00\x02" + denyBob + allowAll} {
		ino := v.add(tree.Root, name, unix.S_IFREG, 1)
		v.entries[ino].Xattrs = []tree.Xattr{{Name: "system.nfs4_acl", Value: acl}}
	}
	r := mount(t, v)
	asBob := func(name string) error {
		// Only root can enter the mount, so the shell does that first.
		cmd := exec.Command("sh", "-c", `cd "$0" && exec setpriv --reuid 4002 --regid 4002 --clear-groups cat "$1"`, r.top, name)
		return cmd.Run()
	}
	assert.NoError(t, asBob("open"))
	assert.Error(t, asBob("denied"))
}

// The kernel has one page for an ACL. Answering that a longer one is absent would open the file.
func TestAPOSIXACLThatTheKernelCannotTakeClosesItsFile(t *testing.T) {
	const version, tagOwner, tagUser, tagGroup, tagMask, tagOthers, read = 2, 1, 2, 4, 0x10, 0x20, 4
	v := newFakeView()
	most := (os.Getpagesize() - 4) / 8
	for name, entries := range map[string]int{"fits": most, "long": most + 1} {
		acl := binary.LittleEndian.AppendUint32(nil, version)
		add := func(tag, id int) { acl = binary.LittleEndian.AppendUint64(acl, uint64(id<<32|read<<16|tag)) }
		add(tagOwner, 0)
		for user := range entries - 4 {
			add(tagUser, 5000+user)
		}
		add(tagGroup, 0)
		add(tagMask, 0)
		add(tagOthers, 0)
		e := &v.entries[v.add(tree.Root, name, unix.S_IFREG, 1)]
		e.UID, e.Xattrs = 4001, []tree.Xattr{{Name: "system.posix_acl_access", Value: string(acl)}}
	}
	r := mount(t, v)
	_, err := r.readFile("fits")
	assert.NoError(t, err)
	_, err = r.readFile("long")
	assert.ErrorIs(t, err, unix.E2BIG)
}
