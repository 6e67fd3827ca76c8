package transfer_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"pgregory.net/rapid"

	"farsnap/internal/catalog"
	"farsnap/internal/catalog/catalogtest"
	"farsnap/internal/catalog/transfer"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire/wiretest"
)

var ctx = context.Background()

// node is a catalog that both sends and receives.
type node struct {
	*catalog.Catalog
	*transfer.Receiver
	sender  *transfer.Sender
	site    *wiretest.Site
	address string
	conns   []*grpc.ClientConn
}

func newNode(t testing.TB, site *wiretest.Site, disk vfs.FS, dir string) *node {
	c, err := catalog.Open(disk.PathJoin(dir, "catalog"), catalog.Options{FS: disk})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, c.Close()) })
	n := &node{Catalog: c, Receiver: transfer.NewReceiver(c, disk.PathJoin(dir, "incoming")), sender: transfer.NewSender(c, nil), site: site}
	n.sender.Relay(n.Receiver)
	server := site.Identity(pki.Catalog).NewServer()
	n.sender.Register(server, pki.Catalog)
	n.address, _ = site.Serve(server)
	n.conns = []*grpc.ClientConn{site.Dial(n.address, pki.Catalog, pki.Catalog), site.Dial(n.address, pki.Catalog, pki.Catalog)}
	return n
}

func memoryNode(t testing.TB, site *wiretest.Site) *node { return newNode(t, site, vfs.NewMem(), "") }

// through returns a connection to n on which meddle sees every answered call.
func (n *node) through(t *testing.T, meddle func(*pb.SegmentRequest, *pb.SegmentReply) error) []*grpc.ClientConn {
	conn, err := n.site.Identity(pki.Catalog).Dial(n.address, pki.Catalog, grpc.WithUnaryInterceptor(
		func(ctx context.Context, method string, req, reply any, cc *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
			if err := invoke(ctx, method, req, reply, cc, opts...); err != nil {
				return err
			}
			return meddle(req.(*pb.SegmentRequest), reply.(*pb.SegmentReply))
		}))
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return []*grpc.ClientConn{conn}
}

func TestPullsFollowTheModel(t *testing.T) {
	t.Parallel()
	site := wiretest.NewSite(t)
	source, first, second := memoryNode(t, site), memoryNode(t, site), memoryNode(t, site)
	rapid.Check(t, func(t *rapid.T) {
		for _, n := range []*node{source, first, second} {
			require.NoError(t, n.Wipe())
		}
		model := catalogtest.New(rapid.Uint64().Draw(t, "seed"))
		states := []*catalogtest.State{model.Fold(t, source.Catalog, catalog.Full)}
		pull := func(to, from *node) func(*rapid.T) {
			return func(t *rapid.T) {
				offered := slices.DeleteFunc(from.Snapshots(), func(s tree.Snapshot) bool { return s.Number < to.Newest().Number })
				if len(offered) == 0 {
					return
				}
				s, base := rapid.SampledFrom(offered).Draw(t, "snapshot"), to.Newest()
				err := to.Pull(ctx, from.conns, s)
				if base.Number != 0 && !from.Has(base.Version()) {
					require.ErrorIs(t, err, transfer.ErrNoBase)
					common := slices.DeleteFunc(slices.Clone(to.Snapshots()), func(s tree.Snapshot) bool { return !from.Has(s.Version()) })
					if len(common) > 0 && rapid.Bool().Draw(t, "since") {
						err = to.PullSince(ctx, from.conns, rapid.SampledFrom(common).Draw(t, "older"), s)
					} else {
						err = to.PullWhole(ctx, from.conns, s)
					}
				}
				require.NoError(t, err)
				require.Equal(t, s, to.Newest())
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"fold": func(t *rapid.T) {
				model.Mutate(rapid.IntRange(0, 12).Draw(t, "changes"))
				states = append(states, model.Fold(t, source.Catalog, catalog.Changes))
			},
			"cross the link": pull(first, source), "catch up": pull(second, first), "catch up from afar": pull(second, source),
			"reclaim": func(t *rapid.T) {
				n := []*node{source, first, second}[rapid.IntRange(0, 2).Draw(t, "node")]
				require.NoError(t, n.Reclaim(ctx, func(tree.Snapshot) bool { return rapid.Bool().Draw(t, "keep") }))
			},
		})
		for _, n := range []*node{first, second} {
			for _, s := range states {
				if n.Has(s.Snapshot.Version()) {
					s.Check(t, n.Catalog)
				}
			}
		}
	})
}

func TestAPullSinceAnOlderSnapshotUndoesWhatCameBetween(t *testing.T) {
	site := wiretest.NewSite(t)
	source, replica := memoryNode(t, site), memoryNode(t, site)
	model := catalogtest.New(1)
	model.Fill("many", 5000)
	states := []*catalogtest.State{model.Fold(t, source.Catalog, catalog.Full)}
	require.NoError(t, replica.Pull(ctx, source.conns, states[0].Snapshot))
	whole := replica.Progress().Bytes
	for i := range 40 {
		model.Mutate(10)
		states = append(states, model.Fold(t, source.Catalog, catalog.Changes))
		require.NoError(t, replica.PullSince(ctx, source.conns, states[max(i-3, 0)].Snapshot, states[i+1].Snapshot))
		require.Less(t, replica.Progress().Bytes, whole/2)
	}
	states[40].Check(t, replica.Catalog)
}

func TestSmallDiffIsOneCall(t *testing.T) {
	site := wiretest.NewSite(t)
	source, replica := memoryNode(t, site), memoryNode(t, site)
	model := catalogtest.New(1)
	require.NoError(t, replica.Pull(ctx, source.conns, model.Fold(t, source.Catalog, catalog.Full).Snapshot))
	model.Fill("new", 1000)
	next := model.Fold(t, source.Catalog, catalog.Changes)
	var calls atomic.Int32
	require.NoError(t, replica.Pull(ctx, source.through(t, func(*pb.SegmentRequest, *pb.SegmentReply) error { calls.Add(1); return nil }), next.Snapshot))
	assert.EqualValues(t, 1, calls.Load())
	next.Check(t, replica.Catalog)
}

func TestLargeTransfers(t *testing.T) {
	t.Parallel()
	site := wiretest.NewSite(t)
	source := memoryNode(t, site)
	model := catalogtest.New(2)
	dir := model.Fill("big", 140_000)
	seed := model.Fold(t, source.Catalog, catalog.Full)
	for i := range tree.Ino(140_000) {
		model.Overwrite(dir + 1 + i)
	}
	next := model.Fold(t, source.Catalog, catalog.Changes)

	t.Run("resume after a cut and a restart", func(t *testing.T) {
		disk := vfs.NewMem()
		replica := newNode(t, site, disk, "")
		cut := errors.New("cut")
		require.ErrorIs(t, replica.Pull(ctx, source.through(t, func(req *pb.SegmentRequest, _ *pb.SegmentReply) error {
			if len(req.Lo) == 0 || len(req.Hi) > 0 {
				return nil
			}
			assert.Eventually(t, func() bool { return replica.Progress().Records > 100_000 }, time.Minute, time.Millisecond)
			return cut
		}), seed.Snapshot), cut)
		before := replica.Progress()
		require.Empty(t, replica.Snapshots())
		require.NoError(t, replica.Close())

		replica = newNode(t, site, disk, "")
		require.NoError(t, replica.Pull(ctx, source.conns, seed.Snapshot))
		assert.Greater(t, before.Bytes, int64(100_000))
		assert.Equal(t, before.Bytes, replica.Progress().ResumedBytes)
		assert.Equal(t, 2*seed.Snapshot.Entries, replica.Progress().Records)
		left, err := disk.List("incoming")
		require.NoError(t, err)
		assert.Empty(t, left)

		require.NoError(t, replica.Pull(ctx, source.conns, next.Snapshot))
		assert.EqualValues(t, 140_000, replica.Progress().Records)
		next.Check(t, replica.Catalog)
	})

	t.Run("a neighbour pulls from a node that is still receiving", func(t *testing.T) {
		first, second := memoryNode(t, site), memoryNode(t, site)
		// The first node's last range is held back until the second has got another.
		begun, relayed := make(chan struct{}), make(chan struct{})
		begin, relay := sync.OnceFunc(func() { close(begun) }), sync.OnceFunc(func() { close(relayed) })
		slow := source.through(t, func(req *pb.SegmentRequest, _ *pb.SegmentReply) error {
			if begin(); len(req.Lo) > 0 && len(req.Hi) == 0 {
				<-relayed
			}
			return nil
		})
		var pulls sync.WaitGroup
		pulls.Go(func() { assert.NoError(t, first.Pull(ctx, slow, seed.Snapshot)) })
		<-begun
		err := second.Pull(ctx, first.through(t, func(req *pb.SegmentRequest, _ *pb.SegmentReply) error {
			if len(req.Hi) > 0 {
				relay()
			}
			return nil
		}), seed.Snapshot)
		relay()
		pulls.Wait()
		require.NoError(t, err)
		require.NoError(t, second.Verify(ctx, seed.Snapshot))
	})
}

func TestDamagedSegments(t *testing.T) {
	site := wiretest.NewSite(t)
	source := memoryNode(t, site)
	model := catalogtest.New(3)
	seed := model.Fold(t, source.Catalog, catalog.Full)
	model.Mutate(10)
	next := model.Fold(t, source.Catalog, catalog.Changes)
	other, err := source.sender.Segment(ctx, &pb.SegmentRequest{To: pb.FromSnapshot(next.Snapshot)})
	require.NoError(t, err)

	for name, damage := range map[string]func([]byte) []byte{
		"flipped":  func(b []byte) []byte { b[len(b)/2] ^= 1; return b },
		"cut":      func(b []byte) []byte { return b[:len(b)-1] },
		"empty":    func([]byte) []byte { return nil },
		"repeated": func(b []byte) []byte { return append(b, b...) },
		"another":  func([]byte) []byte { return other.Segment },
	} {
		t.Run(name, func(t *testing.T) {
			replica := memoryNode(t, site)
			bad := 4 // All the tries of one pull, and the first of the next.
			conns := source.through(t, func(_ *pb.SegmentRequest, reply *pb.SegmentReply) error {
				if bad--; bad >= 0 {
					reply.Segment = damage(reply.Segment)
				}
				return nil
			})
			require.ErrorIs(t, replica.Pull(ctx, conns, seed.Snapshot), transfer.ErrDamaged)
			require.Empty(t, replica.Snapshots())
			require.NoError(t, replica.Pull(ctx, conns, seed.Snapshot))
			seed.Check(t, replica.Catalog)
		})
	}
}

func TestRefusals(t *testing.T) {
	site := wiretest.NewSite(t)
	source, replica := memoryNode(t, site), memoryNode(t, site)
	model := catalogtest.New(4)
	seed := model.Fold(t, source.Catalog, catalog.Full).Snapshot

	unknown := seed
	unknown.Digest.Lo++
	assert.Equal(t, codes.Unavailable, status.Code(replica.Pull(ctx, source.conns, unknown)))
	miscounted := seed
	miscounted.Entries++
	assert.ErrorIs(t, replica.Pull(ctx, source.conns, miscounted), catalog.ErrDigest)
	worker := []*grpc.ClientConn{site.Dial(source.address, pki.Worker, pki.Catalog)}
	assert.Equal(t, codes.PermissionDenied, status.Code(replica.Pull(ctx, worker, seed)))
	_, err := source.sender.Segment(ctx, &pb.SegmentRequest{To: pb.FromSnapshot(seed), Lo: []byte("s")})
	assert.Equal(t, codes.InvalidArgument, status.Code(err))
	assert.Empty(t, replica.Snapshots())
}

// nearlyFull says that it has 40 MiB free, whatever is written.
type nearlyFull struct{ vfs.FS }

func (nearlyFull) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 40 << 20}, nil
}

func TestALargeTransferLeavesRoomOnTheDisk(t *testing.T) {
	t.Parallel()
	site := wiretest.NewSite(t)
	from, to, model := memoryNode(t, site), newNode(t, site, nearlyFull{vfs.NewMem()}, ""), catalogtest.New(1)
	require.NoError(t, to.Pull(ctx, from.conns, model.Fold(t, from.Catalog, catalog.Full).Snapshot), "a small one may use the room")

	for i := range 200 {
		noise := make([]byte, 32<<10)
		_, _ = rand.Read(noise)
		model.SetXattrs(model.Add(tree.Root, fmt.Sprint("noise", i), syscall.S_IFREG), tree.Xattr{Name: "user.noise", Value: string(noise)})
	}
	err := to.Pull(ctx, from.conns, model.Fold(t, from.Catalog, catalog.Changes).Snapshot)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.False(t, transfer.SendersFault(err))
}

func TestASilentSenderIsNoticed(t *testing.T) {
	t.Parallel()
	site := wiretest.NewSite(t)
	from, to := memoryNode(t, site), memoryNode(t, site)
	head := catalogtest.New(1).Fold(t, from.Catalog, catalog.Full).Snapshot
	err := to.Pull(ctx, from.through(t, func(*pb.SegmentRequest, *pb.SegmentReply) error {
		assert.Positive(t, to.Silence())
		return status.Error(codes.Unavailable, "input/output error")
	}), head)
	require.True(t, transfer.SendersFault(err))
	require.Zero(t, to.Silence())
}
