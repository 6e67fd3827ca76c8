package directory

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
)

func TestAUsersFUSEMountStopsNoWalk(t *testing.T) {
	testenv.NeedRoot(t)
	top := t.TempDir()
	// No server answers. The first mount refuses root, and the second would keep it waiting.
	for name, options := range map[string]string{"/closed": "", "/hung": ",allow_other"} {
		device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
		testenv.Need(t, "FUSE", err)
		defer device.Close()
		require.NoError(t, os.Mkdir(top+name, 0o755))
		testenv.Need(t, "FUSE", unix.Mount("test", top+name, "fuse", 0, fmt.Sprintf("fd=%d,rootmode=40000,user_id=7,group_id=7%s", device.Fd(), options)))
		defer func() { require.NoError(t, unix.Unmount(top+name, unix.MNT_DETACH)) }()
	}
	gaps, err := LiveGaps(t.Context(), top)
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"closed", "hung"}, gaps)
}
