package replica

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
)

const (
	heartbeat = time.Second
	// neighbourTimeout is how long a neighbour may be silent and count as up.
	neighbourTimeout = 3 * time.Second
)

// neighbour is another catalog node.
type neighbour struct {
	*remote
	address string
	stop    context.CancelFunc

	// The rest is guarded by Replica.mu.
	holdings  // as last heard
	asked, up bool
	heard     bool // it has answered since this node started
	problems  []*pb.Problem
}

// holdings is what a supplier of snapshots has.
type holdings struct {
	name      string
	snapshots tree.History // none if its catalog is damaged
	doubtful  tree.History // those of a damaged catalog
	wanted    tree.History // set only by a leader, as restoring is
	restoring bool
	receiving tree.Snapshot
	fetching  tree.Snapshot
	canLead   bool
	slowDisk  bool
	syncTime  time.Duration
	starvedBy string
	stalled   []*pb.SegmentRequest
}

func (h *holdings) hear(now *pb.NodeHoldings) {
	*h = holdings{
		name: h.name, snapshots: pb.History(now.Snapshots), wanted: pb.History(now.Wanted), restoring: now.Restoring,
		receiving: now.Receiving.Tree(), fetching: now.Fetching.Tree(), canLead: now.CanLead, stalled: now.Stalled, starvedBy: now.StarvedBy,
		slowDisk: now.SlowDisk, syncTime: time.Duration(now.SyncNanos),
	}
	if now.Damaged {
		h.snapshots, h.doubtful = nil, h.snapshots
	}
}

// Holdings implements pb.ReplicaServer.
func (r *Replica) Holdings(ctx context.Context, last *pb.NodeHoldings) (*pb.NodeHoldings, error) {
	now := last
	r.mu.Lock()
	r.askedAt = time.Now()
	r.mu.Unlock()
	r.mu.AwaitFor(ctx, heartbeat, func() bool {
		now = &pb.NodeHoldings{
			Snapshots: pb.FromHistory(r.history), Receiving: pb.FromSnapshot(r.transfers.fromSource), Fetching: pb.FromSnapshot(r.unfinishedLocked()),
			Damaged: r.catalog.Damage() != nil, CanLead: r.canLeadLocked(), Problems: r.ownProblemsLocked(), Stalled: r.stalled,
			Hung: r.hung, StarvedBy: r.starvedBy, SlowDisk: r.slowDisk != nil, SyncNanos: int64(r.syncTime),
		}
		if r.leading {
			now.Wanted, now.Restoring = pb.FromHistory(r.ownWantsLocked()), r.state == nil || !r.state.Complete
		}
		return !proto.Equal(now, last)
	})
	return now, ctx.Err()
}

// watchMembers keeps one watcher for each of the other catalog nodes. Mirrors are
// watched for their problems, and for the snapshots from which they will need a diff.
func (r *Replica) watchMembers(ctx context.Context) {
	var watchers sync.WaitGroup
	defer watchers.Wait()
	r.mu.Await(ctx, func() bool {
		if r.state == nil {
			return false
		}
		r.watchLocked(ctx, &watchers, slices.Concat(r.state.Catalogs, r.state.Mirrors))
		return false
	})
}

// watchLocked makes those members the ones that are watched.
func (r *Replica) watchLocked(ctx context.Context, watchers *sync.WaitGroup, members []*pb.Member) {
	for name, n := range r.neighbours {
		if !slices.ContainsFunc(members, func(m *pb.Member) bool { return m.Name == name && m.Address == n.address }) {
			n.stop()
			n.up = false
			delete(r.neighbours, name)
			r.mu.NotifyLocked()
		}
	}
	for _, m := range members {
		if m.Name == r.cfg.Node.Name || r.neighbours[m.Name] != nil {
			continue
		}
		conns, err := dial(r.id, m.Address, pki.Catalog, neighbourConnections)
		r.failures.Note("dial node "+m.Name, "mend its node.advertise", err)
		if err != nil {
			continue
		}
		ctx, stop := context.WithCancel(ctx)
		n := &neighbour{remote: conns, address: m.Address, stop: stop, holdings: holdings{name: m.Name}}
		r.neighbours[m.Name] = n
		watchers.Go(func() { r.watchNeighbour(ctx, n) })
	}
}

func (r *Replica) watchNeighbour(ctx context.Context, n *neighbour) {
	defer n.close()
	client := pb.NewReplicaClient(n.calls())
	// No node's holdings are these, so that the first answer comes at once.
	unknown := &pb.NodeHoldings{Receiving: &pb.Snapshot{}}
	for last := unknown; ctx.Err() == nil; {
		call, cancel := context.WithTimeout(ctx, neighbourTimeout)
		now, err := client.Holdings(call, last)
		cancel()
		r.mu.Update(func() {
			// A node whose disk hangs counts as down, so that no transfer waits for it.
			n.asked, n.problems = true, now.GetProblems()
			if n.up = err == nil && ctx.Err() == nil && !now.Hung; n.up {
				n.hear(now)
				n.heard = true
			}
		})
		last = now
		if err != nil {
			last = unknown
			monitor.Sleep(ctx, retryDelay)
		} else {
			n.connect()
		}
	}
}

// liveLocked returns the holdings of the voters that are up, in name order.
// It reports false until every member has been asked, since till then a snapshot
// might cross the WAN, or be skipped, though a neighbour has it.
func (r *Replica) liveLocked() (live []holdings, known bool) {
	if r.state == nil {
		return nil, false
	}
	for _, m := range r.state.Catalogs {
		switch n := r.neighbours[m.Name]; {
		case m.Name == r.cfg.Node.Name:
		case n == nil || !n.asked:
			return nil, false
		case n.up:
			live = append(live, n.holdings)
		}
	}
	slices.SortFunc(live, func(a, b holdings) int { return cmp.Compare(a.name, b.name) })
	return live, true
}

// soundTrees returns the snapshots of each node that is up, this one included.
func (r *Replica) soundTrees() map[string]tree.History {
	r.mu.Lock()
	defer r.mu.Unlock()
	trees := map[string]tree.History{}
	if r.catalog.Damage() == nil {
		trees[r.cfg.Node.Name] = r.history
	}
	for name, n := range r.neighbours {
		if n.up && n.doubtful == nil {
			trees[name] = n.snapshots
		}
	}
	return trees
}
