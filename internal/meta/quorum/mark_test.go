package quorum

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/testenv"
)

func TestMostNodesHaveNewMarksWhenMarkReturns(t *testing.T) {
	t.Parallel()
	nodes := planNodes(t, 3)
	startNodes(nodes...)
	for change := range int64(5) {
		nodes[0].do(func(tx *Tx) { tx.Put("key", wrapperspb.Int64(change)) })
		e, _ := nodes[0].current()
		applied, marked := e.AppliedIndex(), 0
		require.Eventually(t, func() bool { return nodes[0].Mark(t.Context()) == nil }, hang, retryDelay)
		for _, n := range nodes {
			var saved mark
			if e, _ := n.current(); e != nil && durable.Load(filepath.Join(e.Cfg.DataDir, markName), markFormat, &saved) == nil && saved.Index >= applied {
				marked++
			}
		}
		require.GreaterOrEqual(t, marked, 2)
	}
}

func TestALogThatIsOlderThanItsMarkShows(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	require.NoError(t, replaceMark(dir, 7))
	require.False(t, mayBeRestored(dir, 7))
	require.True(t, mayBeRestored(dir, 6))
}

func TestAFullDiskStopsNoMarkAndHidesNoRestore(t *testing.T) {
	t.Parallel()
	testenv.NeedRoot(t)
	dir := t.TempDir()
	testenv.Need(t, "a mount", unix.Mount("tmpfs", dir, "tmpfs", 0, "size=64k"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	path, filler := filepath.Join(dir, markName), filepath.Join(dir, "filler")
	require.NoError(t, replaceMark(dir, 1))
	backup, err := os.ReadFile(path)
	require.NoError(t, err)

	require.ErrorIs(t, os.WriteFile(filler, make([]byte, 1<<20), 0o600), unix.ENOSPC)
	require.NoError(t, replaceMark(dir, 2))
	require.NoError(t, replaceMark(dir, 3))
	require.NoError(t, os.Remove(filler))
	require.NoError(t, os.WriteFile(path, backup, 0o600))
	require.True(t, mayBeRestored(dir, 1))

	require.NoError(t, replaceMark(dir, 4))
	require.False(t, mayBeRestored(dir, 4))
}
