package driver

import (
	"math"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/tree"
)

func TestTheHolesOfAFileOfTheLargestSizeAreListedOnce(t *testing.T) {
	fd, err := unix.MemfdCreate("sparse", unix.MFD_CLOEXEC)
	require.NoError(t, err)
	r := &checkedReader{file: os.NewFile(uintptr(fd), "sparse"), size: math.MaxInt64}
	defer r.Close()
	var st unix.Stat_t
	require.NoError(t, unix.Ftruncate(fd, r.size))
	require.NoError(t, unix.Fstat(fd, &st))
	r.ctime = TimeOf(st.Ctim)
	require.Equal(t, tree.HolesAt(tree.Range{End: r.size}), r.holes())
}
