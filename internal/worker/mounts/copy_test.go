package mounts

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
)

func TestALockedCopyKeepsItsFlags(t *testing.T) {
	testenv.NeedRoot(t)
	master := t.TempDir()
	testenv.Need(t, "mounting", unix.Mount("test", master, "tmpfs", unix.MS_NODEV|unix.MS_NOSUID, ""))
	defer func() { assert.NoError(t, unix.Unmount(master, unix.MNT_DETACH)) }()
	for lock, want := range map[bool]error{false: nil, true: unix.EPERM} {
		tree, err := Copy(t.Context(), master, nil, lock)
		require.NoError(t, err)
		for _, flag := range []uint64{unix.MOUNT_ATTR_NODEV, unix.MOUNT_ATTR_NOSUID} {
			assert.Equal(t, want, unix.MountSetattr(int(tree.Fd()), "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_clr: flag}))
		}
		require.NoError(t, tree.Close())
	}
}
