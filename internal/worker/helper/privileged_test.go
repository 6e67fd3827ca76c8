package helper

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
)

// The caller chose the standard error, and some files trust a writer with the capability.
func TestAFailureIsReportedWithoutTheCapability(t *testing.T) {
	testenv.NeedRoot(t)
	runtime.LockOSThread() // for good, so that the thread ends with the test
	require.NoError(t, setCapabilities([2]unix.CapUserData{{Permitted: sysAdmin}}))
	require.ErrorIs(t, Raised(func() error {
		require.EqualValues(t, sysAdmin, capabilities()[0].Effective)
		return unix.EINVAL
	}), unix.EINVAL)
	require.Zero(t, capabilities()[0].Effective)
}

func TestARemovedCopyKeepsNoCapability(t *testing.T) {
	testenv.NeedRoot(t)
	path := filepath.Join(t.TempDir(), "bin", Entrance)
	require.NoError(t, Install(path))
	kept, err := os.Open(path) // as any user may, and run it from there
	require.NoError(t, err)
	defer kept.Close()
	_, err = unix.Fgetxattr(int(kept.Fd()), capabilityAttribute, nil)
	require.NoError(t, err)

	for range 2 {
		require.NoError(t, Uninstall(path))
	}
	require.NoDirExists(t, filepath.Dir(path))
	_, err = unix.Fgetxattr(int(kept.Fd()), capabilityAttribute, nil)
	require.ErrorIs(t, err, unix.ENODATA)
}
