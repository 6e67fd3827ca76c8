package site

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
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

// A real store can't be made to crawl on cue, so these are scripted.
type script struct {
	// crawls keeps store 0 alive, but never sending a frame.
	crawls bool
	// stuck has its heartbeat say so.
	stuck bool
	// dies has store 0 say nothing.
	dies bool
	// old has store 0 speak another protocol.
	old   bool
	delay time.Duration // of every store's frames
	// uncopied leaves each block with its owner alone, and cold with nobody.
	uncopied, cold bool
	// unfetchable has store 0 taken for slow, and wait for ever for the first block of each call
	// that may fetch, as when that one is cold and the link is cut.
	unfetchable bool
	withheld    sync.Map // those blocks
	// standsIn has the other stores say that they find store 0 down.
	standsIn bool
	// link is how long every store waits for cold blocks.
	link time.Duration
	// busy is how long the replies so far, all store 1's, are taken to have taken.
	busy    time.Duration
	oneCopy bool
	// quits has store 0 hydrate all but the last block of a call, and then fail.
	quits bool
	// paired puts stores 0 and 1 on one machine, and the others on another.
	paired bool

	site     *Site
	hosts    []*host
	mu       sync.Mutex
	asked    map[block.ID]int
	relieved map[block.ID]bool  // sent by another store than the owner
	jobs     map[int][]block.ID // by store, the blocks asked for with a job's name
	strays   int                // blocks that another store than the owner was asked to fetch
	siblings int                // blocks that another store of the owner's machine was asked for
	passed   int                // blocks whose owner was said to be passed over
}

// askedSoFar takes the lock, since a call that has lost to its hedge may still be at work.
func (s *script) askedSoFar() map[block.ID]int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.asked)
}

type scriptedStore struct {
	pb.UnimplementedStoreServer
	*script
	number int
}

func (s scriptedStore) Read(request *pb.BlockRequest, stream pb.Store_ReadServer) error {
	if s.crawls && s.number == 0 {
		<-stream.Context().Done()
		return nil
	}
	ids, _ := block.UnpackIDs(request.Ids)
	reply := &pb.BlockReply{}
	s.mu.Lock()
	s.noteJobLocked(request.Job, ids)
	if request.PassedOver {
		s.passed += len(ids)
	}
	for _, id := range ids {
		s.asked[id]++
		owner := s.site.layout.Load().ring.Order(id)[0] == s.number
		has := !s.cold && (owner || !s.uncopied)
		if s.paired && !owner && s.site.layout.Load().ring.Order(id)[0]/2 == s.number/2 {
			s.siblings++
		}
		if !has && request.HydratedOnly {
			reply.Missing, reply.StandsIn = id.Append(reply.Missing), s.standsIn
			continue
		} else if !has && !owner {
			s.strays++
		}
		if s.unfetchable && s.number == 0 && !request.HydratedOnly && id == ids[0] {
			reply.ColdBytes++
			s.withheld.Store(id, true)
			continue
		}
		if !owner {
			s.relieved[id] = true
		}
		reply.Frames = append(reply.Frames, block.Seal(nil, id, []byte{1}, block.Plain)...)
	}
	s.mu.Unlock()
	monitor.Sleep(stream.Context(), s.delay)
	if s.link > 0 {
		if err := stream.Send(&pb.BlockReply{ColdBytes: 1}); err != nil || !monitor.Sleep(stream.Context(), s.link) {
			return err
		}
	}
	err := stream.Send(reply)
	if err == nil && reply.ColdBytes > 0 {
		<-stream.Context().Done()
	}
	return err
}

func (s scriptedStore) Hydrate(request *pb.BlockRequest, stream pb.Store_HydrateServer) error {
	if s.cold && request.HydratedOnly {
		return stream.Send(&pb.BlockReply{Missing: request.Ids})
	}
	ids, _ := block.UnpackIDs(request.Ids)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noteJobLocked(request.Job, ids)
	if s.quits && s.number == 0 {
		return errors.Join(stream.Send(&pb.BlockReply{Done: block.PackIDs(ids[:len(ids)-1])}), errors.New("killed"))
	}
	return nil
}

func (s scriptedStore) noteJobLocked(job string, ids []block.ID) {
	if job != "" {
		s.jobs[s.number] = append(s.jobs[s.number], ids...)
	}
}

// start returns 200 blocks of a site of four stores.
func (s *script) start(n *network) (ids []block.ID) {
	members := &pb.Site{Copies: 2}
	if s.oneCopy {
		members.Copies = 1
	}
	s.asked = map[block.ID]int{}
	s.relieved, s.jobs = map[block.ID]bool{}, map[int][]block.ID{}
	s.site = n.connect("nobody")
	for i := range 4 {
		server := n.ca.Identity(pki.Store).NewServer()
		if i > 0 || !s.old {
			server.Register(&pb.Store_ServiceDesc, scriptedStore{script: s, number: i}, wire.Access{"Read": {pki.Worker}, "Hydrate": {pki.Worker}})
		}
		server.ReportStuck(func() bool { return s.stuck && i == 0 })
		s.hosts = append(s.hosts, n.serve(server))
		members.Stores = append(members.Stores, &pb.Member{Name: fmt.Sprint(i), Address: s.hosts[i].address})
		if s.paired {
			members.Stores[i].Machine = fmt.Sprint(i / 2)
		}
	}
	if s.dies {
		s.hosts[0].pause()
	}
	s.site.layout.Store(s.site.arrange(members))
	s.site.layout.Load().stores[1].latency.add(s.busy, 1)
	s.site.latency.add(s.busy, 1)
	if s.unfetchable {
		s.site.layout.Load().stores[0].latency.add(time.Hour, 1)
	}
	for i := range 200 {
		ids = append(ids, block.ID{Stub: tree.Stub{Ino: tree.Ino(i+1) << 8, Version: tree.Version{Number: 1}, Size: 1}})
	}
	return ids
}

// read counts each block's deliveries.
func (s *script) read(n *network, ask Ask) (Outcome, map[block.ID]int) {
	ids := s.start(n)
	ctx, cancel := context.WithTimeout(n.t.Context(), 45*time.Second)
	defer cancel()
	var mu sync.Mutex
	delivered := map[block.ID]int{}
	outcome, err := s.site.Read(ctx, ask, ids, func(frame block.Frame) {
		mu.Lock()
		defer mu.Unlock()
		delivered[frame.ID()]++
	})
	require.NoError(n.t, err)
	return outcome, delivered
}

func assertAllOnce(t *testing.T, counts map[block.ID]int) {
	assert.Len(t, counts, 200)
	for id, n := range counts {
		require.Equal(t, 1, n, id)
	}
}

func TestAStoreOfAnotherReleaseIsPassedOver(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		_, delivered := (&script{old: true}).read(n, waitedAsk)
		assertAllOnce(t, delivered)
	})
}

func TestACrawlingStoreIsHedged(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		s := &script{crawls: true}
		_, delivered := s.read(n, waitedAsk)
		assertAllOnce(t, delivered)
		for store, ids := range s.jobs {
			for _, id := range ids {
				assert.Equal(t, store, s.site.layout.Load().ring.Order(id)[0], "no store had to stand in")
			}
		}
	})
}

func TestHedgesAndReliefGoToTheOtherMachine(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		for _, s := range []*script{{paired: true, crawls: true}, {paired: true, busy: time.Second}} {
			_, delivered := s.read(n, streamAsk)
			assertAllOnce(t, delivered)
			assert.NotEmpty(t, s.relieved)
			assert.Zero(t, s.siblings)
		}
	})
}

// The next store forwards such requests; store.TestStandInsShareTheOwnersFetch shows that they cause one fetch.
func TestAStuckOwnerIsReplacedForBlocksWithoutASecondCopy(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]*script{
		"uncopied": {crawls: true, uncopied: true}, "cold": {crawls: true, cold: true}, "one copy": {crawls: true, oneCopy: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network) {
				_, delivered := s.read(n, waitedAsk)
				assertAllOnce(t, delivered)
			})
		})
	}
}

func TestASecondHoldersWordReplacesTheOwnerBeforeItIsStuck(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		s := &script{crawls: true, cold: true, standsIn: true}
		ids := s.start(n)
		var ticks atomic.Int64
		defer s.site.layout.Load().stores[0].watch(func() { ticks.Add(1) }).stop()
		_, err := s.site.Read(t.Context(), waitedAsk, ids, func(block.Frame) {})
		require.NoError(t, err)
		assert.Less(t, time.Duration(ticks.Load())*tick, stuckSlack)
	})
}

func TestAHedgeFetchesNothing(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		s := &script{cold: true, delay: time.Second}
		ids := s.start(n)
		s.site.latency.add(time.Millisecond, 1)
		_, err := s.site.Read(t.Context(), waitedAsk, ids, func(block.Frame) {})
		require.NoError(t, err)
		s.mu.Lock()
		defer s.mu.Unlock()
		assert.Equal(t, 2, slices.Max(slices.Collect(maps.Values(s.asked))))
		assert.Zero(t, s.strays)
	})
}

func TestASlowOwnerDoesNotHoldHydratedBlocksBehindColdOnes(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		s := &script{uncopied: true, unfetchable: true}
		ids := s.start(n)
		var delivered sync.Map
		go func() {
			_, _ = s.site.Read(t.Context(), waitedAsk, ids, func(f block.Frame) { delivered.Store(f.ID(), true) })
		}()
		require.Eventually(t, func() bool {
			return !slices.ContainsFunc(ids, func(id block.ID) bool {
				_, has := delivered.Load(id)
				_, cold := s.withheld.Load(id)
				return !has && !cold
			})
		}, 45*time.Second, 10*time.Millisecond, "all but the cold blocks arrive")
	})
}

func TestHydratedOnlyFetchesNothingPastAStuckOwner(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		s := &script{crawls: true, cold: true}
		outcome, delivered := s.read(n, Ask{Class: pb.Class_CLASS_WAITED, HydratedOnly: true})
		assert.Empty(t, delivered)
		assert.Len(t, outcome.Missing, 200)
	})
}

func TestStoresThatOutlastTheTimeoutStillAnswer(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		s := &script{delay: 2 * silenceTimeout, cold: true}
		_, delivered := s.read(n, waitedAsk)
		assertAllOnce(t, delivered)
		assert.Zero(t, s.strays, "they answer pings")
	})
}

func TestABusyLinkIsNoFailure(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		s := &script{cold: true, link: 2 * stuckSlack, busy: 100 * time.Millisecond}
		_, delivered := s.read(n, waitedAsk)
		assertAllOnce(t, delivered)
		assertAllOnce(t, s.askedSoFar())
	})
}

func TestNothingIsAskedTwiceWhenAllStoresAreBusy(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		s := &script{delay: time.Second}
		_, delivered := s.read(n, Ask{Class: pb.Class_CLASS_WAITED, HydratedOnly: true})
		assertAllOnce(t, delivered)
		assertAllOnce(t, s.askedSoFar())
	})
}

func TestAStandInIsAskedOnlyForTheReadAheadThatIsNotDone(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		s := &script{quits: true}
		ids := s.start(n)
		_, err := s.site.Hydrate(t.Context(), Ask{Class: pb.Class_CLASS_AHEAD, Job: "job"}, ids)
		assert.NoError(t, err)
		s.mu.Lock()
		defer s.mu.Unlock()
		assert.Greater(t, len(s.jobs[0]), 1)
		assert.Len(t, slices.Concat(s.jobs[0], s.jobs[1], s.jobs[2], s.jobs[3]), len(ids)+1)
	})
}
