package source

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

type exposedDriver struct {
	driver.Driver
	lost atomic.Bool
}

func (d *exposedDriver) LostShelter(context.Context) bool { return d.lost.Load() }

func TestABackupThatIsDestroyedIsNoLongerCountedOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &exposedDriver{}
		s := &daemon{driver: d}
		s.backup.snapshots = tree.History{{Number: 1}}
		go s.watchBackup(t.Context())
		forgotten := func() bool { return len(s.backup.snapshots) == 0 }
		require.False(t, s.mu.AwaitFor(t.Context(), time.Minute, forgotten))
		d.lost.Store(true)
		require.True(t, s.mu.AwaitFor(t.Context(), time.Minute, forgotten))
	})
}
