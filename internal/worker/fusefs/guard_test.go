package fusefs

import (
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
