// Package replica is replication on a catalog node. Every node keeps its catalog
// up with the head and the pins, from its neighbours. The leading node also takes
// the source's offers, publishes them once a majority has them, and tells the
// source what to hold.
package replica

import (
	"context"
	"net"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/grpc"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/base/timedfs"
	"farsnap/internal/base/trouble"
	"farsnap/internal/catalog"
	"farsnap/internal/catalog/forecast"
	"farsnap/internal/catalog/transfer"
	"farsnap/internal/meta/control"
	"farsnap/internal/meta/evacuate"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/sources"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/store"
)

const (
	// Transfers use several connections, since TCP's window limits each.
	sourceConnections    = 16
	neighbourConnections = 4
	retryDelay           = 200 * time.Millisecond

	incomingDir = "incoming"
)

// Replica is one catalog node's part in replication.
type Replica struct {
	pb.UnimplementedReplicaServer
	cfg       *config.Config
	id        *wire.Identity
	catalog   *catalog.Catalog
	control   *control.Node // nil on a mirror, as stores and source are
	mirrored  *site.Site    // on a mirror only
	site      *site.Site    // on a voter only
	files     *timedfs.FS   // the catalog's
	stores    evacuate.Stores
	auditing  sync.Mutex
	receiver  *transfer.Receiver
	source    *remote
	finder    *sources.Finder
	treePath  treePath
	omissions omissions
	echoes    echoes
	fresh     freshCalls
	growth    forecast.Watch
	// Neighbours repeat each other's failures, but each finds the link's for itself.
	// Those of evacuation are told to the source, and reach everyone in its report.
	failures, linkFailure, readerFailure, stuck trouble.Log
	others                                      []func() []*pb.Problem
	plans                                       func() []*pb.PlanReport  // nil on a mirror
	inputs                                      func() []*pb.InputReport // likewise

	mu         monitor.Monitor
	history    tree.History   // the catalog's snapshots
	state      *control.State // the last read; nil before the first
	neighbours map[string]*neighbour
	machines   sources.Machines
	leading    bool
	lastSync   *syncResult   // nil unless leading
	publishing tree.Snapshot // the offer that the leader is making the head, if any
	syncWanted time.Time     // when an evacuation last needed the source's word afresh
	moving     []*pb.Pin     // of the evacuations under way, though some may have ended
	followed   tree.History  // see NextHead
	transfers  transfers
	report     sourceReport

	inherited      tree.History   // the catalog's snapshots when the node started
	target         tree.Snapshot  // of the last transfer from a neighbour
	senderFailures map[string]int // see planInput
	diskFailures   int            // transfers in a row that failed at this end
	diskFailed     time.Time      // when the last did
	hung           bool           // see watchDisk
	syncTime       time.Duration  // see watchSyncs
	slowDisk       *pb.Problem    // likewise
	reachesSource  bool
	askedSource    tree.Snapshot        // of the last transfer, if that was from the source
	stalled        []*pb.SegmentRequest // see pb.NodeHoldings
	gotStalled     bool                 // this node has got what the leader doesn't
	starvedBy      string               // see pb.NodeHoldings
	reachesStores  bool
	askedAt        time.Time // when a neighbour last asked for this node's holdings
	bareSince      time.Time // since when there is a head, and this node has no tree
}

// remote is the connections to another daemon: the first for calls, the rest for
// transfers, so that a call never queues behind the tree.
type remote struct {
	conns    []*grpc.ClientConn
	arrivals []*arrivals
}

func dial(id *wire.Identity, address string, role pki.Role, bulk int) (*remote, error) {
	return dialWith(bulk, func(tcp sources.Dialer) (*grpc.ClientConn, error) {
		return id.Dial(address, role, grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return tcp(ctx, address) }))
	})
}

func dialWith(bulk int, connect func(sources.Dialer) (*grpc.ClientConn, error)) (*remote, error) {
	r := &remote{}
	for range 1 + bulk {
		a := &arrivals{}
		conn, err := connect(a.dial)
		if err != nil {
			r.close()
			return nil, err
		}
		r.conns, r.arrivals = append(r.conns, conn), append(r.arrivals, a)
	}
	return r, nil
}

func (r *remote) calls() *grpc.ClientConn  { return r.conns[0] }
func (r *remote) bulk() []*grpc.ClientConn { return r.conns[1:] }

// connect spares the next transfer the round trips of its handshakes.
func (r *remote) connect() {
	for _, conn := range r.conns {
		conn.Connect()
	}
}

func (r *remote) close() {
	for _, conn := range r.conns {
		_ = conn.Close()
	}
}

// New registers a replica's services with server. The catalog is on files. The caller must Run it.
func New(cfg *config.Config, id *wire.Identity, server *wire.Server, c *catalog.Catalog, files *timedfs.FS, node *control.Node, s *site.Site) (*Replica, error) {
	finder := sources.Open(cfg, id)
	source, err := dialWith(sourceConnections, finder.DialTaker)
	if err != nil {
		return nil, err
	}
	r := newReplica(cfg, id, c)
	r.register(server)
	r.files, r.control, r.site, r.stores, r.source = files, node, s, store.Remote{Site: s}, source
	r.finder, r.machines = finder, finder.Machines()
	node.KnowTrees(r.soundTrees)
	node.KnowSlow(r.echoes.slow)
	node.KnowSlowDisks(r.slowDisks)
	if err := r.omissions.open(cfg.Node.Dir); err != nil {
		return r, err
	} else if known := r.omissions.all(); len(known) > 0 { // The first call to the source may take long to fail.
		node.NoteSource(&pb.SourceNews{Audits: true, Omissions: known, LastFound: pb.LastFound(known)})
	}
	return r, r.treePath.open(cfg.Node.Dir)
}

func newReplica(cfg *config.Config, id *wire.Identity, c *catalog.Catalog) *Replica {
	return &Replica{
		cfg: cfg, id: id, catalog: c,
		receiver: transfer.NewReceiver(c, filepath.Join(cfg.Node.Dir, incomingDir)),
		history:  c.Snapshots(), neighbours: map[string]*neighbour{},
		inherited: c.Snapshots(), target: loadTarget(cfg.Node.Dir), senderFailures: map[string]int{},
	}
}

func (r *Replica) register(server *wire.Server) {
	sender := transfer.NewSender(r.catalog, nil)
	sender.Relay(r.receiver)
	sender.Register(server, pki.Catalog, pki.Store, pki.Source)
	anyone := []pki.Role{pki.Catalog, pki.Store, pki.Worker}
	server.Register(&pb.Replica_ServiceDesc, r, wire.Access{"Holdings": {pki.Catalog, pki.Store}, "Status": anyone, "Wait": anyone, "Fresh": anyone, "AuditPins": anyone})
}

// Run replicates until ctx ends.
func (r *Replica) Run(ctx context.Context) {
	go r.growth.Run(ctx, r.catalog, r.cfg.Node.Dir)
	if r.mirrored != nil {
		together(ctx, r.watchSite, r.watchMembers, r.follow, r.reclaim, r.watchDisk)
		return
	}
	defer r.source.close()
	together(ctx, r.watchState, r.watchMembers, r.watchSource, r.watchMachines, r.treePath.keep, r.omissions.keep, r.follow, r.reclaim, r.watchNodes, r.watchDisk, r.watchSyncs, r.giveWay, r.tryStalled, r.freshen,
		func(ctx context.Context) { r.control.Lead(ctx, r.lead) }, func(ctx context.Context) { r.control.Lead(ctx, r.tellWays) })
}

func together(ctx context.Context, tasks ...func(context.Context)) {
	var running sync.WaitGroup
	for _, task := range tasks {
		running.Go(func() { task(ctx) })
	}
	running.Wait()
}

// watchState keeps r.state fresh. An old state is safe to act on, since new pins
// and moved holds go only to snapshots that it doesn't let go of.
func (r *Replica) watchState(ctx context.Context) {
	const leastGap = 10 * time.Millisecond // lets a burst of pins share one read
	for monitor.Sleep(ctx, leastGap) {
		changed := r.control.Changed()
		state, err := r.control.State(ctx)
		if err != nil {
			monitor.Sleep(ctx, retryDelay)
			continue
		}
		r.mu.Update(func() { r.state = &state })
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// until returns a context that ends once the condition holds. It is tested
// under the lock.
func (r *Replica) until(ctx context.Context, condition func() bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		r.mu.Await(ctx, condition)
	}()
	return ctx, cancel
}
