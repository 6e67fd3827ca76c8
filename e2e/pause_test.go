package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/admin/status"
	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
)

func TestAPauseStopsOnlySnapshotsAndOutlastsARestart(t *testing.T) {
	s := newSite(t)
	before := s.write("file", 700_000)
	s.Lab = labtest.Up(t, lab.Options{Btrfs: new(s.btrfs.Config()), Catalogs: 1, Stores: 1, Workers: 1, Interval: config.Duration(time.Hour)})
	assert.Contains(t, s.Run(lab.Source, "pause"), "is paused")
	after := s.write("file", 700_000)
	require.NoError(t, s.Kill(lab.Source))
	require.NoError(t, s.Start(t.Context(), lab.Source)) // It would take a snapshot at once.

	said, err := s.Command(lab.Source, "snapshot").CombinedOutput()
	require.Error(t, err)
	assert.Contains(t, string(said), "`farsnap resume`")
	assert.Contains(t, s.Run(lab.Source, "pause"), "already")
	s.requireFile(s.mount("worker-0")+"/file", before)
	require.Eventually(t, func() bool {
		var r status.Report
		s.RunJSON(&r, "worker-0", "status")
		return r.Source != nil && r.Source.Paused && r.Source.Newest.Number == 1 && len(r.Problems) == 0
	}, time.Minute, 100*time.Millisecond)

	s.Run(lab.Source, "resume")
	s.Run("worker-0", "wait", "--snapshot", "2")
	s.requireFile(s.mount("worker-0")+"/file", after)
}
