package listing

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// upstream counts what a catalog node sends to a relay.
type upstream struct {
	pb.CatalogClient
	calls, entries atomic.Int64
	before         func(context.Context) error
}

func (u *upstream) List(ctx context.Context, req *pb.ListRequest, _ ...grpc.CallOption) (*pb.ListReply, error) {
	u.calls.Add(1)
	if u.before != nil {
		if err := u.before(ctx); err != nil {
			return nil, err
		}
	}
	reply, err := u.CatalogClient.List(ctx, req)
	pages, _ := tree.Unpack(reply.GetPacks()...)
	for _, p := range pages {
		u.entries.Add(int64(p.Len()))
	}
	return reply, err
}

// browse gets all of a snapshot's pages, in a random order and with random budgets.
func browse(t *testing.T, r *Relay, s *catalogtest.State, detail tree.Detail, random *rand.Rand) []*tree.Page {
	have := map[tree.PageStart]*tree.Page{}
	for missing := firstPages(tree.Root); len(missing) > 0; {
		random.Shuffle(len(missing), func(i, j int) { missing[i], missing[j] = missing[j], missing[i] })
		reply, err := r.List(ctx, pb.NewListRequest(s.Snapshot.Version(), missing[:1+random.IntN(len(missing))], detail, 1<<random.IntN(11)))
		pages, _ := tree.Unpack(reply.GetPacks()...)
		outlines := index(nil, pages).pages
		for i := range outlines {
			p := &outlines[i]
			if missing = append(missing, firstPages(p.dirs...)...); p.next != "" {
				missing = append(missing, tree.PageStart{Dir: p.Dir, After: p.next})
			}
		}
		for _, p := range pages {
			have[p.PageStart] = p
		}
		if !assert.NoError(t, err) || !assert.Contains(t, have, missing[0]) {
			break
		}
		missing = slices.DeleteFunc(missing, func(start tree.PageStart) bool { return have[start] != nil })
	}
	return slices.Collect(maps.Values(have))
}

func TestARelayGivesEachOfACrowdItsOwnSnapshot(t *testing.T) {
	c, _, store := serve(t)
	model := catalogtest.New(21)
	model.Fill("long", 2*tree.PageEntries+5)
	for i := range 100 {
		model.Fill(fmt.Sprint("dir", i), 10)
	}
	older := model.Fold(t, c, catalog.Full)
	model.Mutate(50)
	states := []*catalogtest.State{older, model.Fold(t, c, catalog.Changes)}
	for _, cacheBytes := range []int64{0, 30 << 10, 64 << 20} {
		u := &upstream{CatalogClient: store}
		r, got := NewRelay(u, cacheBytes), make([][]*tree.Page, 24)
		var crowd sync.WaitGroup
		for i := range got {
			crowd.Go(func() { got[i] = browse(t, r, states[i%2], tree.Detail(i/2%2), rand.New(rand.NewPCG(1, uint64(i)))) })
		}
		crowd.Wait()
		for i, pages := range got {
			checkTree(t, states[i%2], tree.Detail(i/2%2), pages)
		}
		assert.LessOrEqual(t, r.size, cacheBytes)
		assert.Empty(t, r.fetching)
		if cacheBytes == 0 {
			assert.Empty(t, r.pages)
		} else if cacheBytes > 1<<20 {
			assert.Less(t, int(u.entries.Load()), 2*4*len(older.Entries()), "about once for each snapshot and detail")
		}
	}
}

func TestARelayPassesOverWhatTheSourceCouldNotRead(t *testing.T) {
	c, _, store := serve(t)
	model, u := catalogtest.New(22), &upstream{CatalogClient: store}
	a, closed, b := model.Fill("first", 1), model.Fill("closed", 0), model.Fill("last", 1)
	model.SetXattrs(closed, tree.Xattr{Name: tree.UnreadableXattr})
	s, r := model.Fold(t, c, catalog.Full), NewRelay(u, 1<<20)
	reply, err := r.List(ctx, request(s, tree.WithAttrs, 100, a))
	require.Len(t, unpack(t, reply, err), 1)
	for range 2 {
		reply, err = r.List(ctx, request(s, tree.WithAttrs, 100, a, closed, b))
		assert.Len(t, unpack(t, reply, err), 2)
		_, err = r.List(ctx, request(s, tree.WithAttrs, 100, closed, a))
		assert.Equal(t, codes.DataLoss, status.Code(err))
	}
	assert.EqualValues(t, 3, u.calls.Load())

	for _, pack := range r.packs {
		pack.fetched = pack.fetched.Add(-2 * relayLifetime)
	}
	_, err = r.List(ctx, request(s, tree.WithAttrs, 100, a))
	require.NoError(t, err)
	assert.EqualValues(t, 4, u.calls.Load(), "old pages are fetched again")
	_, err = r.List(ctx, request(s, tree.WithAttrs, 100))
	assert.Equal(t, codes.InvalidArgument, status.Code(err))
}

func TestACallerThatLeavesARelayFailsNoOther(t *testing.T) {
	c, _, store := serve(t)
	s, u, fetching := catalogtest.New(23).Fold(t, c, catalog.Full), &upstream{CatalogClient: store}, make(chan struct{})
	leaving, leave := context.WithCancel(ctx)
	u.before = func(ctx context.Context) error {
		if ctx == leaving {
			close(fetching)
			<-ctx.Done()
		}
		return ctx.Err()
	}
	r, req := NewRelay(u, 1<<20), request(s, tree.WithAttrs, maxBudget, tree.Root)
	go func() { _, _ = r.List(leaving, req) }()
	<-fetching
	reply, err := r.List(onWait{ctx, leave}, req)
	checkTree(t, s, tree.WithAttrs, unpack(t, reply, err))
}

// onWait is a context that tells when its user begins to wait.
type onWait struct {
	context.Context
	tell func()
}

func (w onWait) Done() <-chan struct{} {
	w.tell()
	return w.Context.Done()
}
