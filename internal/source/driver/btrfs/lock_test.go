package btrfs

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
	"farsnap/internal/source/driver/btrfs/btrfstest"
)

// The kernel recalls delegations after it has checked permissions, and before it removes the xattr.
func TestTakingALockGetsNoFurtherThanTheCheckOfPermissions(t *testing.T) {
	testenv.NeedRoot(t)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, nil, 0o666))
	require.NoError(t, unix.Setxattr(path, "trusted.farsnap.none", nil, 0))
	require.True(t, isRefusedUnderLock(path))
	require.NoError(t, unix.Removexattr(path, "trusted.farsnap.none"), "it is still there, and the thread has its capabilities back")
}

func TestLeasesOnAReadOnlyMountAreAskedForTogether(t *testing.T) {
	fs := btrfstest.New(t, imageSize, "nodatacow")
	var leased []*os.File
	for _, name := range []string{"a", "b"} {
		f, err := os.Create(filepath.Join(fs.Subvolume, name))
		require.NoError(t, err)
		defer f.Close()
		_, err = f.WriteString(name)
		require.NoError(t, err)
		_, err = unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_WRLCK) // Go ignores the signal that asks for it.
		require.NoError(t, err)
		leased = append(leased, f)
	}
	fs.Btrfs("subvolume", "snapshot", "-r", fs.Subvolume, fs.Mount+"/snapshot")
	readOnly := t.TempDir()
	require.NoError(t, unix.Mount(fs.Mount, readOnly, "", unix.MS_BIND, ""))
	defer func() { require.NoError(t, unix.Unmount(readOnly, unix.MNT_DETACH)) }()
	require.NoError(t, unix.Mount("", readOnly, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	dir, err := os.Open(readOnly + "/snapshot")
	require.NoError(t, err)
	defer dir.Close()

	done := make(chan error, 1)
	go func() { done <- AwaitWrites(t.Context(), dir) }()
	for _, f := range leased {
		require.Eventually(t, func() bool { now, _ := unix.FcntlInt(f.Fd(), unix.F_GETLEASE, 0); return now != unix.F_WRLCK }, 2*time.Minute, time.Millisecond)
	}
	_, err = os.OpenFile(leased[0].Name(), os.O_RDONLY|unix.O_NONBLOCK, 0)
	require.ErrorIs(t, err, unix.EWOULDBLOCK, "the first hadn't run out when the second was asked for")
	require.Empty(t, done)
	for _, f := range leased {
		_, err = unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
		require.NoError(t, err)
	}
	require.NoError(t, <-done)
}
