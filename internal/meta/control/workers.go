package control

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/peer"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire"
)

// workers are the agents and library clients that follow the site through this node.
// Each follows it through one node at a time, so listing them costs them nothing.
type workers struct {
	mu       sync.Mutex
	all      map[*pb.Worker]doing
	newest   map[string]*pb.Worker // by follower
	supplied pb.Supply

	summing sync.Mutex
	sum     *pb.FleetReport
	summed  time.Time
}

// add lists the caller, if it is a worker, until remove is called.
func (ws *workers) add(ctx context.Context) (remove func()) {
	if !pki.HasRole(wire.Caller(ctx), pki.Worker) {
		return func() {}
	}
	self := wire.Introduction(ctx)
	w := &pb.Worker{Host: self.Host, Program: self.Program, Release: self.Release, Follower: self.Follower, Certificate: certificateName(ctx), SinceUnix: time.Now().Unix()}
	if p, ok := peer.FromContext(ctx); ok {
		w.Address, _, _ = net.SplitHostPort(p.Addr.String())
	}
	return ws.list(w, pki.HasRole(wire.Caller(ctx), pki.Catalog, pki.Store))
}

func (ws *workers) list(w *pb.Worker, onNode bool) (remove func()) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.all == nil {
		ws.all, ws.newest = map[*pb.Worker]doing{}, map[string]*pb.Worker{}
	}
	ws.all[w], ws.newest[w.Follower] = doing{unproven: onNode}, w
	return func() {
		ws.mu.Lock()
		defer ws.mu.Unlock()
		if delete(ws.all, w); ws.newest[w.Follower] == w {
			delete(ws.newest, w.Follower)
		}
	}
}

func (s service) Workers(context.Context, *pb.Empty) (*pb.WorkersReply, error) {
	ws := &s.n.workers
	ws.mu.Lock()
	defer ws.mu.Unlock()
	return &pb.WorkersReply{Workers: slices.DeleteFunc(slices.Collect(maps.Keys(ws.all)), func(w *pb.Worker) bool { return ws.all[w].unproven })}, nil
}

// newestOfEach drops connections that a worker has replaced, and that a node has yet to find broken.
func newestOfEach(all []*pb.Worker) []*pb.Worker {
	newest := map[string]*pb.Worker{}
	for _, w := range all {
		if w.SinceUnix >= newest[w.Follower].GetSinceUnix() {
			newest[w.Follower] = w
		}
	}
	return slices.DeleteFunc(all, func(w *pb.Worker) bool { return w.Follower != "" && newest[w.Follower] != w })
}

// workersTimeout is for a node that answers from memory.
const workersTimeout = 2 * time.Second

// ListWorkers asks every catalog node, and sorts by host. The list lacks the workers of
// the nodes that failures has an error for. It is nil if no node answered.
func ListWorkers(ctx context.Context, s *site.Site) (all []*pb.Worker, failures []error) {
	members := s.Members(ctx).Catalogs
	ctx, cancel := context.WithTimeout(ctx, workersTimeout)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	all = []*pb.Worker{}
	for _, m := range members {
		calls.Go(func() {
			reply, err := site.Inquire(ctx, site.ReportPatience, pb.NewControlClient(s.CatalogNode(m.Address)).Workers)
			mu.Lock()
			defer mu.Unlock()
			all = append(all, reply.GetWorkers()...)
			if err != nil {
				failures = append(failures, fmt.Errorf("catalog node %s: %s", m.Address, site.WhyNot(ctx, err)))
			}
		})
	}
	calls.Wait()
	if len(failures) == len(members) {
		return nil, failures
	}
	all = newestOfEach(all)
	slices.SortFunc(all, func(a, b *pb.Worker) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.SinceUnix, b.SinceUnix))
	})
	return all, failures
}
