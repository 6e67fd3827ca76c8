package site

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// pageServer answers with its number, which is 0 for the catalog node.
type pageServer struct {
	pb.UnimplementedCatalogServer
	pb.UnimplementedRelayServer
	*host
	number uint32
	delay  atomic.Int64
	calls  atomic.Int64
}

func (s *pageServer) List(ctx context.Context, _ *pb.ListRequest) (*pb.ListReply, error) {
	s.calls.Add(1)
	monitor.Sleep(ctx, time.Duration(s.delay.Load()))
	return &pb.ListReply{Group: s.number}, ctx.Err()
}

type noNews struct{ pb.UnimplementedControlServer }

func (noNews) WatchSite(_ *pb.Empty, stream pb.Control_WatchSiteServer) error {
	<-stream.Context().Done()
	return nil
}

// pageSite has one catalog node. ask returns who answered, and how soon.
func pageSite(n *network, stores int, relays bool) (servers []*pageServer, ask func(Affinity) (int, time.Duration)) {
	members := &pb.Site{}
	for i := range stores + 1 {
		role, service, list := pki.Store, &pb.Relay_ServiceDesc, &members.Stores
		if i == 0 {
			role, service, list = pki.Catalog, &pb.Catalog_ServiceDesc, &members.Catalogs
		}
		s, server := &pageServer{number: uint32(i)}, n.ca.Identity(role).NewServer()
		if relays || i == 0 {
			server.Register(service, s, wire.Access{"List": {pki.Worker}})
		}
		server.Register(&pb.Control_ServiceDesc, noNews{}, wire.Access{"WatchSite": {pki.Worker}})
		s.host = n.serve(server)
		servers, *list = append(servers, s), append(*list, &pb.Member{Name: fmt.Sprint(i), Address: s.address})
	}
	worker := n.connect("nobody")
	worker.layout.Store(worker.arrange(members))
	return servers, func(a Affinity) (int, time.Duration) {
		started := time.Now()
		reply, err := worker.Catalog().List(n.t.Context(), &pb.ListRequest{}, a)
		require.NoError(n.t, err)
		return int(reply.Group), time.Since(started)
	}
}

func TestStoresPassPagesOnWhereTheyAreMany(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		_, ask := pageSite(n, 4, true)
		answered := map[int]bool{}
		for key := range uint64(50) {
			who, _ := ask(Affinity{Key: key, Relayed: true})
			answered[who] = true
		}
		assert.Equal(t, map[int]bool{1: true, 2: true, 3: true, 4: true}, answered)
		who, _ := ask(Affinity{Key: 1})
		assert.Zero(t, who)

		_, ask = pageSite(n, 1, true)
		who, _ = ask(Affinity{Relayed: true})
		assert.Zero(t, who)

		_, ask = pageSite(n, 4, false)
		who, took := ask(Affinity{Relayed: true})
		assert.Zero(t, who, "stores of an older release")
		assert.Zero(t, took)
	})
}

func TestARelayThatFailsDelaysOneCall(t *testing.T) {
	for name, c := range map[string]struct {
		harm  func(*pageServer)
		stall time.Duration
	}{
		"frozen":                     {func(s *pageServer) { s.pause() }, 2 * time.Second},
		"cut from the catalog nodes": {func(s *pageServer) { s.delay.Store(int64(time.Hour)) }, relayTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network) {
				servers, ask := pageSite(n, 4, true)
				first, _ := ask(Affinity{Relayed: true})
				c.harm(servers[first])
				who, took := ask(Affinity{Relayed: true})
				assert.Zero(t, who)
				assert.LessOrEqual(t, took, c.stall)
				who, took = ask(Affinity{Relayed: true})
				assert.NotContains(t, []int{0, first}, who)
				assert.Zero(t, took)
			})
		})
	}
}

func TestARelayIsNotBlamedForSlowCatalogNodes(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		servers, ask := pageSite(n, 4, true)
		first, _ := ask(Affinity{Relayed: true})
		for _, delay := range []time.Duration{2 * relayTimeout, 0} {
			for _, s := range servers {
				s.delay.Store(int64(delay))
			}
			if who, _ := ask(Affinity{Relayed: true}); delay == 0 {
				assert.Equal(t, first, who)
			}
		}
	})
}
