package agent

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTheSitesOwnFilesInTheAgentsDirectoryStay(t *testing.T) {
	dir, theirs := t.TempDir(), []string{"bin/tool", "probe/file", "views/.index"}
	for _, name := range theirs {
		require.NoError(t, os.Mkdir(filepath.Join(dir, filepath.Dir(name)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), nil, 0o644))
	}
	require.NoError(t, removeEntrance(dir))
	removeHalfWritten(filepath.Join(dir, "views"))
	probe := diskProbe{dir: dir}
	probe.start()
	require.True(t, probe.mu.Await(t.Context(), func() bool { return probe.began.IsZero() }))
	for _, name := range theirs {
		assert.FileExists(t, filepath.Join(dir, name))
	}
}
