package timedfs

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv"
)

func TestEachOperationIsTimedByItself(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		var fs *FS
		operations := 0
		fs = New(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			time.Sleep(time.Second)
			assert.Equal(t, time.Second, fs.StuckFor(), "%+v", op)
			operations++
			return nil
		})))
		require.NoError(t, fs.MkdirAll("dir", 0o700))
		f, err := fs.Create("dir/a", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = f.Write([]byte("text"))
		require.NoError(t, err)
		require.NoError(t, vfs.Copy(fs, "dir/a", "dir/b"))
		require.NoError(t, fs.Rename("dir/b", "dir/c"))
		require.NoError(t, fs.RemoveAll("dir"))
		assert.GreaterOrEqual(t, operations, 10)
		assert.Zero(t, fs.StuckFor())
	})
}
