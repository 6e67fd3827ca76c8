package soak_test

import (
	"context"
	"io/fs"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/client"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
)

// BenchmarkStartsBesideASilentLeader launches a job every 0.1 s for 4 s, from the moment that the
// leading catalog node is paused. It logs each round's longest time to pin and list.
func BenchmarkStartsBesideASilentLeader(b *testing.B) {
	l := labtest.Up(b, lab.Options{Stores: 1})
	for b.Loop() {
		status, err := l.AwaitStatus(b.Context(), l.Config("catalog-0"), func(s *lab.Status) bool { return s.Serves(3, 1) && len(s.Problems) == 0 })
		require.NoError(b, err)
		require.NoError(b, l.Pause(status.Leader()))
		paused, took := time.Now(), make([]time.Duration, 40)
		ended := slices.Clone(took)
		var jobs sync.WaitGroup
		for i := range took {
			jobs.Go(func() {
				launched := time.Now()
				fsys, err := client.Open(context.Background(), l.WorkerConfig(0), client.Options{})
				if assert.NoError(b, err) {
					defer fsys.Close()
					_, err = fs.ReadDir(fsys, ".")
					assert.NoError(b, err)
				}
				took[i], ended[i] = time.Since(launched), time.Since(paused)
			})
			time.Sleep(100 * time.Millisecond)
		}
		jobs.Wait()
		b.Logf("the first start was after %.1f s, and the longest took %.1f s", slices.Min(ended).Seconds(), slices.Max(took).Seconds())
		require.NoError(b, l.Resume(status.Leader()))
	}
}
