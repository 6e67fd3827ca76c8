package driver

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
)

func TestAMapShowsEveryBlockWithData(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "sparse"))
	require.NoError(t, err)
	for _, offset := range []int64{0, 100*block.Size - 1, 500 * block.Size} {
		_, err = file.WriteAt([]byte("xy"), offset)
		require.NoError(t, err)
	}
	require.NoError(t, file.Truncate(1000*block.Size))
	var st unix.Stat_t
	require.NoError(t, unix.Fstat(int(file.Fd()), &st))
	r, err := NewReader(file, st.Size, TimeOf(st.Ctim))
	require.NoError(t, err)
	defer r.Close()

	id, bitmap := block.ID{Stub: tree.Stub{Size: st.Size}}.Map(), make(block.Bitmap, block.Size)
	bitmap.Draw(id, func(offset int64) tree.Range { return Data(r, offset) })
	for _, index := range []int64{0, 99, 100, 500} {
		assert.True(t, bitmap.Has(index), index)
	}
	for _, index := range []int64{50, 300, 999} {
		assert.False(t, bitmap.Has(index), index)
	}
}
