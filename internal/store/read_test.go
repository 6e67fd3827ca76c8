package store

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
	"farsnap/internal/source/driver"
	"farsnap/internal/store/disk"
)

func TestManyReadersCauseOneFetch(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 2)
	ids := slices.Concat(files(1000, 500), files(2, 2<<20+17))
	var readers sync.WaitGroup
	outcomes := make([]site.Outcome, 12)
	for i := range outcomes {
		readers.Go(func() { outcomes[i] = r.read("job", ids) })
	}
	readers.Wait()
	assert.EqualValues(t, len(ids), r.reads.Load())
	var pulled int64
	for _, o := range outcomes {
		pulled += o.PulledBytes
	}
	assert.EqualValues(t, 1000*500+2*(2<<20+17), pulled)
	assert.Equal(t, pulled, r.total((*pb.StoreReport).GetFetchedBytes))
	assert.Zero(t, r.read("job", ids).ColdBytes)
	r.awaitTwoCopies(ids)
}

func TestHydrateAndHydratedOnly(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1)
	warm, cold := files(20, 300<<10), files(5, 10)
	var landed atomic.Int64
	_, err := r.worker.Hydrate(r.ctx, site.Ask{Class: pb.Class_CLASS_LOOK_AHEAD, Job: "warm", Landed: func(ids []block.ID) { landed.Add(int64(len(ids))) }}, warm)
	require.NoError(t, err)
	assert.EqualValues(t, len(warm), landed.Load())
	assert.Equal(t, 1, r.copiesOf(warm))
	outcome, err := r.tryRead(r.ctx, site.Ask{HydratedOnly: true}, slices.Concat(warm, cold))
	require.NoError(t, err)
	assert.ElementsMatch(t, cold, outcome.Missing)
	assert.EqualValues(t, len(warm), r.reads.Load())
}

func TestSourceErrorsReachOnlyTheirBlocks(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 2)
	gone, failed := files(3, 100), files(3, 100)
	r.doom(gone, driver.ErrGone)
	r.doom(failed, driver.ErrUnreadable)
	outcome, err := r.tryRead(r.ctx, site.Ask{Class: waited}, slices.Concat(gone, files(9, 100), failed))
	require.NoError(t, err)
	assert.ElementsMatch(t, gone, outcome.Gone)
	assert.ElementsMatch(t, failed, outcome.Failed)
}

func TestFirstWaiterLeavingFailsNobody(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	n, ids := r.nodes[0], files(1, 5000)
	resume := r.stall(ids)
	first, leave := context.WithCancel(r.ctx)
	go func() { _, _ = n.readFrom(first, background, "first", ids) }()
	r.eventually("the fetch", func() bool { return n.Report().Fetches == 1 })
	var readers sync.WaitGroup
	for range 99 {
		readers.Go(func() { r.read("rest", ids) })
	}
	r.eventually("the waiters", func() bool { return n.Report().Merged == 99 })
	n.flights.mu.Lock()
	assert.Equal(t, waited, n.flights.byID[ids[0]].class)
	n.flights.mu.Unlock()
	leave()
	r.eventually("the first to go", func() bool { return n.reading.Load() == 99 })
	resume()
	readers.Wait()
	assert.EqualValues(t, 1, r.reads.Load())
}

func TestLastWaiterLeavingEndsTheFetch(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1)
	r.wan.Cut()
	ids := files(50, 5000)
	ctx, leave := context.WithCancel(r.ctx)
	go func() { _, _ = r.nodes[0].readFrom(ctx, waited, "job", ids) }()
	r.eventually("fetches on both stores", func() bool { return r.total((*pb.StoreReport).GetFetches) > 50 })
	leave()
	r.eventually("no fetches", func() bool { return r.total((*pb.StoreReport).GetFetches) == 0 })
	r.wan.Heal()
	r.read("job", files(1, 1))
	assert.EqualValues(t, 1, r.total((*pb.StoreReport).GetFetchedBytes))
}

// The call misses, the block lands for someone else, and only then does the call join.
func TestLateJoinerDoesNotFetchAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	ids, sent := files(1, 5000), 0
	late := r.nodes[0].newCall(waited, "late", func(r *pb.Reply) error { sent += r.Bytes; return nil })
	late.withFrames = true
	late.miss(ids[0])
	r.read("early", ids)
	require.NoError(t, late.run(r.ctx, nil))
	assert.Equal(t, block.HeaderSize+5000, sent)
	assert.EqualValues(t, 1, r.reads.Load())
}

func TestStandInsShareTheOwnersFetch(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 1)
	ids := files(200, 5000)
	var readers sync.WaitGroup
	for _, n := range r.nodes {
		readers.Go(func() {
			got, err := n.readFrom(r.ctx, waited, "job", ids)
			assert.NoError(t, err)
			assert.Equal(t, len(ids), got)
		})
	}
	readers.Wait()
	assert.EqualValues(t, len(ids), r.reads.Load())
}

func TestHugeQueuesAreBoundedAndBlockNobody(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	n := r.nodes[0]
	r.wan.Cut()
	ctx, cancel := context.WithCancel(r.ctx)
	var huge sync.WaitGroup
	for _, class := range []pb.Class{background, waited} {
		for range 5 {
			// The start of 1,000 large files.
			ids := slices.DeleteFunc(files(1000, 4<<20), func(id block.ID) bool { return id.Index >= 4 })
			huge.Go(func() { _, _ = n.readFrom(ctx, class, "huge", ids) })
		}
	}
	const perWindow = (160 << 20) / block.Size
	r.eventually("full windows", func() bool { return n.Report().Fetches == 2*perWindow })

	// The same job's small read and another job's large one get to the source.
	var others sync.WaitGroup
	others.Go(func() { r.read("huge", files(1, 100)) })
	others.Go(func() { r.read("other", files(1, 1<<20)) })
	r.eventually("the others' fetches", func() bool { return n.Report().Fetches == 2*perWindow+5 })
	cancel()
	huge.Wait()
	r.eventually("the huge queue to go", func() bool { return n.Report().Fetches == 5 })
	r.wan.Heal()
	others.Wait()
	assert.EqualValues(t, 100+1<<20, n.Report().FetchedBytes)
	n.flights.mu.Lock()
	defer n.flights.mu.Unlock()
	for _, windows := range n.flights.windows {
		for _, w := range windows {
			assert.Zero(t, w.bytes)
			assert.Empty(t, w.shares)
		}
	}
}

func TestStalledReaderHoldsUpNobodyAndLittleMemory(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	n, ids := r.nodes[0], files(1, 48<<20)
	stalled, err := n.rpc.Read(r.ctx, &pb.BlockRequest{Ids: block.PackIDs(ids), Class: waited, Job: "stalled"})
	require.NoError(t, err)
	r.eventually("its fetches", func() bool { return r.reads.Load() > 0 })
	r.read("other", ids)
	assert.LessOrEqual(t, n.flights.held.Load(), int64(maxHeldByCall+block.MaxFrameSize))
	got, err := drain(stalled)
	require.NoError(t, err)
	assert.Equal(t, len(ids), got)
	assert.EqualValues(t, len(ids), r.reads.Load())
	r.eventually("nothing held", func() bool { return n.flights.held.Load() == 0 })
}

func TestAWaitingCallSaysSoOnceAndItsStoreBeats(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	n, ids := r.nodes[0], files(1, 1)
	resume := r.stall(ids)
	stream, err := n.rpc.Read(r.ctx, &pb.BlockRequest{Ids: block.PackIDs(ids), Class: waited})
	require.NoError(t, err)
	reply, err := stream.Recv()
	require.NoError(t, err)
	assert.EqualValues(t, 1, reply.ColdBytes)

	beats, err := pb.NewHeartClient(r.ca.Dial(n.address, pki.Worker, pki.Store)).Listen(r.ctx, &pb.Empty{})
	require.NoError(t, err)
	for range 3 {
		_, err := beats.Recv()
		require.NoError(t, err)
	}
	assert.Positive(t, n.Report().OldestWaitMillis)
	resume()
	reply, err = stream.Recv()
	require.NoError(t, err)
	assert.NotEmpty(t, reply.Frames)
}

func TestBadRequestsAreRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	rpc, one := r.nodes[0].rpc, block.PackIDs(files(1, 1))
	for name, request := range map[string]*pb.BlockRequest{
		"cut id":         {Ids: one[:39]},
		"past the end":   {Ids: block.PackIDs([]block.ID{{Index: 1}})},
		"too many":       {Ids: block.PackIDs(files(pb.MaxCallBlocks+1, 1))},
		"tree class":     {Ids: one, Class: pb.Class_CLASS_TREE},
		"negative class": {Ids: one, Class: -1},
	} {
		stream, err := rpc.Read(r.ctx, request)
		require.NoError(t, err)
		_, err = stream.Recv()
		assert.Equal(t, codes.InvalidArgument, status.Code(err), name)
	}
	put, err := rpc.Put(r.ctx)
	require.NoError(t, err)
	_, err = put.CloseAndRecv()
	assert.Equal(t, codes.PermissionDenied, status.Code(err), "a worker can't supply contents")
	frame := block.Seal(nil, files(1, 3)[0], []byte("abc"), block.Plain)
	err = r.nodes[0].put(&pb.StoreFrames{Frames: frame[:len(frame)-1]}, disk.Spare)
	assert.Equal(t, codes.InvalidArgument, status.Code(err))
}

func TestReadAheadIsToldWhichBlocksAreDone(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	ids := files(4, 100)
	r.read("job", ids[:2])
	stream, err := r.nodes[0].rpc.Hydrate(r.ctx, &pb.BlockRequest{Ids: block.PackIDs(ids), Class: pb.Class_CLASS_AHEAD, Job: "job"})
	require.NoError(t, err)
	var packed []byte
	require.NoError(t, receive(stream, func(reply *pb.BlockReply) error { packed = append(packed, reply.Done...); return nil }))
	done, err := block.UnpackIDs(packed)
	require.NoError(t, err)
	assert.ElementsMatch(t, ids, done)
}
