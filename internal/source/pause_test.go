package source

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFrozenPauseLoadsAndADamagedOneIsNotTakenForNone(t *testing.T) {
	const frozen = `{"format":1,"state":{"since_unix":1799446065},"checksum":"e410a08446fcd9db"}`
	var p pauseState
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, pauseFile), []byte(frozen), 0o600))
	require.NoError(t, p.load(dir))
	require.EqualValues(t, 1799446065, p.sinceUnix.Load())
	require.NoError(t, os.WriteFile(filepath.Join(dir, pauseFile), []byte(frozen[:30]), 0o600))
	require.ErrorContains(t, p.load(dir), "delete that file")
}
