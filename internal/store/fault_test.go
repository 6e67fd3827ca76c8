package store

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/durable"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire"
)

func mixed() []block.ID { return slices.Concat(files(300, 2000), files(3, 1280<<10)) }

// mustServe requires that n itself answers with every block.
func (n *node) mustServe(t *testing.T, ids []block.ID) {
	t.Helper()
	got, err := n.readFrom(n.r.ctx, waited, "job", ids)
	require.NoError(t, err)
	assert.Equal(t, len(ids), got)
}

func (n *node) useCrashableDisk() *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	n.fs = fs
	require.NoError(n.r, fs.MkdirAll(n.cfg.Node.Dir, 0o700))
	for dir := n.cfg.Node.Dir; dir != "/"; dir = fs.PathDir(dir) {
		require.NoError(n.r, durable.SyncDirWith(fs.OpenDir, fs.PathDir(dir)))
	}
	return fs
}

func TestWhatWasReadSurvivesPowerLossWithNobodyToAsk(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, 1)
	n := r.plan()
	fs := n.useCrashableDisk()
	n.start()

	// The power goes in the middle of hydration, just as a frame reaches the reader.
	var mu sync.Mutex
	var seen []block.ID
	ctx, cancel := context.WithCancel(r.ctx)
	_, _ = r.worker.Read(ctx, site.Ask{Class: waited}, slices.Concat(mixed(), mixed()), func(frame block.Frame) {
		mu.Lock()
		defer mu.Unlock()
		if ctx.Err() == nil {
			if seen = append(seen, frame.ID()); len(seen) == 350 {
				n.fs = fs.CrashClone(vfs.CrashCloneCfg{})
				cancel()
			}
		}
	})
	n.kill()
	r.wan.Cut()
	r.stopControl()
	n.start()
	assert.Len(t, seen, 350)
	n.mustServe(t, seen)

	var cold sync.WaitGroup
	cold.Go(func() { r.read("job", files(1, 10)) })
	r.eventually("a cold read to wait", func() bool { return n.Report().Fetches == 1 })
	r.wan.Heal()
	cold.Wait()
}

func TestDamageIsMendedOnTheFirstRead(t *testing.T) {
	t.Parallel()
	for name, patterns := range map[string][]string{
		"frames": {"*.seg"}, "tables": {"index/*.sst"}, "index": {"index/*"}, "all": {"*.seg", "index/*"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 1)
			n, ids := r.nodes[0], mixed()
			r.read("job", ids)
			n.kill()
			for _, pattern := range patterns {
				n.spoil(pattern)
			}
			n.start()
			n.mustServe(t, ids)
			assert.NotEmpty(t, n.Report().Problems)
			if !slices.Contains(patterns, "*.seg") {
				assert.EqualValues(t, len(ids), r.reads.Load(), "a damaged index costs no fetch")
			}
		})
	}
}

// spoilOneOfTwoCopies returns a rig with no link, its damaged store, and the blocks.
func spoilOneOfTwoCopies(t *testing.T) (*rig, *node, []block.ID) {
	r := newRig(t, 2, 2)
	n, ids := r.nodes[0], mixed()
	r.read("job", ids)
	r.awaitTwoCopies(ids)
	r.settle()
	r.wan.Cut()
	n.spoil("*.seg")
	return r, n, ids
}

func TestVerifyRepairsFromTheSecondCopy(t *testing.T) {
	t.Parallel()
	r, n, ids := spoilOneOfTwoCopies(t)
	audit := func() (last *pb.StoreAudit) {
		stream, err := n.rpc.Verify(r.ctx, &pb.StoreAuditRequest{})
		require.NoError(t, err)
		for next, err := stream.Recv(); err == nil; next, err = stream.Recv() {
			last = next
		}
		return last
	}
	first, second := audit(), audit()
	assert.EqualValues(t, len(ids), first.Blocks)
	assert.EqualValues(t, len(ids), first.DamagedBlocks)
	assert.EqualValues(t, len(ids), first.RepairedBlocks)
	assert.EqualValues(t, len(ids), second.Blocks)
	assert.Zero(t, second.DamagedBlocks)
}

func TestFailingDiskGivesErrorsAndRecovers(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, 1)
	n := r.plan()
	var failing atomic.Bool
	n.fs = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.EIO
		}
		return nil
	}))
	n.start()
	before, during := mixed(), files(3, 100)
	r.read("job", before)
	failing.Store(true)
	got, err := n.readFrom(r.ctx, waited, "job", during)
	assert.Equal(t, codes.Unavailable, status.Code(err))
	assert.Zero(t, got, "nothing is answered that isn't synced")
	assert.NotEmpty(t, n.Report().Problems)
	assert.Zero(t, r.read("job", before).ColdBytes)
	failing.Store(false)
	r.read("job", during)
	assert.Empty(t, n.Report().Problems)
}

// impostor answers for a store with frames that are cut, damaged, repeated and
// not those asked for.
type impostor struct {
	pb.UnimplementedStoreServer
	asked *atomic.Bool
}

func (i impostor) Read(request *pb.BlockRequest, stream pb.Store_ReadServer) error {
	i.asked.Store(true)
	ids, _ := block.UnpackIDs(request.Ids)
	seal := func(id block.ID) block.Frame { return block.Seal(nil, id, contents(id), block.Plain) }
	good, flipped := seal(ids[0]), seal(ids[len(ids)-1])
	flipped[len(flipped)-1]++
	return stream.Send(&pb.BlockReply{Frames: slices.Concat(seal(files(1, 10)[0]), good, good, flipped, good[:30])})
}

func TestBadRepliesFromAStoreAreIgnored(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 2)
	n, other := r.nodes[0], r.nodes[1]
	other.kill()
	r.settle()
	var asked atomic.Bool
	t.Cleanup(r.serve(other.cfg, func(server *wire.Server) {
		server.Register(&pb.Store_ServiceDesc, impostor{asked: &asked}, wire.Access{"Read": {pki.Store}})
	}))
	r.eventually("the impostor", func() bool { return !n.roster.Load().others()[0].lost(0) })
	n.mustServe(t, files(100, 900))
	assert.True(t, asked.Load())
}

func TestPausedStoreIsAskedOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 2)
	n, paused := r.nodes[0], r.nodes[1]
	paused.kill()
	silent, err := net.Listen("tcp", paused.cfg.Node.Listen)
	require.NoError(t, err)
	defer silent.Close()
	n.mustServe(t, files(40, 10))
	assert.True(t, n.roster.Load().others()[0].lost(0), "later fetches leave it out")
}

func TestPassOverAHugeSliceSparesSharedFiles(t *testing.T) {
	t.Parallel()
	const capacity = 10 << 20
	r := newRig(t, 2, 2, func(r *rig) { r.capacity, r.cache = capacity, 4<<20 })
	shared := slices.Concat(files(200, 4000), files(8, 200<<10))
	r.read("a", shared)
	r.read("b", shared)
	for part := range slices.Chunk(files(15, 4<<20), 16) {
		var workers sync.WaitGroup
		for range 3 {
			workers.Go(func() { r.read("scan", part) })
		}
		workers.Wait()
		for _, n := range r.nodes {
			assert.LessOrEqual(t, n.Report().UsedBytes, int64(capacity))
		}
	}
	assert.Positive(t, r.total((*pb.StoreReport).GetEvictedBytes))
	assert.Zero(t, r.read("c", shared).ColdBytes)
}

func TestOneCallLargerThanTheStoreFinishes(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, func(r *rig) { r.capacity, r.cache = 8<<20, 1 })
	r.read("job", files(1, 24<<20))
}

func TestEvictAndReclaimFreeTheDisk(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 2)
	evicted, dead, live := files(2, 3<<20), files(2, 3<<20), files(10, 100)
	all := slices.Concat(evicted, dead, live)
	r.read("job", all)
	r.awaitTwoCopies(all)
	r.settle()
	reply, err := r.nodes[0].rpc.Evict(r.ctx, &pb.BlockRequest{Ids: block.PackIDs(evicted)})
	require.NoError(t, err)
	assert.Positive(t, reply.DoneBytes)
	for _, id := range dead {
		r.catalog.dead.Store(id.Stub, true)
	}
	r.eventually("the space", func() bool { return r.total((*pb.StoreReport).GetUsedBytes) < 1<<20 })
	outcome, err := r.tryRead(r.ctx, site.Ask{HydratedOnly: true}, all)
	require.NoError(t, err)
	assert.ElementsMatch(t, slices.Concat(evicted, dead), outcome.Missing)
}

func TestDamageThatNoReaderMetIsMendedToo(t *testing.T) {
	t.Parallel()
	r, n, ids := spoilOneOfTwoCopies(t)
	for _, id := range ids {
		n.disk.Get(id) // as copying and tidying do
	}
	r.awaitTwoCopies(ids)
}

// What verify drops leaves a segment mostly dead, and tidying that would drop the rest.
func TestVerifyTakesNoBlockThatIsEvictedUnderItForDamage(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, 1)
	n, ids := r.plan(), files(1, 1000)
	var evicting atomic.Bool
	n.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, ".seg") && evicting.Swap(false) {
			assert.Equal(t, ids, n.disk.Remove(ids))
			return syscall.ENOENT
		}
		return nil
	}))
	n.start()
	n.plant(ids)
	evicting.Store(true)
	damaged, _ := n.auditor.check(ids, &pb.StoreAudit{}, false)
	assert.False(t, evicting.Load())
	assert.Empty(t, damaged)
}

func TestASlowVerifyCountsAllDamage(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	n, ids := r.nodes[0], files(300, 50_000)
	r.read("job", ids)
	n.spoil("*.seg")
	var audit *pb.StoreAudit
	require.NoError(t, n.auditor.verify(r.ctx, func(check func([]block.ID) error) error {
		rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		require.NoError(t, check(ids[:280]))
		time.Sleep(1500 * time.Millisecond) // The disk looks for work every second.
		return check(ids[280:])
	}, nil, func(a *pb.StoreAudit) error { audit = a; return nil }))
	assert.EqualValues(t, len(ids), audit.DamagedBlocks)
	assert.EqualValues(t, len(ids), audit.RepairedBlocks)
}
