package ledger

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
)

func TestAStalledWriteIsWaitedForOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := &pb.SourceLedger{Highest: 1}, &pb.SourceLedger{Highest: 2}
		w, thaw, writes := Writer{Saved: first}, make(chan struct{}), 0
		write := func() error { <-thaw; writes++; return nil }
		began := time.Now()
		require.ErrorIs(t, w.save(second, write), ErrStalled)
		require.ErrorIs(t, w.save(first, write), ErrStalled, "the second may yet replace it")
		require.Equal(t, patience, time.Since(began))

		close(thaw)
		synctest.Wait()
		require.NoError(t, w.save(second, write))
		require.Equal(t, 1, writes, "a slow disk makes progress")
		require.NoError(t, w.save(first, write))
		require.Equal(t, 2, writes)
	})
}
