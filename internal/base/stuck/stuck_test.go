package stuck

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestHungCallsAreGivenUpBoundedAndShown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calls, thaw := New("the disk", time.Second, 2), make(chan struct{})
		var begun atomic.Int32
		hang := func() error { begun.Add(1); <-thaw; return nil }
		for range 5 {
			began := time.Now()
			require.EqualError(t, calls.Do(t.Context(), hang), "the disk doesn't answer")
			assert.Equal(t, time.Second, time.Since(began))
		}
		assert.EqualValues(t, 2, begun.Load())
		require.ErrorIs(t, calls.Hung(), ErrHung)
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		require.ErrorIs(t, calls.Do(ended, hang), context.Canceled)

		close(thaw)
		synctest.Wait()
		require.NoError(t, calls.Hung())
		got, err := Get(t.Context(), calls, func() (int, error) { return 7, io.EOF })
		assert.Equal(t, 7, got)
		assert.Equal(t, io.EOF, err)
	})
}
