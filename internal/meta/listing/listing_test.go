package listing

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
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
	"pgregory.net/rapid"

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
	return serveSettled(t, func() (uint64, error) { return math.MaxUint64, nil })
}

func serveSettled(t testing.TB, settled func() (uint64, error)) (c *catalog.Catalog, worker, store pb.CatalogClient) {
	c, err := catalog.Open("", catalog.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, c.Close()) })
	site := wiretest.NewSite(t)
	server := site.Identity(pki.Catalog).NewServer()
	New(c, 16<<20, settled).Register(server)
	address, _ := site.Serve(server)
	return c, pb.NewCatalogClient(site.Dial(address, pki.Worker, pki.Catalog)), pb.NewCatalogClient(site.Dial(address, pki.Store, pki.Catalog))
}

func version(s *catalogtest.State) *pb.Version { return pb.FromVersion(s.Snapshot.Version()) }

func firstPages(dirs ...tree.Ino) (starts []tree.PageStart) {
	for _, dir := range dirs {
		starts = append(starts, tree.PageStart{Dir: dir})
	}
	return starts
}

func request(s *catalogtest.State, detail tree.Detail, budget int, dirs ...tree.Ino) *pb.ListRequest {
	return pb.NewListRequest(s.Snapshot.Version(), firstPages(dirs...), detail, budget)
}

func unpack(t require.TestingT, reply *pb.ListReply, err error) []*tree.Page {
	require.NoError(t, err)
	pages, err := tree.Unpack(reply.Packs...)
	require.NoError(t, err)
	return pages
}

// checkTree compares one reply with all of a snapshot.
func checkTree(t require.TestingT, s *catalogtest.State, detail tree.Detail, pages []*tree.Page) {
	got, want := []tree.Entry{}, s.Entries()[1:]
	for _, p := range pages {
		for i := range p.Len() {
			got = append(got, tree.Entry{})
			p.Entry(i, &got[len(got)-1])
		}
		follows := p.Len() > 0 && slices.ContainsFunc(pages, func(next *tree.Page) bool { return next.PageStart == p.Next() })
		require.Equal(t, follows, p.More)
		require.True(t, p.Len() > 0 || p.After == "")
	}
	for i, e := range want {
		if detail == tree.NamesOnly && e.IsRegular() {
			want[i].Attr = tree.Attr{FileID: tree.FileID{Ino: e.Ino}, Mode: syscall.S_IFREG}
		}
	}
	slices.SortFunc(got, func(a, b tree.Entry) int { return cmp.Or(cmp.Compare(a.Parent, b.Parent), cmp.Compare(a.Name, b.Name)) })
	require.Equal(t, want, got)
}

func TestPagesHoldTheTree(t *testing.T) {
	c, worker, _ := serve(t)
	model := catalogtest.New(1)
	model.Fill("exact", 2*tree.PageEntries)
	model.Fill("over", tree.PageEntries+1)
	s := model.Fold(t, c, catalog.Full)
	for _, detail := range []tree.Detail{tree.WithAttrs, tree.NamesOnly, tree.WithAttrs, tree.NamesOnly} { // then from the cache
		reply, err := worker.List(ctx, request(s, detail, 1<<30, tree.Root))
		checkTree(t, s, detail, unpack(t, reply, err))
	}
	_, err := worker.List(ctx, request(s, tree.WithAttrs, 1))
	assert.Equal(t, codes.InvalidArgument, status.Code(err))
}

func TestABackwardWalkGetsTheLastDirectoryFirst(t *testing.T) {
	c, worker, store := serve(t)
	model := catalogtest.New(1)
	first := model.Fill("\x01", tree.PageEntries+1)
	last := model.Fill("\xff", 10)
	s := model.Fold(t, c, catalog.Full)
	all := request(s, tree.WithAttrs, maxBudget, tree.Root)
	all.Backwards = true
	reply, err := worker.List(ctx, all)
	pages := unpack(t, reply, err)
	checkTree(t, s, tree.WithAttrs, pages)

	root := pages[slices.IndexFunc(pages, func(p *tree.Page) bool { return p.Dir == tree.Root })]
	few := request(s, tree.WithAttrs, root.Len()+1, tree.Root)
	few.Backwards = true
	reply, err = NewRelay(store, 1<<20).List(ctx, few)
	var dirs []tree.Ino
	for _, p := range unpack(t, reply, err) {
		dirs = append(dirs, p.Dir)
	}
	assert.Contains(t, dirs, last)
	assert.NotContains(t, dirs, first)
}

// One service keeps its cache while the catalog goes through all that can happen to it.
func TestCachedPagesAreRightInEverySnapshot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, err := catalog.Open("", catalog.Options{FS: vfs.NewMem()})
		require.NoError(t, err)
		defer c.Close()
		service, model := New(c, 64<<20, nil), catalogtest.New(rapid.Uint64().Draw(t, "seed"))
		states := []*catalogtest.State{model.Fold(t, c, catalog.Full)}
		check := func(t *rapid.T) {
			for _, s := range states {
				if rapid.IntRange(0, 3).Draw(t, "skip") == 0 {
					continue
				}
				detail := rapid.SampledFrom([]tree.Detail{tree.WithAttrs, tree.NamesOnly}).Draw(t, "detail")
				reply, err := service.List(ctx, request(s, detail, maxBudget, tree.Root))
				if c.Has(s.Snapshot.Version()) {
					checkTree(t, s, detail, unpack(t, reply, err))
				} else {
					require.Equal(t, codes.Unavailable, status.Code(err))
				}
			}
		}
		fold := func(mode catalog.Mode) func(*rapid.T) {
			return func(t *rapid.T) {
				model.Mutate(rapid.IntRange(0, 3).Draw(t, "changes"))
				states = append(states, model.Fold(t, c, mode))
			}
		}
		newest := func() *catalogtest.State {
			return states[slices.IndexFunc(states, func(s *catalogtest.State) bool { return s.Snapshot.Version() == c.Newest().Version() })]
		}
		t.Repeat(map[string]func(*rapid.T){
			"":     check,
			"diff": fold(catalog.Changes), "diff 2": fold(catalog.Changes), "diff 3": fold(catalog.Changes), "diff 4": fold(catalog.Changes),
			"scan": fold(catalog.Full),
			"abandon": func(t *rapid.T) {
				b, err := c.Begin(ctx, c.Newest().Number+rapid.Uint64Range(1, 3).Draw(t, "ahead"), catalog.Full)
				require.NoError(t, err)
				defer b.Close()
				// It would have deleted everything.
				require.NoError(t, b.Write(catalog.Range{}, func(func(key, value []byte) error) error { return nil }))
			},
			"reclaim": func(t *rapid.T) {
				require.NoError(t, c.Reclaim(ctx, func(tree.Snapshot) bool { return rapid.Bool().Draw(t, "keep") }))
			},
			"roll back": func(t *rapid.T) {
				require.NoError(t, c.Rollback(ctx, rapid.SampledFrom(c.Snapshots()).Draw(t, "to")))
				model.Restore(newest())
			},
			"wipe": func(t *rapid.T) {
				require.NoError(t, c.Wipe())
				fold(catalog.Full)(t)
			},
		})
	})
}

func TestANewSnapshotLoadsOnlyTheDirectoriesThatChanged(t *testing.T) {
	c, _, _ := serve(t)
	service, model := New(c, 64<<20, nil), catalogtest.New(8)
	var dirs []tree.Ino
	for i := range 20 {
		dirs = append(dirs, model.Fill(fmt.Sprint("dir", i), 2))
	}
	loaded := func(s *catalogtest.State) int {
		before := service.pageIDs.Load()
		reply, err := service.List(ctx, request(s, tree.WithAttrs, maxBudget, tree.Root))
		checkTree(t, s, tree.WithAttrs, unpack(t, reply, err))
		return int(service.pageIDs.Load() - before)
	}
	first := model.Fold(t, c, catalog.Full)
	require.Greater(t, loaded(first), len(dirs))
	for _, dir := range dirs[:5] {
		model.Overwrite(dir + 1)
		assert.Equal(t, 1, loaded(model.Fold(t, c, catalog.Changes)))
		assert.Zero(t, loaded(first), "both sides stay cached")
	}
	for range 10 { // Nobody lists these, and they go before the next listing.
		model.Overwrite(dirs[7] + 1)
		model.Fold(t, c, catalog.Changes)
		require.NoError(t, c.Reclaim(ctx, func(tree.Snapshot) bool { return false }))
	}
	assert.Equal(t, 1, loaded(model.Fold(t, c, catalog.Changes)))
}

// That a directory is unreadable is in its own entry, and its version covers only those below.
func TestAnEmptyDirectoryIsUnreadableOnlyInTheSnapshotsThatSaySo(t *testing.T) {
	c, _, _ := serve(t)
	service, model := New(c, 64<<20, nil), catalogtest.New(11)
	dir := model.Fill("dir", 0)
	before := model.Fold(t, c, catalog.Full)
	model.SetXattrs(dir, tree.Xattr{Name: tree.UnreadableXattr})
	during := model.Fold(t, c, catalog.Changes)
	model.SetXattrs(dir)
	after := model.Fold(t, c, catalog.Changes)
	for s, want := range map[*catalogtest.State]codes.Code{before: codes.OK, during: codes.DataLoss, after: codes.OK} {
		_, err := service.List(ctx, request(s, tree.WithAttrs, 1, dir))
		assert.Equal(t, want, status.Code(err), "snapshot %d", s.Snapshot.Number)
	}
}

func TestSmallPagesAreCompressedOnceForAll(t *testing.T) {
	c, _, _ := serve(t)
	service, model := New(c, 4<<30, nil), catalogtest.New(9)
	var dirs []tree.Ino
	for i := range 2000 {
		dirs = append(dirs, model.Fill(fmt.Sprint("dir", i), 10))
	}
	s := model.Fold(t, c, catalog.Full)
	whole, err := service.List(ctx, request(s, tree.WithAttrs, maxBudget, dirs...))
	require.NoError(t, err)
	part, err := service.List(ctx, request(s, tree.WithAttrs, maxBudget, dirs[3:]...))
	require.NoError(t, err)
	require.Greater(t, len(part.Packs), 3)
	shared := 0
	for _, pack := range part.Packs {
		if slices.ContainsFunc(whole.Packs, func(other []byte) bool { return &other[0] == &pack[0] }) {
			shared++
		}
	}
	assert.GreaterOrEqual(t, shared, len(part.Packs)-2, "all but the first runs are the very same bytes")
}

func TestABusyNodeCutsColdCallsShort(t *testing.T) {
	c, _, _ := serve(t)
	service, model := New(c, 64<<20, nil), catalogtest.New(10)
	warm, cold := model.Fill("warm", 3*tree.PageEntries), model.Fill("cold", 3*tree.PageEntries)
	looked := model.Fill("looked", 3*tree.PageEntries)
	s := model.Fold(t, c, catalog.Full)
	pages := func(dir, walk tree.Ino) int {
		req := request(s, tree.WithAttrs, maxBudget, dir)
		req.Walk = uint64(walk)
		reply, err := service.List(ctx, req)
		return len(unpack(t, reply, err))
	}
	require.Equal(t, 3, pages(warm, warm))
	require.Empty(t, service.walking)
	for range cap(service.walking) {
		service.walking <- struct{}{}
	}
	assert.Equal(t, 3, pages(warm, warm))
	assert.Equal(t, 1, pages(cold, cold))
	assert.Equal(t, 3, pages(looked, 0), "lookups don't queue behind walks")
	<-service.walking
	assert.Equal(t, 3, pages(cold, cold))
}

func TestListWalksDepthFirstWithinItsBudget(t *testing.T) {
	c, worker, _ := serve(t)
	model := catalogtest.New(2)
	top, big := model.Fill("top", 0), model.Fill("big", 1500)
	a, b := model.Add(top, "a", syscall.S_IFDIR), model.Add(top, "b", syscall.S_IFDIR)
	deep, other := model.Add(a, "deep", syscall.S_IFDIR), model.Fill("other", 1)
	s := model.Fold(t, c, catalog.Full)
	all := []tree.Ino{top, a, deep, b, big, big, other}
	for budget, pages := range map[int]int{-1: 1, 2: 1, 3: 2, 4: 5, 1028: 6, 1504: 7} {
		reply, err := worker.List(ctx, request(s, tree.WithAttrs, budget, top, a, big, other))
		var got []tree.Ino
		for _, p := range unpack(t, reply, err) {
			got = append(got, p.Dir)
		}
		assert.ElementsMatch(t, all[:pages], got, "budget %d", budget)
	}
}

func noise(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.Read(b)
	return b
}

func TestReplyStaysUnderItsByteLimit(t *testing.T) {
	c, worker, _ := serve(t)
	model := catalogtest.New(3)
	dir := model.Fill("fat", 200)
	for ino := dir + 1; ino <= dir+200; ino++ {
		f := model.Files[ino]
		f.Attr.Xattrs = []tree.Xattr{{Name: "user.big", Value: string(noise(60_000))}}
		model.Files[ino] = f
	}
	reply, err := worker.List(ctx, request(model.Fold(t, c, catalog.Full), tree.WithAttrs, 1000, dir))
	assert.Greater(t, len(unpack(t, reply, err)), 1)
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
		_, listErr := worker.List(ctx, request(old, tree.WithAttrs, 1, dir))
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

func TestNothingIsDeadBeyondTheSettledHead(t *testing.T) {
	var head atomic.Uint64
	c, _, store := serveSettled(t, func() (uint64, error) {
		if head.Load() == 0 {
			return 0, errors.New("a tree is missing")
		}
		return head.Load(), nil
	})
	model := catalogtest.New(6)
	dir := model.Fill("files", 2)
	model.Fold(t, c, catalog.Full)
	model.Overwrite(dir + 1)
	newest := model.Fold(t, c, catalog.Changes).Snapshot.Number
	ask := &pb.DeadRequest{Stubs: block.ID{Stub: tree.Stub{Ino: dir + 99, Version: tree.Version{Number: newest}, Size: 1}}.Append(nil)}
	_, err := store.Dead(ctx, ask)
	require.Equal(t, codes.Unavailable, status.Code(err))
	for number, want := range map[uint64][]byte{newest - 1: nil, newest: ask.Stubs} {
		head.Store(number)
		reply, err := store.Dead(ctx, ask)
		require.NoError(t, err)
		assert.Equal(t, want, reply.Stubs)
	}
}

func TestDeadNamesTheLargeFilesThatLiveOn(t *testing.T) {
	c, _, store := serve(t)
	model := catalogtest.New(6)
	dir := model.Fill("files", 2)
	for ino, size := range map[tree.Ino]int64{dir + 1: 9 * block.Size, dir + 2: 9} {
		f := model.Files[ino]
		f.Attr.Size = size
		model.Files[ino] = f
	}
	now := model.Fold(t, c, catalog.Full).Files[dir+1].Attr
	var dead []block.ID
	for _, ino := range []tree.Ino{dir, dir + 1, dir + 2, dir + 99} {
		dead = append(dead, block.ID{Stub: tree.Stub{Ino: ino, Size: 8 * block.Size}})
	}
	reply, err := store.Dead(ctx, &pb.DeadRequest{Stubs: block.PackIDs(dead)})
	require.NoError(t, err)
	assert.Equal(t, block.PackIDs(dead), reply.Stubs)
	assert.Equal(t, block.ID{Stub: now.Stub()}.Append(nil), reply.Successors)
}

func TestCacheLoadsOnceAndKeepsItsBound(t *testing.T) {
	c := newCache[tree.Ino, tree.Ino](shardCount * 10 * (100 + itemOverhead))
	var count atomic.Int32
	fault := errors.New("disk")
	load := func(dir tree.Ino) (tree.Ino, int, error) { count.Add(1); return dir, 100, fault }
	_, err := c.get(7, load)
	require.ErrorIs(t, err, fault)
	fault = nil
	count.Store(0)
	var callers sync.WaitGroup
	for range 100 {
		callers.Go(func() {
			got, err := c.get(7, load)
			assert.NoError(t, err)
			assert.EqualValues(t, 7, got)
		})
	}
	callers.Wait()
	assert.EqualValues(t, 1, count.Load())
	for dir := range tree.Ino(10_000) {
		_, _ = c.get(dir, load)
	}
	for i := range c.shards {
		assert.Equal(t, 10, c.shards[i].items.Len())
	}
}

func TestADirectoryThatTheSourceCouldNotReadIsNotEmpty(t *testing.T) {
	c, worker, _ := serve(t)
	m := catalogtest.New(1)
	locked, empty := m.Add(tree.Root, "locked", syscall.S_IFDIR), m.Add(tree.Root, "empty", syscall.S_IFDIR)
	m.SetXattrs(locked, tree.Xattr{Name: tree.UnreadableXattr})
	m.SetXattrs(empty)
	s := m.Fold(t, c, catalog.Full)

	_, err := worker.List(ctx, request(s, tree.WithAttrs, 100, locked, empty))
	assert.Equal(t, codes.DataLoss, status.Code(err))
	_, err = worker.Lookup(ctx, &pb.LookupRequest{Snapshot: version(s), Dir: uint64(locked), Name: []byte("f")})
	assert.Equal(t, codes.DataLoss, status.Code(err))
	_, err = worker.Lookup(ctx, &pb.LookupRequest{Snapshot: version(s), Dir: uint64(empty), Name: []byte("f")})
	assert.NoError(t, err)
	reply, err := worker.List(ctx, request(s, tree.WithAttrs, 100, tree.Root, locked))
	var dirs []tree.Ino
	for _, p := range unpack(t, reply, err) {
		dirs = append(dirs, p.Dir)
	}
	assert.Equal(t, []tree.Ino{tree.Root, empty}, dirs)
}

func TestWhatAMountHidesIsNotServedFromAnEarlierSnapshotsPages(t *testing.T) {
	c, worker, _ := serve(t)
	m := catalogtest.New(1)
	point := m.Add(tree.Root, "point", syscall.S_IFDIR)
	m.Add(point, "hidden", syscall.S_IFREG)
	before := m.Fold(t, c, catalog.Full)
	gap := tree.Attr{Mode: syscall.S_IFDIR, Xattrs: []tree.Xattr{{Name: "btrfs.compression", Value: "zstd"}}}
	gap.SetGap(true)
	m.SetXattrs(point, gap.Xattrs...)
	after := m.Fold(t, c, catalog.Changes)

	for _, detail := range []tree.Detail{tree.WithAttrs, tree.NamesOnly} {
		reply, err := worker.List(ctx, request(before, detail, 100, tree.Root))
		assert.Len(t, unpack(t, reply, err), 2)
		reply, err = worker.List(ctx, request(after, detail, 100, tree.Root, point))
		assert.Len(t, unpack(t, reply, err), 1)
		_, err = worker.List(ctx, request(after, detail, 100, point))
		assert.Equal(t, codes.DataLoss, status.Code(err))
	}
	_, err := worker.Lookup(ctx, &pb.LookupRequest{Snapshot: version(after), Dir: uint64(point), Name: []byte("hidden")})
	assert.Equal(t, codes.DataLoss, status.Code(err))
}
