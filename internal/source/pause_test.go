package source

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/reign"
)

const frozenPause = `{"format":1,"state":{"since_unix":1799446065},"checksum":"e410a08446fcd9db"}`

func TestAFrozenPauseLoadsAndADamagedOneIsNotTakenForNone(t *testing.T) {
	var p pauseState
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, pauseFile), []byte(frozenPause), 0o600))
	require.NoError(t, p.load(dir))
	require.EqualValues(t, 1799446065, p.sinceUnix.Load())
	require.NoError(t, os.WriteFile(filepath.Join(dir, pauseFile), []byte(frozenPause[:30]), 0o600))
	require.ErrorContains(t, p.load(dir), "delete that file")
}

func TestFrozenPauseOfSeveralMachines(t *testing.T) {
	var p pauseState
	require.NoError(t, p.load("testdata/pause-decided"))
	require.Equal(t, pauseRecord{SinceUnix: 1799446065, Decided: 1799446065000001}, p.record())
}

func TestAPauseOutlastsSourceDir(t *testing.T) {
	shelter := t.TempDir()
	start := func(dir string) *pauseState {
		s := &daemon{cfg: &config.Source{Dir: dir}, ledger: &pb.SourceLedger{}}
		require.NoError(t, s.pause.load(dir))
		require.NoError(t, s.shelterPass(t.Context(), shelter))
		return &s.pause
	}
	set := func(on bool) {
		dir := t.TempDir()
		_, err := start(dir).set(dir, on)
		require.NoError(t, err)
		require.Equal(t, on, start(dir).on(), "source.dir's record counts")
		require.Equal(t, on, start(t.TempDir()).on())
	}
	set(true)
	set(false)

	require.NoError(t, os.WriteFile(filepath.Join(shelter, ".farsnap-paused.json"), []byte(frozenPause), 0o600))
	require.EqualValues(t, 1799446065, start(t.TempDir()).sinceUnix.Load())
}

func TestAPauseOutlastsARestoreOfThePlace(t *testing.T) {
	place := reign.Place(t.TempDir() + "/place")
	r, err := place.Found(0, &pb.SourceMachine{})
	require.NoError(t, err)
	start := func(dir string) *pauseState {
		var p pauseState
		require.NoError(t, cmp.Or(p.load(dir), p.inherit(t.Context(), r, dir)))
		return &p
	}
	dir, path := t.TempDir(), filepath.Join(r.Folder(), pauseFolder, pauseFile)
	set := func(on bool) {
		_, err := start(dir).set(dir, on)
		require.NoError(t, err)
	}
	for _, on := range []bool{true, false} {
		set(!on)
		backup, err := os.ReadFile(path)
		require.NoError(t, err)
		set(on)
		require.NoError(t, os.WriteFile(path, backup, 0o600))
		require.Equal(t, on, start(dir).on())
		require.Equal(t, on, start(t.TempDir()).on(), "the next taker")
	}

	require.NoError(t, os.WriteFile(path, []byte(frozenPause), 0o600))
	require.True(t, start(dir).on(), "a taker of an earlier release has paused")
	backup, err := os.ReadFile(path)
	require.NoError(t, err)
	set(false)
	require.NoError(t, os.WriteFile(path, backup, 0o600))
	require.False(t, start(dir).on(), "a backup from after the upgrade")
}
