package site

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

const (
	crowdSize, crowdStores, crowdCatalogs = 3, 6, 3
	famine                                = 30 * time.Second
)

// oneCore serves calls in turn, and does the work of those that have been given up too.
type oneCore struct {
	pb.UnimplementedStoreServer
	pb.UnimplementedCatalogServer
	*host
	core    chan struct{}
	starved atomic.Bool
	calls   atomic.Int64
}

func (s *oneCore) work() {
	s.calls.Add(1)
	s.core <- struct{}{}
	defer func() { <-s.core }()
	if time.Sleep(2 * time.Millisecond); s.starved.Load() {
		time.Sleep(100 * time.Millisecond)
	}
}

func (s *oneCore) Read(request *pb.BlockRequest, stream pb.Store_ReadServer) error {
	s.work()
	ids, _ := block.UnpackIDs(request.Ids)
	reply := &pb.BlockReply{Credit: 64}
	for _, id := range ids {
		reply.Frames = block.Seal(reply.Frames, id, []byte{1}, block.Plain)
	}
	return stream.Send(reply)
}

func (s *oneCore) List(context.Context, *pb.ListRequest) (*pb.ListReply, error) {
	s.work()
	return &pb.ListReply{}, nil
}

// starve also holds back all that the server sends, for up to three seconds at a time.
func (s *oneCore) starve(ctx context.Context, draws *rand.Rand) {
	s.starved.Store(true)
	defer s.starved.Store(false)
	for monitor.Sleep(ctx, tick) {
		resume := s.pause()
		monitor.Sleep(ctx, time.Duration(draws.Int64N(int64(3*time.Second))))
		resume()
	}
}

// crowdWork is a start: prefetch of an environment beside a job's own reads and listings.
func crowdWork(t *testing.T, s *Site, worker int) {
	read := func(ask Ask, from, count int) {
		var ids []block.ID
		for i := range count {
			ids = append(ids, block.ID{Stub: tree.Stub{Ino: tree.Ino(worker<<16+from+i+1) << 8, Version: tree.Version{Number: 1}, Size: 1}})
		}
		_, err := s.Read(t.Context(), ask, ids, func(block.Frame) {})
		assert.NoError(t, err)
	}
	var all sync.WaitGroup
	for i := range 8 {
		all.Go(func() { read(prefetchAsk, 100*i, 40) })
		all.Go(func() {
			for j := range 20 {
				_, err := s.Catalog().List(t.Context(), &pb.ListRequest{})
				assert.NoError(t, err)
				read(waitedAsk, 1000+20*i+j, 1)
			}
		})
	}
	all.Wait()
}

type crowdCounts struct {
	calls, dials map[pki.Role]int64
	took         time.Duration
}

func runCrowd(t *testing.T, starved pki.Role, seed uint64) crowdCounts {
	counts := crowdCounts{calls: map[pki.Role]int64{}, dials: map[pki.Role]int64{}}
	simulate(t, func(t *testing.T, n *network) {
		hungry, cancel := context.WithTimeout(t.Context(), famine)
		defer cancel()
		members, roles := &pb.Site{Copies: 2}, map[*oneCore]pki.Role{}
		for i := range crowdStores + crowdCatalogs {
			role, list := pki.Store, &members.Stores
			if i >= crowdStores {
				role, list = pki.Catalog, &members.Catalogs
			}
			s, server := &oneCore{core: make(chan struct{}, 1)}, n.ca.Identity(role).NewServer()
			server.Register(&pb.Store_ServiceDesc, s, wire.Access{"Read": {pki.Worker}})
			server.Register(&pb.Catalog_ServiceDesc, s, wire.Access{"List": {pki.Worker}})
			server.Register(&pb.Control_ServiceDesc, noNews{}, wire.Access{"WatchSite": {pki.Worker}})
			s.host, roles[s] = n.serve(server), role
			*list = append(*list, &pb.Member{Name: fmt.Sprint(i), Address: s.address})
			if role == starved {
				go s.starve(hungry, rand.New(rand.NewPCG(seed, uint64(i))))
			}
		}
		var workers sync.WaitGroup
		began := time.Now()
		for worker := range crowdSize {
			s := n.connect("nobody")
			s.layout.Store(s.arrange(members))
			workers.Go(func() { crowdWork(t, s, worker) })
		}
		workers.Wait()
		counts.took = time.Since(began)
		cancel()
		time.Sleep(famine) // for the calls that were given up
		for s, role := range roles {
			counts.calls[role] += s.calls.Load()
			counts.dials[role] += s.dials.Load()
		}
	})
	return counts
}

func TestStarvedNodesGetFewMoreCallsAndNoMoreConnections(t *testing.T) {
	t.Parallel()
	const seed = 54
	usual := runCrowd(t, "", seed)
	for role, nodes := range map[pki.Role]int64{pki.Store: crowdStores, pki.Catalog: crowdCatalogs} {
		got := runCrowd(t, role, seed)
		t.Logf("%s: %d calls, not %d; %v", role, got.calls[role], usual.calls[role], got.took)
		// Beside the tenth, each worker may overdraw its budget while it learns that the nodes lag.
		most := usual.calls[role] + usual.calls[role]/repeatEvery + crowdSize*2*lateBurst
		assert.LessOrEqual(t, got.calls[role], most, "calls to each %s", role)
		assert.LessOrEqual(t, got.dials[role], crowdSize*nodes, "connections to each %s", role)
		assert.Less(t, got.took, famine+5*time.Second, "the recovery of each %s", role)
	}
}
