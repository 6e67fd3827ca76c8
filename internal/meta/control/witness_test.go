package control

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
	storewitness "farsnap/internal/store/witness"
)

// testStore is a store that is only a witness.
type testStore struct {
	*storewitness.Service
	name, address string
	stalled       atomic.Bool
}

func (s *testStore) Replace(ctx context.Context, request *pb.ReplaceRequest) (*pb.Empty, error) {
	if s.stalled.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return s.Service.Replace(ctx, request)
}

func (s *testStore) record() *pb.WitnessRecord {
	record, _ := s.Recall(context.Background(), &pb.RecallRequest{Whole: true})
	return record
}

func (n *testNode) addStores(count int) (stores []*testStore) {
	for i := range count {
		service, err := storewitness.Open(n.c.t.TempDir())
		require.NoError(n.c.t, err)
		s, server := &testStore{Service: service, name: fmt.Sprint("witness-", i)}, n.c.site.Identity(pki.Store).NewServer()
		server.Register(&pb.Witness_ServiceDesc, s, wire.Access{"Recall": {pki.Catalog}, "Replace": {pki.Catalog}})
		s.address, _ = n.c.site.Serve(server)
		n.enrol(s.name, s.address)
		stores = append(stores, s)
	}
	return stores
}

func TestMostStoresKnowAHeadBeforeItIsPublished(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1, time.Hour).nodes[0]
	stores := n.addStores(3)
	stores[0].stalled.Store(true)
	head := uint64(1)
	for prompt := 0; prompt < 18; head++ {
		began := time.Now()
		n.publish(head, head+1)
		late := time.Since(began) >= publishWait // It then goes on without a store whose disk is slow.
		told := func() bool { return stores[1].record().Head == head+1 && stores[2].record().Head == head+1 }
		if late {
			require.Eventually(t, told, hang, 20*time.Millisecond)
		} else {
			require.True(t, told(), "head %d", head+1)
			prompt++
		}
	}
	stores[1].stalled.Store(true)
	stores[2].stalled.Store(true)
	n.publish(head, head+1) // Silent stores don't stop replication.
}

// The nodes stop when one store knows of a snapshot that isn't the head yet.
func TestAnUnfinishedPublicationIsNoRestore(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, time.Hour)
	n := c.nodes[0]
	stores := n.addStores(2)
	require.NoError(t, settle(func() error { return n.Hear(c.ctx, 1, nil) }))
	c.eventually(func(t *assert.CollectT) { assert.EqualValues(t, 1, stores[0].record().Head) })
	stores[0].stalled.Store(true)
	ctx, cancel := context.WithCancel(c.ctx)
	go func(n *Node) { _ = n.Publish(ctx, snapshot(1), snapshot(2)) }(n.Node)
	c.eventually(func(t *assert.CollectT) { assert.EqualValues(t, 2, stores[1].record().Head) })
	cancel()
	n.stop()
	stores[0].stalled.Store(false)
	c.start(n)
	require.EqualValues(t, 2, n.pin("job").Snapshot.Number)
	require.True(t, n.pins().Complete)
}

func TestAStoresWordEndsNoPin(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, time.Hour)
	n := c.nodes[0]
	n.stop()
	restore := n.backUp()
	c.start(n)
	store := n.addStores(1)[0]
	n.pin("taken")
	free := n.pin("free")
	c.eventually(func(t *assert.CollectT) { assert.Len(t, store.record().Pins, 2) })
	restore()
	c.start(n)
	n.publish(1, 2)
	newcomer := n.pin("taken")
	n.enrol(store.name, store.address)
	c.eventually(func(t *assert.CollectT) { assert.ElementsMatch(t, ids(free, newcomer), ids(n.pins().Pins...)) })
	require.False(t, n.pins().Complete, "the other's snapshot stays until its agents have called")
}

// BenchmarkWitnesses times a new head, and the first pin after a restore, with the most stores and nearly the most pins.
func BenchmarkWitnesses(b *testing.B) {
	const pins = 9_000
	c := newCluster(b, 1, time.Hour)
	n := c.nodes[0]
	stores := n.addStores(wire.MaxStores)
	require.NoError(b, settle(func() error { return n.Hear(c.ctx, 1, nil) }))
	n.stop()
	restore := n.backUp()
	c.start(n)
	inParallel(b, pins, 200, func(i int) error {
		_, err := n.tryPin(&pb.PinRequest{Name: fmt.Sprint("job-", i), Owner: admin})
		return err
	})
	began := time.Now()
	n.publish(1, 2)
	published := time.Since(began)
	c.eventually(func(t *assert.CollectT) { assert.Equal(t, pins, len(stores[0].record().Pins)) })
	var restored time.Duration
	for b.Loop() {
		restore()
		began = time.Now()
		c.start(n)
		_, err := n.tryPin(&pb.PinRequest{Name: "job-0", Owner: admin})
		require.NoError(b, err)
		restored = time.Since(began)
		require.Len(b, n.pins().Pins, pins)
	}
	b.ReportMetric(published.Seconds(), "publish-s")
	b.ReportMetric(restored.Seconds(), "restore-s")
}
