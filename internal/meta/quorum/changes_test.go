package quorum

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"farsnap/internal/rpc/pb"
)

// watched returns a lone member that keeps its log, and a way to run transactions there.
func watched(t *testing.T) (*Member, *etcd, func(func(*Tx))) {
	m, e := lone(t)
	t.Cleanup(e.stop)
	e.GoAttach(func() { m.watch(e) })
	require.True(t, e.log.mu.Await(t.Context(), func() bool { return e.log.to > 0 }))
	return m, e, func(fn func(*Tx)) { require.NoError(t, e.do(t.Context(), func(tx *Tx) error { fn(tx); return nil })) }
}

func TestCountsAndTheSumFollowTheChanges(t *testing.T) {
	_, e, do := watched(t)
	for i := range 40 {
		do(func(tx *Tx) {
			tx.Put(fmt.Sprint("pin/", i%3, "/", i%11), wrapperspb.Int64(int64(i)))
			tx.Delete(fmt.Sprint("pin/", (i+1)%3, "/", i%7))
		})
		require.NoError(t, e.writeSum(t.Context(), 5))
		do(func(tx *Tx) {
			for _, prefix := range []string{"pin/", fmt.Sprint("pin/", i/14, "/"), "job/"} {
				require.Len(t, maps.Collect(List[wrapperspb.Int64Value](tx, prefix)), tx.Count(prefix))
			}
			last := &pb.StateSum{}
			tx.Get(sumKey, last)
			require.Equal(t, tx.sumAfter(&pb.StateSum{}), tx.sumAfter(last))
		})
	}
}

func TestChangesAreExactOrUnknown(t *testing.T) {
	m, e, do := watched(t)
	var start Cursor
	var middle *Tx
	do(func(tx *Tx) { tx.Put("old", &pb.Empty{}); tx.Put("gone", &pb.Empty{}) })
	do(func(tx *Tx) { start = tx.Cursor(); tx.Put(Quiet+"new", &pb.Empty{}); tx.Delete("gone") })
	do(func(tx *Tx) { middle = tx; tx.Put("later", &pb.Empty{}) })
	m.AwaitChange(t.Context(), start, "later", time.Hour)
	keys, known := middle.ChangedSince(start)
	require.True(t, known)
	require.Equal(t, map[string]bool{Quiet + "new": true, "gone": true}, keys)
	_, known = middle.ChangedSince(Cursor{start.epoch - 1, start.revision})
	require.False(t, known, "another epoch")

	e.log.mu.Update(func() { e.log.restartLocked(e.log.to) }) // as after a leader's snapshot
	do(func(tx *Tx) { _, known = tx.ChangedSince(start) })
	require.False(t, known)
}
