package quorum

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// A member that was cut off for long gets the leader's database in place of its
// own. etcd then ends every watch whose last event has been compacted.
func TestChangesAreHeardAfterALeadersSnapshot(t *testing.T) {
	m, e := lone(t)
	defer e.stop()
	put := func(key string) {
		require.NoError(t, e.do(t.Context(), func(tx *Tx) error { tx.Put(key, wrapperspb.Int64(tx.Revision())); return nil }))
	}
	awaitChange := func(cause func()) {
		changed := m.Changed()
		cause()
		select {
		case <-changed:
		case <-time.After(hang):
			require.FailNow(t, "nobody was woken")
		}
	}
	awaitChange(func() { e.GoAttach(func() { m.watch(e) }) })
	e.log.mu.Lock() // The watch falls behind.
	for range 2 * mvcc.ChanBufLen() {
		put(Quiet + "tick")
	}
	_, err := e.Compact(t.Context(), &etcdserverpb.CompactionRequest{Revision: e.KV().Rev(), Physical: true})
	require.NoError(t, err)
	awaitChange(func() { defer e.log.mu.Unlock(); require.NoError(t, e.KV().Restore(e.Backend())) })
	for range 3 {
		awaitChange(func() { put("head") })
	}
}
