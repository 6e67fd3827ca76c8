package access

import (
	"encoding/binary"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"farsnap/internal/base/testenv"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver/history"
)

// kernelMaySearch asks Linux, on a thread that then ends.
func kernelMaySearch(dir *os.File, caller User) bool {
	answer := make(chan bool)
	go func() {
		runtime.LockOSThread()
		_ = unix.Setgroups([]int{int(caller.GIDs[0])})
		_ = unix.Setfsgid(int(caller.GIDs[1]))
		_ = unix.Setfsuid(int(caller.UID))
		answer <- unix.Fstatat(int(dir.Fd()), ".", &unix.Stat_t{}, 0) == nil
	}()
	return <-answer
}

func TestMaySearchAgreesWithLinux(t *testing.T) {
	testenv.NeedRoot(t)
	top := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		id := func() uint32 { return rapid.Uint32Range(1, 3).Draw(t, "id") }
		path, err := os.MkdirTemp(top, "")
		require.NoError(t, err)
		require.NoError(t, os.Chown(path, int(id()), int(id())))
		if rapid.Bool().Draw(t, "has an ACL") {
			acl := []byte{2, 0, 0, 0}
			for _, tag := range []byte{0x01, aclUser, aclOwningGroup, aclGroup, 0x10, 0x20} {
				acl = binary.LittleEndian.AppendUint32(append(acl, tag, 0, rapid.ByteMax(7).Draw(t, "permissions"), 0), id())
			}
			require.NoError(t, unix.Setxattr(path, "system.posix_acl_access", acl, 0))
		}
		require.NoError(t, os.Chmod(path, os.FileMode(rapid.IntRange(0, 0o777).Draw(t, "mode"))))
		node, err := history.Stat(path)
		require.NoError(t, err)
		dir, err := os.Open(path)
		require.NoError(t, err)
		defer dir.Close()
		for range 10 {
			caller := User{UID: id(), GIDs: []uint32{id(), id()}}
			require.Equal(t, kernelMaySearch(dir, caller), caller.May(&node.Attr, Search), "%+v", caller)
			require.True(t, kernelMaySearch(dir, caller) || !OpenToAll(&node.Attr, Search), "%+v", caller)
		}
	})
}

func FuzzMaySearch(f *testing.F) {
	f.Add("\x02\x00\x00\x00\x02\x00\x01\x00\x07\x00\x00\x00")
	f.Add("\x02\x00\x00\x00\x02")
	f.Fuzz(func(t *testing.T, acl string) {
		dir := &tree.Attr{Mode: 0o760, Xattrs: []tree.Xattr{{Name: "system.posix_acl_access", Value: acl}}}
		require.False(t, User{UID: 7, GIDs: []uint32{7}}.May(dir, Search), "no ACL grants more than the mask")
	})
}
