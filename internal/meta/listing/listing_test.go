package listing

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire/wiretest"
)

var ctx = context.Background()

func serve(t testing.TB) (c *catalog.Catalog, worker, store pb.CatalogClient) {
	c, err := catalog.Open("", catalog.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, c.Close()) })
	site := wiretest.NewSite(t)
	server := site.Identity(pki.Catalog).NewServer()
	New(c, 16<<20).Register(server)
	address, _ := site.Serve(server)
	return c, pb.NewCatalogClient(site.Dial(address, pki.Worker, pki.Catalog)), pb.NewCatalogClient(site.Dial(address, pki.Store, pki.Catalog))
}

func version(s *catalogtest.State) *pb.Version { return pb.FromVersion(s.Snapshot.Version()) }

func TestPagesHoldTheTree(t *testing.T) {
	c, worker, _ := serve(t)
	model := catalogtest.New(1)
	model.Fill("exact", 2*tree.PageEntries)
	model.Fill("over", tree.PageEntries+1)
	s := model.Fold(t, c, catalog.Full)
	for range 2 { // The second time, from the cache.
		reply, err := worker.List(ctx, &pb.ListRequest{Snapshot: version(s), Dir: uint64(tree.Root), Budget: 1 << 30})
		require.NoError(t, err)
		var got []tree.Entry
		for _, p := range reply.Pages {
			page, err := tree.ParsePage(tree.Ino(p.Dir), p.Rows)
			require.NoError(t, err)
			for i := range page.Len() {
				got = append(got, page.Entry(i))
			}
			follows := slices.ContainsFunc(reply.Pages, func(next *pb.Page) bool {
				return next.Dir == p.Dir && page.Len() > 0 && string(next.After) == string(page.Name(page.Len()-1))
			})
			require.Equal(t, follows, p.More)
			require.True(t, page.Len() > 0 || len(p.After) == 0)
		}
		slices.SortStableFunc(got, func(a, b tree.Entry) int { return int(a.Parent) - int(b.Parent) })
		require.Equal(t, s.Entries()[1:], got)
	}
}

func TestListWalksDepthFirstWithinItsBudget(t *testing.T) {
	c, worker, _ := serve(t)
	model := catalogtest.New(2)
	top, big := model.Fill("top", 0), model.Fill("big", 1500)
	a, b := model.Add(top, "a", syscall.S_IFDIR), model.Add(top, "b", syscall.S_IFDIR)
	deep, other := model.Add(a, "deep", syscall.S_IFDIR), model.Fill("other", 1)
	s := model.Fold(t, c, catalog.Full)
	all := []tree.Ino{top, a, deep, b, big, other, big}
	for budget, pages := range map[int32]int{-1: 1, 2: 1, 3: 2, 4: 5, 1028: 6, 1029: 7} {
		reply, err := worker.List(ctx, &pb.ListRequest{Snapshot: version(s), Dir: uint64(top), Then: []uint64{uint64(a), uint64(big), uint64(other)}, Budget: budget})
		require.NoError(t, err)
		var got []tree.Ino
		for _, p := range reply.Pages {
			got = append(got, tree.Ino(p.Dir))
		}
		assert.Equal(t, all[:pages], got, "budget %d", budget)
	}
}

func TestReplyStaysUnderItsByteLimit(t *testing.T) {
	c, worker, _ := serve(t)
	model := catalogtest.New(3)
	dir := model.Fill("fat", 200)
	for ino := dir + 1; ino <= dir+200; ino++ {
		f := model.Files[ino]
		f.Attr.Xattrs = []tree.Xattr{{Name: "user.big", Value: string(make([]byte, 60_000))}}
		model.Files[ino] = f
	}
	reply, err := worker.List(ctx, &pb.ListRequest{Snapshot: version(model.Fold(t, c, catalog.Full)), Dir: uint64(dir), Budget: 1000})
	require.NoError(t, err)
	assert.Greater(t, len(reply.Pages), 1)
	assert.Less(t, proto.Size(reply), maxReplyBytes)
}

func TestEntriesAndMeasures(t *testing.T) {
	c, worker, _ := serve(t)
	s := catalogtest.New(4).Fold(t, c, catalog.Full)
	var files, bytes [64]int64
	for _, e := range s.Entries() {
		reply, err := worker.Lookup(ctx, &pb.LookupRequest{Snapshot: version(s), Dir: uint64(e.Parent), Name: []byte(e.Name)})
		require.NoError(t, err)
		assert.True(t, proto.Equal(pb.FromEntry(&e), reply))
		stat, err := worker.Stat(ctx, &pb.StatRequest{Snapshot: version(s), Ino: uint64(e.Ino)})
		require.NoError(t, err)
		assert.Equal(t, reply.Attr, stat.Attr)
		if e.IsRegular() {
			files[bits.Len64(uint64(e.Size))]++
			bytes[bits.Len64(uint64(e.Size))] += e.Size
		}
	}
	missing, err := worker.Lookup(ctx, &pb.LookupRequest{Snapshot: version(s), Dir: uint64(tree.Root), Name: []byte("missing")})
	require.NoError(t, err)
	assert.False(t, missing.Found)
	size, err := worker.Measure(ctx, &pb.MeasureRequest{Snapshot: version(s), Dir: uint64(tree.Root)})
	require.NoError(t, err)
	assert.Equal(t, s.Snapshot.Entries-1, size.Entries)
	assert.Equal(t, files[:], append(size.Files, make([]int64, 64-len(size.Files))...))
	assert.Equal(t, bytes[:], append(size.Bytes, make([]int64, 64-len(size.Bytes))...))
}

func TestMeasureGivesUp(t *testing.T) {
	c, worker, _ := serve(t)
	model := catalogtest.New(5)
	dir := model.Fill("huge", maxMeasured)
	s := model.Fold(t, c, catalog.Full)
	for at, want := range map[tree.Ino]bool{dir: false, tree.Root: true} {
		size, err := worker.Measure(ctx, &pb.MeasureRequest{Snapshot: version(s), Dir: uint64(at)})
		require.NoError(t, err)
		assert.Equal(t, want, size.TooLarge)
	}
}

func TestDroppedSnapshotIsUnavailableAndItsStubsDead(t *testing.T) {
	c, worker, store := serve(t)
	model := catalogtest.New(6)
	dir := model.Fill("files", 2)
	old := model.Fold(t, c, catalog.Full)
	model.Overwrite(dir + 1)
	model.Fold(t, c, catalog.Changes)
	id := func(ino tree.Ino) block.ID { a := old.Files[ino].Attr; return block.ID{Stub: a.Stub()} }
	future := block.ID{Stub: tree.Stub{Ino: dir + 1, Version: tree.Version{Number: 99}, Size: 1}}
	ask := &pb.DeadRequest{Stubs: block.PackIDs([]block.ID{id(dir + 1), id(dir + 2), future})}
	check := func(code codes.Code, dead ...block.ID) {
		_, listErr := worker.List(ctx, &pb.ListRequest{Snapshot: version(old), Dir: uint64(dir)})
		_, lookupErr := worker.Lookup(ctx, &pb.LookupRequest{Snapshot: version(old)})
		_, statErr := worker.Stat(ctx, &pb.StatRequest{Snapshot: version(old), Ino: uint64(dir)})
		_, measureErr := worker.Measure(ctx, &pb.MeasureRequest{Snapshot: version(old), Dir: uint64(dir)})
		for _, err := range []error{listErr, lookupErr, statErr, measureErr} {
			assert.Equal(t, code, status.Code(err))
		}
		reply, err := store.Dead(ctx, ask)
		require.NoError(t, err)
		assert.Equal(t, string(block.PackIDs(dead)), string(reply.Stubs))
	}
	check(codes.OK)
	require.NoError(t, c.Reclaim(ctx, func(tree.Snapshot) bool { return false }))
	check(codes.Unavailable, id(dir+1))
	_, err := worker.Dead(ctx, ask)
	assert.Equal(t, codes.PermissionDenied, status.Code(err))
}

func TestCacheLoadsOnceAndKeepsItsBound(t *testing.T) {
	c := newCache[tree.Ino](shardCount * 10 * (100 + itemOverhead))
	var count atomic.Int32
	fault := errors.New("disk")
	load := func(at place) (tree.Ino, int, error) { count.Add(1); return at.dir, 100, fault }
	_, err := c.get(place{dir: 7}, load)
	require.ErrorIs(t, err, fault)
	fault = nil
	count.Store(0)
	var callers sync.WaitGroup
	for range 100 {
		callers.Go(func() {
			got, err := c.get(place{dir: 7}, load)
			assert.NoError(t, err)
			assert.EqualValues(t, 7, got)
		})
	}
	callers.Wait()
	assert.EqualValues(t, 1, count.Load())
	for dir := range tree.Ino(10_000) {
		_, _ = c.get(place{dir: dir}, load)
	}
	for i := range c.shards {
		assert.Equal(t, 10, c.shards[i].items.Len())
	}
}

// BenchmarkList gathers and encodes a reply of 1,600 directories of ten entries.
func BenchmarkList(b *testing.B) {
	c, _, _ := serve(b)
	model := catalogtest.New(7)
	for i := range 1600 {
		model.Fill(fmt.Sprint("dir", i), 10)
	}
	request := &pb.ListRequest{Snapshot: version(model.Fold(b, c, catalog.Full)), Dir: uint64(tree.Root), Budget: maxBudget}
	for name, cacheBytes := range map[string]int64{"cached": 64 << 20, "uncached": 0} {
		s := New(c, cacheBytes)
		b.Run(name, func(b *testing.B) {
			b.RunParallel(func(loop *testing.PB) {
				for loop.Next() {
					reply, err := s.List(ctx, request)
					assert.NoError(b, err)
					_, err = proto.Marshal(reply)
					assert.NoError(b, err)
				}
			})
		})
	}
}
