package e2e

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/monitor"
)

// machineClock counts the time in which the machine could have served a read. It stands still
// while a sleeper waits for a core, or a small write for the disk, whatever the daemons do.
type machineClock struct{ nanos atomic.Int64 }

func startMachineClock(t *testing.T) *machineClock {
	// A step counts in full unless its sleep and sync together overrun it, so a quiet machine's clock loses nothing.
	const step, sleep = 100 * time.Millisecond, 80 * time.Millisecond
	probe, err := os.Create(filepath.Join(t.TempDir(), "probe"))
	require.NoError(t, err)
	clock := &machineClock{}
	var running sync.WaitGroup
	running.Go(func() {
		defer probe.Close()
		for last := time.Now(); monitor.Sleep(t.Context(), sleep); {
			_, err := probe.Write([]byte{0})
			assert.NoError(t, err)
			assert.NoError(t, probe.Sync())
			now := time.Now()
			clock.nanos.Add(int64(min(now.Sub(last), step)))
			last = now
		}
	})
	t.Cleanup(running.Wait)
	return clock
}

// time returns how long do takes.
func (c *machineClock) time(do func()) time.Duration {
	began := c.nanos.Load()
	do()
	return time.Duration(c.nanos.Load() - began)
}
