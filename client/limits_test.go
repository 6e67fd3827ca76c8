package client_test

import (
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/client"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/source/driver/btrfs/btrfstest"
)

func TestTheLongestFileThatLinuxAllows(t *testing.T) {
	t.Parallel()
	source := btrfstest.New(t, 256<<20)
	path := filepath.Join(source.Subvolume, "sparse")
	require.NoError(t, os.WriteFile(path, []byte("start"), 0o644))
	require.NoError(t, os.Truncate(path, math.MaxInt64))
	btrfs := source.Config()
	l := labtest.Up(t, lab.Options{Btrfs: &btrfs, Catalogs: 1, Stores: 1, Copies: 1})
	fsys, err := client.Open(t.Context(), l.WorkerConfig(0), client.Options{ReadTimeout: time.Minute})
	require.NoError(t, err)
	defer fsys.Close()

	t.Run("can't be read whole", func(t *testing.T) {
		_, err := fsys.ReadFile("sparse")
		assert.ErrorIs(t, err, syscall.EFBIG)
	})
	t.Run("can be read to its end", func(t *testing.T) {
		file, err := fsys.Open("sparse")
		require.NoError(t, err)
		const tail = 8 << 20
		data, err := io.ReadAll(io.NewSectionReader(file.(readerAt), math.MaxInt64-tail, tail))
		require.NoError(t, err)
		assert.True(t, assert.ObjectsAreEqual(make([]byte, tail), data))
	})
}

func TestAViewOpensWhateverItsReadTimeout(t *testing.T) {
	s := up(t, 2000)
	fsys, _ := s.open(client.Options{Subtree: "env", ReadTimeout: time.Nanosecond})
	// An answer that comes before a late timer counts, so there must be none.
	require.NoError(t, s.Kill("catalog-0"))
	_, err := fsys.ReadDir(".")
	require.ErrorIs(t, err, client.ErrTimeout)
}

func TestAPinThatCanShowNothingEnds(t *testing.T) {
	s := up(t, 2000)
	_, err := client.Open(t.Context(), s.WorkerConfig(0), client.Options{Pin: "typo", Subtree: "absent"})
	require.ErrorContains(t, err, "has no directory")
	// At a slow destination the pin ends after Open has returned.
	require.Eventually(t, func() bool { return !strings.Contains(s.Run("catalog-0", "pins"), "typo") }, time.Minute, 100*time.Millisecond)
}

func TestANegativeCacheSizeIsRefused(t *testing.T) {
	_, err := client.Open(t.Context(), "", client.Options{CacheSize: -1})
	assert.ErrorContains(t, err, "CacheSize")
}
