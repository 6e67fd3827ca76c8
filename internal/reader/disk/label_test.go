package disk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAPipeInTheFoldersPlaceIsNotOpened(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, unix.Mkfifo(filepath.Join(dir, Folder), 0o600))
	_, err := Erase(dir)
	assert.ErrorIs(t, err, unix.ENOTDIR)
}

func TestADiskThatIsNotMountedDoesNotPassForErased(t *testing.T) {
	_, err := Erase(t.TempDir())
	assert.ErrorContains(t, err, "mount")
}

// The owner of a directory can give any folder of root's in it the cache's name.
func TestAFolderOfOtherFilesIsLeftAlone(t *testing.T) {
	test(t, 0, 64<<20, func(t *testing.T, r *rig) {
		r.options.Dirs = []string{t.TempDir()}
		folder := filepath.Join(r.options.Dirs[0], Folder)
		other, label := filepath.Join(folder, "thesis"+pagesSuffix), filepath.Join(folder, labelName)
		require.NoError(t, os.MkdirAll(filepath.Join(folder, "lost+found"), 0o755))
		require.NoError(t, os.WriteFile(other, nil, 0o600))
		require.NoError(t, os.WriteFile(label, []byte("{}"), 0o600))
		r.restart()
		assert.Contains(t, r.problem(), "thesis")
		_, err := Erase(r.options.Dirs[0])
		assert.ErrorContains(t, err, "thesis")
		assert.FileExists(t, label)

		require.NoError(t, os.Rename(other, filepath.Join(folder, "."+labelName+"123")), "as a kill leaves a new label")
		pass(upkeepInterval)
		assert.Empty(t, r.Problems())
		r.Close()
		require.NoError(t, os.WriteFile(other, nil, 0o600))
		_, err = Erase(r.options.Dirs[0])
		require.NoError(t, err)
		assert.NoFileExists(t, label)
		assert.FileExists(t, other)
	})
}

func TestAFolderThatErasingCanNoLongerReachIsEmptied(t *testing.T) {
	test(t, 1, 64<<20, func(t *testing.T, r *rig) {
		r.put(sample()...)
		moved := filepath.Join(r.options.Dirs[0], "moved")
		require.NoError(t, os.Rename(r.files(".")[0], moved))
		pass(upkeepInterval)
		left, err := os.ReadDir(moved)
		require.NoError(t, err)
		assert.Empty(t, left)
		r.put(sample()...)
		assert.Equal(t, len(sample()), r.hits(sample()...))
	})
}
