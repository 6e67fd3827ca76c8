package site

import (
	"context"
	"fmt"
	"maps"
	"net"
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
	"farsnap/internal/rpc/wire/wiretest"
)

// A real store can't be made to crawl on cue, so these are scripted.
type script struct {
	// crawls keeps store 0 alive, but never sending a frame.
	crawls bool
	// dies has store 0 say nothing.
	dies  bool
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

	site     *Site
	mu       sync.Mutex
	asked    map[block.ID]int
	relieved map[block.ID]bool  // sent by another store than the owner
	jobs     map[int][]block.ID // by store, the blocks asked for with a job's name
	strays   int                // blocks that another store than the owner was asked to fetch
}

type scriptedStore struct {
	pb.UnimplementedStoreServer
	*script
	number int
}

func (s scriptedStore) Read(request *pb.BlockRequest, stream pb.Store_ReadServer) error {
	for s.crawls && s.number == 0 {
		if err := stream.Send(&pb.BlockReply{}); err != nil || !monitor.Sleep(stream.Context(), pb.Heartbeat) {
			return err
		}
	}
	ids, _ := block.UnpackIDs(request.Ids)
	reply := &pb.BlockReply{}
	s.mu.Lock()
	s.noteJobLocked(request.Job, ids)
	for _, id := range ids {
		s.asked[id]++
		owner := s.site.layout.Load().ring.Order(id)[0] == s.number
		has := !s.cold && (owner || !s.uncopied)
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
	for waited := time.Duration(0); waited < s.link; waited += pb.Heartbeat {
		if err := stream.Send(&pb.BlockReply{ColdBytes: 1}); err != nil || !monitor.Sleep(stream.Context(), pb.Heartbeat) {
			return err
		}
	}
	err := stream.Send(reply)
	for err == nil && reply.ColdBytes > 0 && monitor.Sleep(stream.Context(), pb.Heartbeat) {
		err = stream.Send(&pb.BlockReply{})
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
	return nil
}

func (s scriptedStore) noteJobLocked(job string, ids []block.ID) {
	if job != "" {
		s.jobs[s.number] = append(s.jobs[s.number], ids...)
	}
}

// start returns 200 blocks of a site of four stores.
func (s *script) start(t *testing.T) (ids []block.ID) {
	ca, members := wiretest.NewSite(t), &pb.Site{Copies: 2}
	if s.oneCopy {
		members.Copies = 1
	}
	s.asked = map[block.ID]int{}
	s.relieved, s.jobs = map[block.ID]bool{}, map[int][]block.ID{}
	var err error
	nobody, _ := ca.Serve(ca.Identity(pki.Catalog).NewServer())
	s.site, err = Connect(ca.Identity(pki.Worker), []string{nobody})
	require.NoError(t, err)
	t.Cleanup(s.site.Close)
	for i := range 4 {
		server := ca.Identity(pki.Store).NewServer()
		server.Register(&pb.Store_ServiceDesc, scriptedStore{script: s, number: i}, wire.Access{"Read": {pki.Worker}, "Hydrate": {pki.Worker}})
		address, _ := ca.Serve(server)
		if s.dies && i == 0 {
			silent, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			t.Cleanup(func() { _ = silent.Close() })
			address = silent.Addr().String()
		}
		members.Stores = append(members.Stores, &pb.Member{Name: fmt.Sprint(i), Address: address})
	}
	s.site.layout.Store(s.site.arrange(members))
	// A slow handshake would make a call late, whatever the script says.
	for i, p := range s.site.layout.Load().stores {
		if !s.dies || i > 0 {
			require.NoError(t, wire.Ping(t.Context(), p.conn))
		}
	}
	s.site.layout.Load().stores[1].latency.add(s.busy, 1)
	s.site.latency.add(s.busy, 1)
	if s.unfetchable {
		s.site.layout.Load().stores[0].latency.add(time.Hour, 1)
	}
	for i := range 200 {
		ids = append(ids, block.ID{Stub: tree.Stub{Ino: tree.Ino(i + 1), Version: tree.Version{Number: 1}, Size: 1}})
	}
	return ids
}

// read counts each block's deliveries.
func (s *script) read(t *testing.T, ask Ask) (Outcome, map[block.ID]int) {
	ids := s.start(t)
	ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
	defer cancel()
	var mu sync.Mutex
	delivered := map[block.ID]int{}
	outcome, err := s.site.Read(ctx, ask, ids, func(frame block.Frame) {
		mu.Lock()
		defer mu.Unlock()
		delivered[frame.ID()]++
	})
	require.NoError(t, err)
	return outcome, delivered
}

func assertAllOnce(t *testing.T, counts map[block.ID]int) {
	assert.Len(t, counts, 200)
	for id, n := range counts {
		require.Equal(t, 1, n, id)
	}
}

func TestACrawlingStoreIsHedged(t *testing.T) {
	t.Parallel()
	s := &script{crawls: true}
	_, delivered := s.read(t, Ask{})
	assertAllOnce(t, delivered)
	for store, ids := range s.jobs {
		for _, id := range ids {
			assert.Equal(t, store, s.site.layout.Load().ring.Order(id)[0], "no store had to stand in")
		}
	}
}

// The next store forwards such requests; store.TestStandInsShareTheOwnersFetch shows that they cause one fetch.
func TestAStuckOwnerIsReplacedForBlocksWithoutASecondCopy(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]*script{
		"uncopied": {crawls: true, uncopied: true}, "cold": {crawls: true, cold: true}, "one copy": {crawls: true, oneCopy: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, delivered := s.read(t, Ask{})
			assertAllOnce(t, delivered)
		})
	}
}

func TestASecondHoldersWordReplacesTheOwnerBeforeItIsStuck(t *testing.T) {
	t.Parallel()
	s := &script{crawls: true, cold: true, standsIn: true}
	ids := s.start(t)
	var ticks atomic.Int64
	defer s.site.layout.Load().stores[0].watch(func() { ticks.Add(1) }).stop()
	_, err := s.site.Read(t.Context(), Ask{}, ids, func(block.Frame) {})
	require.NoError(t, err)
	assert.Less(t, time.Duration(ticks.Load())*tick, stuckSlack)
}

func TestAHedgeFetchesNothing(t *testing.T) {
	t.Parallel()
	s := &script{cold: true, delay: time.Second}
	ids := s.start(t)
	s.site.latency.add(time.Millisecond, 1)
	_, err := s.site.Read(t.Context(), Ask{}, ids, func(block.Frame) {})
	require.NoError(t, err)
	s.mu.Lock()
	defer s.mu.Unlock()
	assert.Equal(t, 2, slices.Max(slices.Collect(maps.Values(s.asked))))
	assert.Zero(t, s.strays)
}

func TestASlowOwnerDoesNotHoldHydratedBlocksBehindColdOnes(t *testing.T) {
	t.Parallel()
	s := &script{uncopied: true, unfetchable: true}
	ids := s.start(t)
	var delivered sync.Map
	go func() {
		_, _ = s.site.Read(t.Context(), Ask{}, ids, func(f block.Frame) { delivered.Store(f.ID(), true) })
	}()
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(ids, func(id block.ID) bool {
			_, has := delivered.Load(id)
			_, cold := s.withheld.Load(id)
			return !has && !cold
		})
	}, 45*time.Second, 10*time.Millisecond, "all but the cold blocks arrive")
}

func TestHydratedOnlyFetchesNothingPastAStuckOwner(t *testing.T) {
	t.Parallel()
	s := &script{crawls: true, cold: true}
	outcome, delivered := s.read(t, Ask{HydratedOnly: true})
	assert.Empty(t, delivered)
	assert.Len(t, outcome.Missing, 200)
}

func TestStoresThatOutlastTheTimeoutStillAnswer(t *testing.T) {
	t.Parallel()
	s := &script{delay: 2 * silenceTimeout, cold: true}
	_, delivered := s.read(t, Ask{})
	assertAllOnce(t, delivered)
	assert.Zero(t, s.strays, "they answer pings")
}

func TestABusyLinkIsNoFailure(t *testing.T) {
	t.Parallel()
	s := &script{cold: true, link: 2 * stuckSlack, busy: 100 * time.Millisecond}
	_, delivered := s.read(t, Ask{})
	assertAllOnce(t, delivered)
	assertAllOnce(t, s.asked)
}

func TestNothingIsAskedTwiceWhenAllStoresAreBusy(t *testing.T) {
	t.Parallel()
	s := &script{delay: time.Second}
	_, delivered := s.read(t, Ask{HydratedOnly: true})
	assertAllOnce(t, delivered)
	assertAllOnce(t, s.asked)
}
