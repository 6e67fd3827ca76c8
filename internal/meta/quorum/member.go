// Package quorum keeps a small key-value state agreed among the catalog nodes,
// on embedded etcd, and stays right when nodes return with old or empty disks.
//
// Raft trusts a member to remember what it confirmed, and a node can't tell
// that its disk is old. So no etcd member is ever restarted. A node that starts
// has two ways to a vote:
//
//   - If the others have a leader, it joins them as a new learner.
//   - If every node answers that it is stopped, one founds a new cluster on the
//     state of the newest log, and the rest join it. The node with that log tries
//     first. Each that fails, or that the others fail to join, passes the turn on.
//
// First set-up is a founding in which every log is empty. The time from one
// founding to the next is an epoch.
package quorum

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"google.golang.org/grpc"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

var (
	phaseGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "farsnap_quorum_phase", Help: "This catalog node's etcd: 0 waiting for the others, 1 starting, 2 joining, 3 serving.",
	})
	membersStarted = promauto.NewCounter(prometheus.CounterOpts{
		Name: "farsnap_quorum_members_started_total", Help: "etcd members that this process has started; normally one.",
	})
)

// Member is one catalog node's part in the quorum, across the etcd members
// that it runs one after another.
type Member struct {
	seat    *pb.Seat
	listed  []string // destination.catalogs
	peerURL url.URL
	id      *wire.Identity
	disk    *disk
	peers   *http.Server
	cancel  context.CancelFunc
	done    sync.WaitGroup
	slow    atomic.Pointer[func() []string] // see KnowSlow

	mu      sync.Mutex
	phase   pb.Standing_Phase
	saved   *saved   // what the disk held when etcd last stopped
	etcd    *etcd    // nil while stopped
	givenUp []string // see pb.Standing
	// unfinished is the rest of the retirement of each node that is given up. See Retire.
	unfinished map[string]func(*Tx, bool) error
	failure    error // of the last attempt to found or join
	changed    chan struct{}

	failedFoundings uint32 // see pb.Standing, as for the next two
	failedEpoch     int64
	resigned        bool
	lastFounding    time.Time

	conns map[route]*grpc.ClientConn // for each node ever listed
}

type route struct {
	address string
	role    pki.Role
}

// Start returns at once, and founds or joins a cluster in the background until
// ctx ends. It keeps its files in dir.
func Start(ctx context.Context, dir string, cfg *config.Config, id *wire.Identity) (*Member, error) {
	peerURLs, err := types.NewURLs([]string{"https://" + cfg.Node.Catalog.PeerAdvertise})
	if err != nil {
		return nil, fmt.Errorf("node.catalog.peer_advertise: %w; give host:port", err)
	}
	listener, err := wire.Listen("node.catalog.peer_listen", cfg.Node.Catalog.PeerListen)
	if err != nil {
		return nil, err
	}
	m := &Member{
		seat: &pb.Seat{Name: cfg.Node.Name, Address: cfg.Node.Advertise}, listed: cfg.Destination.Catalogs,
		peerURL: peerURLs[0], id: id, phase: pb.Standing_PHASE_STARTING, saved: &saved{},
		changed: make(chan struct{}), unfinished: map[string]func(*Tx, bool) error{}, conns: map[route]*grpc.ClientConn{},
	}
	if m.disk, err = openDisk(dir); err != nil {
		_ = listener.Close()
		return nil, err
	}
	ignoreProxy()
	ctx, m.cancel = context.WithCancel(ctx)
	m.servePeers(listener)
	m.done.Go(func() { m.run(ctx) })
	return m, nil
}

// Register serves the calls that catalog nodes make of each other.
func (m *Member) Register(server *wire.Server) {
	catalogs := []pki.Role{pki.Catalog}
	server.Register(&pb.Quorum_ServiceDesc, service{m: m}, wire.Access{
		"Survey": catalogs, "Admit": catalogs, "Promote": catalogs, "Confirm": catalogs, "Saved": catalogs, "Reach": catalogs,
	})
}

// Close stops etcd and waits for it.
func (m *Member) Close() {
	m.cancel()
	m.done.Wait()
	_ = m.peers.Close()
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, conn := range m.conns {
		_ = conn.Close()
	}
}

// Changed returns a channel that is closed when a key that isn't Quiet changes,
// when the leader does, and when this node starts or stops serving.
func (m *Member) Changed() <-chan struct{} {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.changed
}

// Leading reports whether this node serves, and believes that it leads.
func (m *Member) Leading() bool {
	e, phase := m.current()
	return phase == pb.Standing_PHASE_SERVING && e.leading()
}

func (m *Member) current() (*etcd, pb.Standing_Phase) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.etcd, m.phase
}

func (m *Member) enter(phase pb.Standing_Phase, e *etcd) {
	m.mu.Lock()
	m.phase, m.etcd = phase, e
	phaseGauge.Set(float64(phase))
	m.mu.Unlock()
	m.notify()
}

func (m *Member) notify() {
	m.mu.Lock()
	defer m.mu.Unlock()
	close(m.changed)
	m.changed = make(chan struct{})
}
