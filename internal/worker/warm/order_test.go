package warm_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
	"farsnap/internal/reader/lease"
	"farsnap/internal/reader/view"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/warm"
)

func TestAnOrderLooksLinesUpOnlyInItsTurn(t *testing.T) {
	top := filepath.Join(t.TempDir(), "snapshot-1")
	require.NoError(t, os.Mkdir(top, 0o755))
	require.NoError(t, os.WriteFile(top+"/file", []byte("data"), 0o644))
	require.NoError(t, lab.FinishCopy(top))
	site := labtest.Up(t, lab.Options{Directory: &config.Directory{Follow: filepath.Dir(top) + "/snapshot-*"}, Catalogs: 1, Stores: 1, Copies: 1}).Site()
	leases, err := lease.NewManager(site, "")
	require.NoError(t, err)
	t.Cleanup(leases.Close)
	pin, err := leases.Acquire(t.Context(), lease.Request{Owner: lease.OwnerOf(uint32(os.Getuid()))})
	require.NoError(t, err)
	v, err := view.NewHost(site, 16<<20).Open(t.Context(), pin, view.Options{})
	require.NoError(t, err)
	spool, err := warm.NewSpool(t.TempDir(), warm.SpoolHead{})
	require.NoError(t, err)
	require.NoError(t, spool.Add([]*pb.WarmTarget{{Path: []byte("file"), Line: 1}}))
	turns := semaphore.NewWeighted(1)
	order := warm.NewOrder(site, v, spool, turns)
	t.Cleanup(order.Close)

	require.True(t, turns.TryAcquire(1))
	_, err = order.Check(t.Context())
	require.NoError(t, err, "a new order is taken while others look up")
	brief, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	for range order.Files(brief, 0) {
		assert.Fail(t, "it has looked a line up out of turn")
	}

	turns.Release(1)
	var sizes []int64
	for file := range order.Files(t.Context(), 0) {
		sizes = append(sizes, file.Size)
		require.True(t, turns.TryAcquire(1), "an order that waits for its job has no turn")
		turns.Release(1)
	}
	assert.Equal(t, []int64{4}, sizes)
}
