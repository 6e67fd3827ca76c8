package site

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

var prefetchAsk = Ask{Class: pb.Class_CLASS_LOOK_AHEAD, Job: "job"}

// timed reads the blocks, and returns how long that took.
func (s *script) timed(t *testing.T, ask Ask, ids []block.ID) time.Duration {
	began := time.Now()
	_, err := s.site.Read(t.Context(), ask, ids, func(block.Frame) {})
	assert.NoError(t, err)
	return time.Since(began)
}

func TestWhenMostStoresFallSilentNothingIsAskedTwice(t *testing.T) {
	t.Parallel()
	for _, ask := range []Ask{waitedAsk, streamAsk, prefetchAsk} {
		simulate(t, func(t *testing.T, n *network) {
			s := &script{}
			ids := s.start(n)
			for _, h := range s.hosts[:3] {
				time.AfterFunc(3*silenceTimeout, h.pause())
			}
			s.timed(t, ask, ids)
			assertAllOnce(t, s.askedSoFar())
		})
	}
}

func TestALostMachineIsNoCrowd(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		s := &script{paired: true, cold: true}
		ids := s.start(n)
		s.hosts[0].pause()
		s.hosts[1].pause()
		assert.LessOrEqual(t, s.timed(t, waitedAsk, ids), silenceTimeout+tick, "half of the stores, on one machine")
	})
}

func TestPrefetchOutwaitsASilenceButNotALoss(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		s := &script{cold: true}
		ids := s.start(n)
		time.AfterFunc(2*silenceTimeout, s.hosts[0].pause())
		s.timed(t, prefetchAsk, ids)
		assertAllOnce(t, s.askedSoFar())

		time.Sleep(2 * listenLinger)
		s.hosts[0].pause()
		assert.LessOrEqual(t, s.timed(t, prefetchAsk, ids), silenceTimeout+lostAfter+3*tick)
	})
}

func TestAStoreThatSaysItIsStuckIsLeftByAllCalls(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		s := &script{crawls: true, stuck: true, cold: true}
		assert.LessOrEqual(t, s.timed(t, prefetchAsk, s.start(n)), listenAfter+2*tick)
	})
}

func TestLateCallsAreRepeatedOnlyWithinTheBudget(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		s := &script{delay: time.Second, cold: true}
		ids := s.start(n)
		const rounds = 5
		for range rounds {
			s.site.latency.nanos.Store(int64(time.Millisecond)) // So every call is late.
			for _, p := range s.site.layout.Load().stores {
				p.latency.nanos.Store(0)
			}
			var reads sync.WaitGroup
			for i := range ids {
				reads.Go(func() { s.timed(t, waitedAsk, ids[i:i+1]) })
			}
			reads.Wait()
		}
		firsts, calls := rounds*len(ids), 0
		for _, asked := range s.askedSoFar() {
			calls += asked
		}
		assert.Greater(t, calls, firsts)
		assert.LessOrEqual(t, calls, firsts+firsts/repeatEvery+lateBurst)
	})
}

func TestAColdStreamSoonStopsAskingSecondHolders(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		s := &script{busy: time.Second, cold: true}
		ids, calls := s.start(n), 0
		for i := range ids {
			for _, p := range s.site.layout.Load().stores {
				p.latency.nanos.Store(int64(time.Second))
			}
			s.timed(t, streamAsk, ids[i:i+1])
			calls += s.askedSoFar()[ids[i]]
		}
		assert.Greater(t, calls, len(ids))
		assert.LessOrEqual(t, calls, len(ids)+len(ids)/repeatEvery+reliefBurst)
	})
}

func TestWaitingCallsShareOneHeartbeat(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		const wait = 20 * time.Second
		s := &script{cold: true, link: wait}
		ids := s.start(n)
		var reads sync.WaitGroup
		for i := range ids {
			reads.Go(func() { s.timed(t, waitedAsk, ids[i:i+1]) })
		}
		time.Sleep(time.Second)
		before := s.hosts[0].reads.Load()
		time.Sleep(wait / 2)
		assert.InDelta(t, int64(wait/2/pb.Heartbeat), s.hosts[0].reads.Load()-before, 2)
		reads.Wait()

		time.Sleep(2 * listenLinger)
		before = s.hosts[0].reads.Load()
		time.Sleep(5 * time.Second)
		assert.Equal(t, before, s.hosts[0].reads.Load(), "it ends with them")
	})
}

// lendingStore takes a second over each call, and for ever over those of job "cold".
type lendingStore struct {
	pb.UnimplementedStoreServer
	credit, out, most atomic.Int32
}

func (s *lendingStore) Hydrate(request *pb.BlockRequest, stream pb.Store_HydrateServer) error {
	err := stream.Send(&pb.BlockReply{ColdBytes: 1, Credit: s.credit.Load()})
	if request.Job == "cold" {
		<-stream.Context().Done()
		return err
	}
	blocks := int32(len(request.Ids) / block.IDSize)
	out := s.out.Add(blocks)
	for most := s.most.Load(); out > most && !s.most.CompareAndSwap(most, out); {
		most = s.most.Load()
	}
	defer s.out.Add(-blocks)
	monitor.Sleep(stream.Context(), time.Second)
	return err
}

func TestPrefetchGoesOnTheStoresCredit(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		store, server := &lendingStore{}, n.ca.Identity(pki.Store).NewServer()
		server.Register(&pb.Store_ServiceDesc, store, wire.Access{"Hydrate": {pki.Worker}})
		s := n.connect("nobody")
		s.layout.Store(s.arrange(&pb.Site{Copies: 1, Stores: []*pb.Member{{Name: "only", Address: n.serve(server).address}}}))
		ten := block.Span(nil, tree.Stub{Ino: 1, Version: tree.Version{Number: 1}, Size: 10 * block.Size}, 0, 10*block.Size)

		ctx, cancel := context.WithCancel(t.Context())
		var cold sync.WaitGroup
		for range 20 { // These hold their own credit alone.
			cold.Go(func() { _, _ = s.Hydrate(ctx, Ask{Class: pb.Class_CLASS_LOOK_AHEAD, Job: "cold"}, ten) })
		}
		for credit, want := range map[int32]int32{1: 10, 45: 40, 1000: 200} {
			store.credit.Store(credit)
			store.most.Store(0)
			var calls sync.WaitGroup
			for range 20 {
				calls.Go(func() {
					_, err := s.Hydrate(t.Context(), prefetchAsk, ten)
					assert.NoError(t, err)
				})
			}
			calls.Wait()
			assert.Equal(t, want, store.most.Load(), "with a credit of %d", credit)
		}
		cancel()
		cold.Wait()
		require.Empty(t, s.layout.Load().stores[0].credits.accounts)
	})
}
