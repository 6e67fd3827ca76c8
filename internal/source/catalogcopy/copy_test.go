package catalogcopy

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
)

type exposedDriver struct {
	driver.Sheltering
	lost atomic.Bool
}

func (d *exposedDriver) LostShelter(context.Context) (lost, exposed bool) { return d.lost.Load(), true }

func TestABackupThatIsDestroyedIsNoLongerCountedOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &exposedDriver{}
		c := &Copy{Shelter: d, Mu: &monitor.Monitor{}}
		c.Snapshots = tree.History{{Number: 1}}
		go c.Watch(t.Context())
		forgotten := func() bool { return len(c.Snapshots) == 0 }
		require.False(t, c.Mu.AwaitFor(t.Context(), time.Minute, forgotten))
		d.lost.Store(true)
		require.True(t, c.Mu.AwaitFor(t.Context(), time.Minute, forgotten))
	})
}
