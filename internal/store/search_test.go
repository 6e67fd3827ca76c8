package store

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/source/driver"
)

// counted is a store that has nothing, and counts the searches and heartbeats that reach it.
type counted struct {
	pb.UnimplementedStoreServer
	sought               block.ID
	searches, heartbeats atomic.Int64
}

func (c *counted) Heartbeat(context.Context, *pb.StoreHeartbeat) (*pb.StoreHeartbeat, error) {
	c.heartbeats.Add(1)
	return &pb.StoreHeartbeat{}, nil
}

func (c *counted) Hydrate(request *pb.BlockRequest, stream pb.Store_HydrateServer) error {
	if ids, _ := block.UnpackIDs(request.Ids); slices.Contains(ids, c.sought) {
		c.searches.Add(1)
	}
	return stream.Send(&pb.BlockReply{Missing: request.Ids})
}

// countAllButTheFirst replaces those stores, which share one count.
func (r *rig) countAllButTheFirst(sought block.ID) *counted {
	c := &counted{sought: sought}
	for _, n := range r.nodes[1:] {
		n.kill()
	}
	r.settle()
	for _, n := range r.nodes[1:] {
		r.Cleanup(r.serve(n.cfg, func(server *wire.Server) {
			server.Register(&pb.Store_ServiceDesc, c, wire.Access{"Heartbeat": {pki.Store}, "Hydrate": {pki.Store}})
		}))
	}
	r.eventually("them to be up", func() bool {
		return !slices.ContainsFunc(r.nodes[0].roster.Load().others(), func(p *peer) bool { return p.lost(0) || p.told.Load() == nil })
	})
	return c
}

func TestAStoreSendsOneHeartbeatATickHoweverManyStoresThereAre(t *testing.T) {
	t.Parallel()
	r := newRig(t, 8, 2)
	c := r.countAllButTheFirst(block.ID{})
	before, began := c.heartbeats.Load(), time.Now()
	r.eventually("heartbeats", func() bool { return c.heartbeats.Load()-before >= 100 })
	assert.Greater(t, time.Since(began), 80*r.timing.tick)
}

func TestEveryStoreLearnsOfADeathThatNoReadMeets(t *testing.T) {
	t.Parallel()
	r := newRig(t, 8, 2)
	r.nodes[0].kill()
	r.settle()
	n := r.nodes[1]
	stream, err := n.rpc.Read(r.ctx, &pb.BlockRequest{Ids: block.PackIDs(r.ordered(files(2000, 1), r.nodes[0], n)), HydratedOnly: true})
	require.NoError(t, err)
	reply, err := stream.Recv()
	require.NoError(t, err)
	assert.True(t, reply.StandsIn)
}

func TestOnlyAnUnreachableSourceStartsASearch(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4, 1, func(r *rig) { r.timing.tick = time.Second / 10 })
	slow := files(1, 100)
	c, n := r.countAllButTheFirst(slow[0]), r.nodes[0]
	defer r.stall(slow)()
	defer r.background(func(ctx context.Context) { _, _ = n.readFrom(ctx, waited, "job", slow) })()
	// The link delivers other blocks meanwhile, as a busy one does.
	for n.flights.oldestFetch() < (hungSourceTicks+10)*r.timing.tick {
		n.mustServe(t, r.ordered(files(100, 1), n)[:1])
	}
	assert.Zero(t, c.searches.Load())
	r.wan.Cut()
	r.eventually("a search", func() bool { return c.searches.Load() >= 3 })
}

func TestASecondCopyDoesNotWaitForRoomBehindABusyLink(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 2, func(r *rig) { r.timing.tick = time.Second / 2 })
	n, ids, cold := r.nodes[0], files(2, 4<<20), files(1, 2*windowBytes)
	r.nodes[1].plant(ids)
	defer r.stall(cold)()
	defer r.background(func(ctx context.Context) { _, _ = n.readFrom(ctx, waited, "job", cold) })()
	n.awaitQueue(1)
	ctx, cancel := context.WithTimeout(r.ctx, hang/2) // before the source counts as hung
	defer cancel()
	got, err := n.readFrom(ctx, waited, "job", ids)
	require.NoError(t, err)
	assert.Equal(t, len(ids), got)
}

func TestAStoreThatWasAwayFetchesNothingThatItsStandInHas(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1, func(r *rig) { r.timing.tick = time.Second / 4 })
	n, standIn := r.nodes[0], r.nodes[1]
	read := r.ordered(files(50, 100), n)[:1]
	defer r.stall(read)()
	defer r.background(func(ctx context.Context) { _, _ = n.readFrom(ctx, pb.Class_CLASS_AHEAD, "job", read) })()
	r.eventually("a silence", func() bool { return n.flights.oldestFetch() > (silentTicks+1)*r.timing.tick })
	standIn.plant(read)
	r.eventually("the stand-in's copy", func() bool {
		n.mustServe(t, r.ordered(files(100, 1), n)[:1]) // The link is busy, not hung.
		return n.reads(read[0])
	})
}

func TestWhatTheSiteHasDoesNotWaitForASourceInDoubt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4, 1, func(r *rig) { r.timing.tick = time.Second / 10 })
	data := files(1, 1)[0]
	data.Stub.Size = 2 << 40
	r.evacuate([]block.ID{data, data.Map()}, r.pin())
	unmapped := slices.DeleteFunc(r.live(), func(n *node) bool { return n.reads(data.Map()) })
	mapped := slices.DeleteFunc(r.live(), func(n *node) bool { return slices.Contains(unmapped, n) })
	require.Len(t, unmapped, 2)
	n, last := unmapped[0], unmapped[1]
	hole := r.ordered(block.Span(nil, data.Stub, block.Size, 20000*block.Size), n)[0]
	others := r.ordered(files(2000, 1), n, mapped[0], mapped[1], last)
	stray, nowhere := others[0], others[1]
	last.plant([]block.ID{stray})
	r.doom([]block.ID{hole, stray, nowhere}, errors.New("can't tell"))

	var ended atomic.Bool
	defer r.background(func(ctx context.Context) {
		outcome, err := r.worker.Read(ctx, site.Ask{Class: waited}, []block.ID{hole, stray, nowhere}, func(frame block.Frame) {
			if frame.ID() == hole {
				assert.Equal(t, block.Zeros(hole), frame)
			} else {
				assert.NoError(t, checkFrame(frame))
			}
		})
		if ctx.Err() == nil {
			assert.NoError(t, err)
			assert.Empty(t, slices.Concat(outcome.Gone, outcome.Failed))
		}
		ended.Store(true)
	})()
	r.eventually("the hole and the stray copy", func() bool {
		n.mustServe(t, r.ordered(files(100, 1), n)[:1]) // The link is busy, not hung.
		return n.reads(hole) && n.reads(stray)
	})
	r.eventually("more searches", func() bool { return ended.Load() || n.flights.oldestFetch() > 5*minSearchTicks*r.timing.tick })
	require.False(t, ended.Load(), "a block that no store has still waits")
	r.fates.Delete(nowhere.Stub.Ino)
	r.eventually("the source's answer", ended.Load)
}

// One wait for a repeated search would hang. Only a store in doubt, as when it finds a starved one silent, may need that.
func TestLostFilesThatAreReadInTurnDoNotWaitForTheBudgetOfRepeats(t *testing.T) {
	t.Parallel()
	r := newRig(t, 5, 2, func(r *rig) { r.timing.tick, r.timing.searchRest = 4*time.Second, time.Hour })
	defer r.background(func(ctx context.Context) {
		for monitor.Sleep(ctx, r.timing.tick) {
			for _, n := range r.nodes {
				if slices.ContainsFunc(n.troubles.List(), func(p *pb.Problem) bool { return strings.HasPrefix(p.What, "can't tell whether") }) {
					signal(n.flights.refused)
				}
			}
		}
	})()
	lost := files(30, 100)
	r.doom(lost, driver.ErrGone)
	for one := range slices.Chunk(lost, 1) {
		ctx, cancel := context.WithTimeout(r.ctx, hang)
		outcome, err := r.tryRead(ctx, site.Ask{Class: waited, Job: "job"}, one)
		cancel()
		require.NoError(t, err)
		require.Equal(t, one, outcome.Gone)
	}
}

func TestASmallSiteHardlyRestsBeforeASearchThatAReaderWaitsFor(t *testing.T) {
	prompt, _ := usualTiming.restsAfterSearch(4)
	assert.Less(t, prompt, usualTiming.tick/100)
}
