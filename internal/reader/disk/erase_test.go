package disk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
)

func TestEraseReachesBelowAMount(t *testing.T) {
	testenv.NeedRoot(t)
	dir := t.TempDir()
	pages := filepath.Join(dir, Folder, fileName(1, pagesSuffix))
	require.NoError(t, os.Mkdir(filepath.Dir(pages), 0o700))
	require.NoError(t, os.WriteFile(pages, []byte("private"), 0o600))
	require.NoError(t, unix.Mount("disk", dir, "tmpfs", 0, ""))
	assert.NoError(t, os.Mkdir(filepath.Dir(pages), 0o700))
	_, err := Erase(dir)
	assert.NoError(t, err)
	require.NoError(t, unix.Unmount(dir, unix.MNT_DETACH))
	assert.NoFileExists(t, pages)
}
