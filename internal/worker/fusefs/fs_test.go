package fusefs

import (
	"context"
	"fmt"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
	"farsnap/internal/reader/view"
)

func TestFailuresBecomeErrorsAndAreNotRemembered(t *testing.T) {
	for name, c := range map[string]struct {
		fail func() error
		want unix.Errno
	}{
		"an ended pin":      {func() error { return view.ErrStale }, unix.ESTALE},
		"a timeout":         {func() error { return view.ErrTimeout }, unix.EIO},
		"a network's errno": {func() error { return fmt.Errorf("dial: %w", unix.ENOSYS) }, unix.EIO},
		"a panic":           {func() error { panic("test") }, unix.EIO},
	} {
		for _, step := range []string{"file", "read file"} {
			t.Run(name+" in "+step, func(t *testing.T) {
				v := newFakeView()
				v.add(tree.Root, "file", unix.S_IFREG, 2)
				v.before = func(_ context.Context, name string) error {
					select {
					case <-v.healed:
					default:
						if name == step {
							return c.fail()
						}
					}
					return nil
				}
				r := mount(t, v)
				_, err := r.readFile("file")
				assert.ErrorIs(t, err, c.want)
				close(v.healed)
				data, err := r.readFile("file")
				assert.NoError(t, err)
				assert.Equal(t, []byte{2, 2}, data)
			})
		}
	}
}

func TestAShortReadIsAnErrorAndNotTheEnd(t *testing.T) {
	v := newFakeView()
	v.add(tree.Root, "file", unix.S_IFREG, 100)
	v.short = true
	data, err := mount(t, v).readFile("file")
	assert.ErrorIs(t, err, unix.EIO)
	assert.Empty(t, data)
}

func TestALongDirectRead(t *testing.T) {
	v := newFakeView()
	v.add(tree.Root, "file", unix.S_IFREG, 3*maxRead+1)
	got := make([]byte, 4*maxRead)
	n, err := unix.Read(mount(t, v).open("file", unix.O_DIRECT), got)
	require.NoError(t, err)
	assert.True(t, strings.Repeat("\x02", 3*maxRead+1) == string(got[:n]))
}

func TestXAttrs(t *testing.T) {
	v := newFakeView()
	long := strings.Repeat("v", 64<<10)
	file := v.add(tree.Root, "file", unix.S_IFREG, 0)
	v.entries[file].Xattrs = []tree.Xattr{{Name: "trusted.a", Value: "1"}, {Name: "user.b", Value: long}}
	path, value := mount(t, v).top+"/file", make([]byte, len(long))

	n, err := unix.Getxattr(path, "user.b", nil)
	assert.Equal(t, []any{len(long), nil}, []any{n, err})
	_, err = unix.Getxattr(path, "user.b", value[1:])
	assert.ErrorIs(t, err, unix.ERANGE)
	_, err = unix.Getxattr(path, "user.b", value)
	assert.True(t, err == nil && string(value) == long)
	_, err = unix.Getxattr(path, "user.c", value)
	assert.ErrorIs(t, err, unix.ENODATA)

	n, err = unix.Listxattr(path, value)
	require.NoError(t, err)
	assert.Equal(t, "trusted.a\x00user.b\x00", string(value[:n]))
}

func TestOnlyRootSeesTrustedNames(t *testing.T) {
	v := newFakeView()
	v.entries[tree.Root].Xattrs = []tree.Xattr{{Name: "trusted.a"}, {Name: "user.b"}}
	top, listed := mount(t, v).open("", unix.O_DIRECTORY), make(chan string)
	go func() {
		runtime.LockOSThread() // The thread ends with its new owner.
		assert.NoError(t, unix.Setfsuid(1000))
		list := make([]byte, 100)
		n, err := unix.Flistxattr(top, list)
		assert.NoError(t, err)
		listed <- string(list[:max(n, 0)])
	}()
	assert.Equal(t, "user.b\x00", <-listed)
}

func TestDiskToolsListTheView(t *testing.T) {
	v := newFakeView()
	v.add(tree.Root, "file", unix.S_IFREG, 1)
	r := mount(t, v)
	var stat unix.Statfs_t
	require.NoError(t, unix.Statfs(r.top, &stat))
	assert.Equal(t, []uint64{2, 0, 2}, []uint64{stat.Blocks, stat.Bfree, stat.Files}, "df hides a mount without blocks")
	// Without a path, df would wait for any other test's stalled mount.
	assert.Contains(t, r.await(r.start("df", "--output=fstype,target", r.top)), "fuse.farsnap "+filepath.Dir(r.top))
}

func TestALongNameOpensByItsPath(t *testing.T) {
	v := newFakeView()
	name := strings.Repeat("n", tree.MaxName)
	v.add(tree.Root, name, unix.S_IFREG, 1)
	n, err := unix.Read(mount(t, v).open(name, 0), make([]byte, 2))
	require.NoError(t, err)
	assert.Equal(t, 1, n)
}
