package directory

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/block"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/driver/drivertest"
)

func TestAComparisonMakesFewReads(t *testing.T) {
	t.Parallel()
	const blocks = 128
	h := drivertest.New(t, onBtrfs(t))
	path, data := h.Live+"/f", make([]byte, blocks*block.Size)
	write := func() {
		require.NoError(t, os.WriteFile(path, data, 0o644))
		require.NoError(t, unix.Utimes(path, make([]unix.Timeval, 2)))
	}
	write()
	older := h.Take()
	compare := func() (same bool, reads int64) {
		newer, before := h.Take(), h.Driver.Steps()
		require.NoError(t, h.Driver.Changes(t.Context(), older.UUID, newer.UUID, func(files []driver.File) error {
			for _, f := range files {
				same = same || f.SameContents
			}
			return nil
		}))
		older = newer
		return same, h.Driver.Steps() - before - 2 // The top and the file are a step each.
	}

	require.NoError(t, os.Chmod(path, 0o600))
	same, reads := compare()
	require.True(t, same)
	require.Zero(t, reads)

	write()
	same, reads = compare()
	require.True(t, same)
	require.Positive(t, reads)
	require.Less(t, reads, int64(blocks/8))

	for _, at := range []int{0, 3*block.Size - 1, len(data) - 1} {
		data[at]++
		write()
		same, _ = compare()
		require.False(t, same)
	}
}
