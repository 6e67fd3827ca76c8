package source

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
)

func TestAnUnfinishedRescanStaysOnRecord(t *testing.T) {
	s := &daemon{cfg: &config.Source{Dir: t.TempDir()}}
	stopped, stop := context.WithCancel(t.Context())
	stop()
	require.False(t, s.Rescan(stopped))
	require.True(t, s.hasFlag(rescanFile))
	s.setMustScanLocked(false)
	require.False(t, s.hasFlag(rescanFile))
}
