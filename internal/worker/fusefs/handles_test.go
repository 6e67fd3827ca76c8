package fusefs

import (
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
	"farsnap/internal/worker/mounts"
)

func TestHandlesOutliveTheKernelsMemory(t *testing.T) {
	for _, subtree := range []bool{false, true} {
		t.Run(fmt.Sprint("subtree=", subtree), func(t *testing.T) {
			v := newFakeView()
			outside := v.add(tree.Root, "outside", unix.S_IFREG, 1)
			if subtree {
				v.root = v.add(tree.Root, "subtree", unix.S_IFDIR, 0)
			}
			dir := v.add(v.add(v.root, "a", unix.S_IFDIR, 0), "b", unix.S_IFDIR, 0)
			file := v.add(dir, "file", unix.S_IFREG, 1)
			sample, _, err := unix.NameToHandleAt(unix.AT_FDCWD, mount(t, v).top+"/a/b/file", 0)
			require.NoError(t, err)
			handleOf := func(ino tree.Ino) unix.FileHandle {
				raw := slices.Clone(sample.Bytes()) // the node's high and low words, and the generation
				binary.NativeEndian.PutUint32(raw[4:], uint32(ino))
				return unix.NewFileHandle(sample.Type(), raw)
			}
			require.Equal(t, sample.Bytes(), new(handleOf(file)).Bytes())

			r := mount(t, v) // The kernel knows nothing of this one.
			top := r.open("", unix.O_DIRECTORY)
			fd, err := unix.OpenByHandleAt(top, sample, unix.O_CLOEXEC)
			require.NoError(t, err)
			defer unix.Close(fd)
			got := make([]byte, 1)
			_, err = unix.Read(fd, got)
			assert.Equal(t, []any{nil, []byte{byte(file)}}, []any{err, got})

			fd, err = unix.OpenByHandleAt(top, handleOf(dir), unix.O_CLOEXEC)
			require.NoError(t, err)
			defer unix.Close(fd)
			path, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", fd))
			assert.Equal(t, r.top+"/a/b", path)

			stale := []tree.Ino{file + 1}
			if subtree {
				stale = append(stale, outside, v.root)
			}
			for _, ino := range stale {
				_, err = unix.OpenByHandleAt(top, handleOf(ino), unix.O_CLOEXEC)
				assert.ErrorIs(t, err, unix.ESTALE, "inode %d", ino)
			}
		})
	}
}

func TestAnIDMappedMount(t *testing.T) {
	if mounts.Version(mounts.Release()) < mounts.IDMappingKernel {
		t.Skip("FUSE has id-mapped mounts from Linux 6.12 on")
	}
	v := newFakeView()
	v.entries[v.add(tree.Root, "file", unix.S_IFREG, 1)].UID = 5
	r := mount(t, v)

	ids := []syscall.SysProcIDMap{{HostID: 1000, Size: 100}}
	holder := exec.Command("sleep", "100")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWUSER, UidMappings: ids, GidMappings: ids}
	require.NoError(t, holder.Start())
	namespace, err := os.Open(filepath.Join("/proc", fmt.Sprint(holder.Process.Pid), "ns/user"))
	_ = holder.Process.Kill()
	_ = holder.Wait()
	require.NoError(t, err)
	defer namespace.Close()

	mapped, err := unix.OpenTree(unix.AT_FDCWD, r.top, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(mapped)
	require.NoError(t, unix.MountSetattr(mapped, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_IDMAP, Userns_fd: uint64(namespace.Fd())}))
	var stat unix.Stat_t
	require.NoError(t, unix.Fstatat(mapped, "file", &stat, 0))
	assert.EqualValues(t, 1005, stat.Uid)
}
