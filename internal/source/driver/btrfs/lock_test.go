package btrfs

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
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
