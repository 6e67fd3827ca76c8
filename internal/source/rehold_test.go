package source

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

type straysDriver struct {
	driver.Driver
	driver.Reholder
	released bool
}

func (d *straysDriver) ReleaseStrays(context.Context) error { d.released = true; return nil }

func TestNoStrayIsReleasedBeforeTheCatalogsCopyIsWeighed(t *testing.T) {
	d := &straysDriver{}
	s := &daemon{driver: d, ledger: &pb.SourceLedger{}, loop: loopState{placed: true}}
	require.NoError(t, s.releaseStrays(t.Context()))
	require.False(t, d.released)
	s.restore.weighed = true
	require.NoError(t, s.releaseStrays(t.Context()))
	require.True(t, d.released)
}
