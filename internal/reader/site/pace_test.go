package site

import (
	"context"
	"fmt"
	"net"
	"sync"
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
	// dies has store 0 say nothing, after it has earned all the patience there is.
	dies  bool
	delay time.Duration // of every store's frames
	// uncopied leaves each block with its owner alone, and cold with nobody.
	uncopied, cold bool
	// unfetchable has store 0 taken for slow, and never finish a Hydrate, as when one of its
	// blocks is cold and the link is cut.
	unfetchable bool
	// busy is how long the replies so far, all store 1's, are taken to have taken.
	busy    time.Duration
	oneCopy bool

	site     *Site
	mu       sync.Mutex
	asked    map[block.ID]int
	hydrated map[block.ID]bool  // by a call to the owner
	relieved map[block.ID]bool  // sent by another store than the owner
	jobs     map[int][]block.ID // by store, the blocks asked for with a job's name
	strays   int                // blocks that a store had to get, though their owner hadn't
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
			reply.Missing = id.Append(reply.Missing)
			continue
		} else if !has && !owner && !s.hydrated[id] {
			s.strays++
		}
		if !owner {
			s.relieved[id] = true
		}
		reply.Frames = append(reply.Frames, block.Seal(nil, id, []byte{1}, block.Plain)...)
	}
	s.mu.Unlock()
	monitor.Sleep(stream.Context(), s.delay)
	return stream.Send(reply)
}

func (s scriptedStore) Hydrate(request *pb.BlockRequest, stream pb.Store_HydrateServer) error {
	for s.unfetchable {
		if err := stream.Send(&pb.BlockReply{}); err != nil || !monitor.Sleep(stream.Context(), pb.Heartbeat) {
			return err
		}
	}
	if s.cold && request.HydratedOnly {
		return stream.Send(&pb.BlockReply{Missing: request.Ids})
	}
	ids, _ := block.UnpackIDs(request.Ids)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noteJobLocked(request.Job, ids)
	for _, id := range ids {
		s.hydrated[id] = true
	}
	return nil
}

func (s scriptedStore) noteJobLocked(job string, ids []block.ID) {
	if job != "" {
		s.jobs[s.number] = append(s.jobs[s.number], ids...)
	}
}

// read reads 200 blocks from four stores, and counts each one's deliveries.
func (s *script) read(t *testing.T, ask Ask) (Outcome, map[block.ID]int) {
	ca, members := wiretest.NewSite(t), &pb.Site{Copies: 2}
	if s.oneCopy {
		members.Copies = 1
	}
	s.asked, s.hydrated = map[block.ID]int{}, map[block.ID]bool{}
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
			defer silent.Close()
			address = silent.Addr().String()
		}
		members.Stores = append(members.Stores, &pb.Member{Name: fmt.Sprint(i), Address: address})
	}
	s.site.layout.Store(s.site.arrange(members))
	s.site.layout.Load().stores[1].wait.Store(int64(s.busy))
	s.site.wait.Store(int64(s.busy))
	if s.unfetchable {
		s.site.layout.Load().stores[0].slowUntil.Store(new(time.Now().Add(time.Hour)))
	}
	if s.dies {
		s.site.layout.Load().stores[0].pardon.Store(&pardon{maxPatience, time.Now()})
	}

	var ids []block.ID
	for i := range 200 {
		ids = append(ids, block.ID{Stub: tree.Stub{Ino: tree.Ino(i + 1), Version: tree.Version{Number: 1}, Size: 1}})
	}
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

func TestCrawlingStoreIsReadRound(t *testing.T) {
	t.Parallel()
	s := &script{crawls: true}
	_, delivered := s.read(t, Ask{HydratedOnly: true})
	assertAllOnce(t, delivered)
}

func TestOnlyTheOwnerHydratesOnADetour(t *testing.T) {
	t.Parallel()
	for _, s := range []*script{{crawls: true, uncopied: true}, {crawls: true, cold: true}} {
		_, delivered := s.read(t, Ask{})
		assertAllOnce(t, delivered)
		assert.NotEmpty(t, s.hydrated)
		assert.Zero(t, s.strays)
	}
}

func TestADetourDoesNotHoldHydratedBlocksBehindColdOnes(t *testing.T) {
	t.Parallel()
	s := &script{uncopied: true, unfetchable: true}
	_, delivered := s.read(t, Ask{})
	assertAllOnce(t, delivered)
}

func TestDetourFetchesNothingForHydratedOnly(t *testing.T) {
	t.Parallel()
	s := &script{crawls: true, cold: true}
	outcome, delivered := s.read(t, Ask{HydratedOnly: true})
	assert.Empty(t, delivered)
	assert.Len(t, outcome.Missing, 200)
}

func TestStoresThatOutlastPatienceStillAnswer(t *testing.T) {
	t.Parallel()
	s := &script{delay: patience * 3 / 2}
	_, delivered := s.read(t, Ask{})
	assertAllOnce(t, delivered)
}

func TestNothingIsAskedTwiceWhenAllStoresAreBusy(t *testing.T) {
	t.Parallel()
	s := &script{delay: time.Second}
	_, delivered := s.read(t, Ask{HydratedOnly: true})
	assertAllOnce(t, delivered)
	assertAllOnce(t, s.asked)
}
