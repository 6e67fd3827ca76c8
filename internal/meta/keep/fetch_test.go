package keep

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store"
)

// heldStores gives out what ends each batch.
type heldStores struct {
	Stores
	batches chan func()
}

func (s heldStores) Mark(ctx context.Context, _ string, _ []block.ID, _ bool) (store.Shortfall, error) {
	ctx, end := context.WithCancel(ctx)
	s.batches <- end
	<-ctx.Done()
	return store.Shortfall{}, nil
}

func TestAWaitEndsThoughSomeBatchIsAlwaysOut(t *testing.T) {
	c, m := openCatalog(t), catalogtest.New(1)
	m.Fill("d", 20)
	for ino, f := range m.Files {
		if f.Attr.Mode |= 0o555; f.Attr.IsRegular() {
			f.Attr.Size, f.Attr.Holes = 100, ""
		}
		m.Files[ino] = f
	}
	stores, first := heldStores{batches: make(chan func(), 1)}, m.Fold(t, c, catalog.Full).Snapshot
	r := &rule{Rule: &pb.Rule{Owner: &pb.Owner{}}, packed: pb.PackPaths([]string{"/d"})}
	leader := &term{
		Node: &Node{Stores: stores}, ordered: []*rule{r}, stores: fleet{room: 1 << 40}, turns: map[queue]*semaphore.Weighted{},
		index: index{catalog: c, snapshot: first, watchers: watchers{}},
	}
	t.Cleanup(leader.running.Wait)
	for !r.counted() || r.ctx == nil {
		leader.growLocked()
		leader.fitLocked(t.Context())
	}
	r.secured = true
	await := func(condition func() bool) { require.True(t, leader.mu.AwaitFor(t.Context(), time.Minute, condition)) }
	send := func() (end func()) {
		leader.mu.Update(func() { r.wantAll(); leader.fetchLocked() })
		await(func() bool { return !r.feeding })
		return <-stores.batches
	}
	ends := []func(){send()}
	for range 2 {
		head := m.Fold(t, c, catalog.Full).Snapshot
		leader.mu.Update(func() { require.NoError(t, leader.index.advance(t.Context(), head, time.Minute)) })
		ends = append(ends, send())
	}
	require.Len(t, r.flying, 3)
	ends[1]()
	await(func() bool { return len(r.flying) == 2 })
	require.Equal(t, pb.RuleState_RULE_STATE_FETCHING, r.reportAfter(first.Number).State, "the first batch is still out")
	ends[0]()
	await(func() bool { return len(r.flying) == 1 })
	require.Equal(t, pb.RuleState_RULE_STATE_KEPT, r.reportAfter(first.Number).State)
	require.Equal(t, pb.RuleState_RULE_STATE_FETCHING, r.reportAfter(first.Number+1).State)
	require.Equal(t, pb.RuleState_RULE_STATE_FETCHING, r.reportAfter(0).State)
}
