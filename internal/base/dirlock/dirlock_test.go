package dirlock

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADaemonNoticesThatItsDirectoryWasReplaced(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "state")
	lock, err := Take("node.dir", dir)
	require.NoError(t, err)
	defer lock.Close()
	a, cancel := context.WithTimeout(t.Context(), 3*watchInterval)
	defer cancel()
	require.NoError(t, lock.Watch(a))

	require.NoError(t, os.Rename(dir, dir+".covered"))
	other, err := Take("node.dir", dir)
	require.NoError(t, err)
	defer other.Close()
	b, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.ErrorContains(t, lock.Watch(b), "has been replaced")
}

func TestALingeringLockIsAwaitedAndALastingOneRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		last, err := Take("agent.dir", dir)
		require.NoError(t, err)
		time.AfterFunc(time.Second, func() { last.Close() })
		next, err := Take("agent.dir", dir)
		require.NoError(t, err)
		defer next.Close()
		_, err = Take("agent.dir", dir)
		require.ErrorContains(t, err, "another farsnap daemon")
	})
}
