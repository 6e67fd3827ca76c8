package control

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/config"
	"farsnap/internal/meta/quorum"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/rpc/wire/wiretest"
)

// Nothing here is a speed limit: it only ends a test that hangs.
const hang = 2 * time.Minute

var (
	alice = &pb.Owner{Uid: 1001, User: "alice", Host: "w1"}
	bob   = &pb.Owner{Uid: 1002, User: "bob", Host: "w2"}
	admin = &pb.Owner{User: "root", Host: "w3"}
)

// cluster is catalog nodes with real etcd members, disks and sockets.
type cluster struct {
	t        testing.TB
	ctx      context.Context
	site     *wiretest.Site
	settings config.Destination
	nodes    []*testNode
}

type testNode struct {
	*Node // nil while stopped
	c     *cluster
	cfg   *config.Config
	rpc   pb.ControlClient // a worker's
	stop  func()
}

// planCluster configures n nodes and starts none.
func planCluster(t testing.TB, n int, lifetime time.Duration) *cluster {
	ctx, cancel := context.WithTimeout(context.Background(), 4*hang)
	t.Cleanup(cancel)
	c := &cluster{t: t, ctx: ctx, site: wiretest.NewSite(t), settings: config.Destination{
		Source:      "127.0.0.1:1", // never dialled
		PinLifetime: config.Duration(lifetime),
	}}
	for range n {
		c.settings.Catalogs = append(c.settings.Catalogs, c.plan().cfg.Node.Listen)
	}
	return c
}

// newCluster returns n serving nodes whose head is snapshot 1.
func newCluster(t testing.TB, n int, lifetime time.Duration) *cluster {
	c := planCluster(t, n, lifetime)
	c.start(c.nodes...)
	c.nodes[0].publish(0, 1)
	return c
}

// plan configures one more node. It has a loopback address of its own, so that
// nothing takes its ports while it is stopped.
func (c *cluster) plan() *testNode {
	host := fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(256), 1+rand.N(250))
	// The kernel gives no port this low to anyone who listens on all addresses.
	addresses := [2]string{net.JoinHostPort(host, "22001"), net.JoinHostPort(host, "22002")}
	name := string(rune('a' + len(c.nodes)))
	n := &testNode{c: c, stop: func() {}, cfg: &config.Config{
		TLS: c.site.Files(name, pki.Catalog), Destination: &c.settings,
		Node: &config.Node{Name: name, Listen: addresses[0], Dir: filepath.Join(c.t.TempDir(), name), Catalog: &config.Catalog{PeerListen: addresses[1]}},
	}}
	n.cfg.SetDefaults()
	n.rpc = n.as(pki.Worker)
	c.nodes = append(c.nodes, n)
	c.t.Cleanup(func() { n.stop() })
	return n
}

// start starts nodes, and waits until they serve.
func (c *cluster) start(nodes ...*testNode) {
	for _, n := range nodes {
		n.launch()
	}
	c.awaitServing(nodes...)
}

func (c *cluster) awaitServing(nodes ...*testNode) {
	for _, n := range nodes {
		n.pins()
	}
}

func (c *cluster) stopAll() {
	for _, n := range c.nodes {
		n.stop()
	}
}

func (c *cluster) eventually(check func(*assert.CollectT)) {
	c.t.Helper()
	require.EventuallyWithT(c.t, check, hang, 20*time.Millisecond)
}

// awaitClosed outlasts the copies of closed listeners, which a child that another test is starting has until it execs.
func awaitClosed(addresses ...string) {
	end := time.Now().Add(10 * time.Second)
	for _, address := range addresses {
		for ; time.Now().Before(end); time.Sleep(time.Millisecond) {
			conn, err := net.Dial("tcp", address)
			if err != nil {
				break
			}
			_ = conn.Close()
		}
	}
}

// serve runs a node as the daemon does, until stop is called.
func serve(cfg *config.Config) (n *Node, stop func(), err error) {
	awaitClosed(cfg.Node.Listen, cfg.Node.Catalog.PeerListen)
	id, err := wire.LoadIdentity(cfg.TLS)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	go id.Follow(ctx)
	if n, err = Start(ctx, cfg, id); err != nil {
		cancel()
		return nil, nil, err
	}
	server, done := id.NewServer(), make(chan struct{})
	n.Register(server)
	listener, err := wire.Listen("node.listen", cfg.Node.Listen)
	go func() {
		defer close(done)
		if err == nil {
			_ = server.Serve(ctx, listener)
		}
	}()
	return n, func() { cancel(); <-done; n.Close() }, err
}

func (n *testNode) launch() {
	node, stop, err := serve(n.cfg)
	require.NoError(n.c.t, err)
	n.Node, n.stop = node, func() { stop(); n.Node, n.stop = nil, func() {} }
}

func (n *testNode) conn(role pki.Role) *grpc.ClientConn {
	return n.c.site.Dial(n.cfg.Node.Listen, role, pki.Catalog)
}

func (n *testNode) as(role pki.Role) pb.ControlClient { return pb.NewControlClient(n.conn(role)) }

func (n *testNode) wipe() {
	n.stop()
	require.NoError(n.c.t, os.RemoveAll(n.cfg.Node.Dir))
}

// backUp copies a stopped node's disk. restore stops the node and puts it back.
func (n *testNode) backUp() (restore func()) {
	backup := filepath.Join(n.c.t.TempDir(), "backup")
	require.NoError(n.c.t, os.CopyFS(backup, os.DirFS(n.cfg.Node.Dir)))
	return func() {
		n.wipe()
		require.NoError(n.c.t, os.CopyFS(n.cfg.Node.Dir, os.DirFS(backup)))
	}
}

// retry repeats a call while it is UNAVAILABLE, as every real caller does.
func retry[Request, Reply any](ctx context.Context, call func(context.Context, Request, ...grpc.CallOption) (Reply, error), request Request) (Reply, error) {
	for deadline := time.Now().Add(hang); ; time.Sleep(10 * time.Millisecond) {
		if reply, err := call(ctx, request); status.Code(err) != codes.Unavailable || time.Now().After(deadline) {
			return reply, err
		}
	}
}

// settle is retry for the Go API.
func settle(call func() error) error {
	_, err := retry(context.Background(), func(context.Context, any, ...grpc.CallOption) (any, error) { return nil, call() }, nil)
	return err
}

func (n *testNode) do(fn func(*quorum.Tx)) {
	n.c.t.Helper()
	require.NoError(n.c.t, settle(func() error { return n.member.Do(n.c.ctx, func(tx *quorum.Tx) error { fn(tx); return nil }) }))
}

func snapshot(number uint64) tree.Snapshot {
	if number == 0 {
		return tree.Snapshot{}
	}
	return tree.Snapshot{Number: number, UUID: uuid.UUID{1: byte(number)}, Digest: tree.Digest{Lo: number}, Taken: time.Unix(1, 0)}
}

func (n *testNode) publish(old, next uint64) {
	n.c.t.Helper()
	require.NoError(n.c.t, settle(func() error { return n.Publish(n.c.ctx, snapshot(old), snapshot(next)) }))
}

func (n *testNode) tryPin(request *pb.PinRequest) (*pb.PinReply, error) {
	if request.Id == "" {
		request.Id = uuid.NewString()
	}
	if request.Owner == nil {
		request.Owner = alice
	}
	return retry(n.c.ctx, n.rpc.Pin, request)
}

func (n *testNode) pin(name string) *pb.Pin {
	n.c.t.Helper()
	reply, err := n.tryPin(&pb.PinRequest{Name: name})
	require.NoError(n.c.t, err)
	return reply.Pin
}

func (n *testNode) unpin(request *pb.UnpinRequest) error {
	_, err := retry(n.c.ctx, n.rpc.Unpin, request)
	return err
}

func (n *testNode) renew(pins ...*pb.Pin) (ended []string) {
	n.c.t.Helper()
	reply, err := retry(n.c.ctx, n.rpc.Renew, &pb.RenewRequest{Pins: pins})
	require.NoError(n.c.t, err)
	return reply.Ended
}

// pins leaves out the site's own after a long stop, which any restore is on a slow enough machine. state has them.
func (n *testNode) pins() *pb.PinsReply {
	n.c.t.Helper()
	var reply *pb.PinsReply
	err := settle(func() (err error) { reply, err = pb.ListPins(n.c.ctx, n.rpc.Pins); return err })
	require.NoError(n.c.t, err)
	reply.Pins = slices.DeleteFunc(reply.Pins, func(pin *pb.Pin) bool { return strings.HasPrefix(pin.Id, restartPrefix) })
	return reply
}

func (n *testNode) retire(name string, gone bool) error {
	_, err := retry(n.c.ctx, n.as(pki.Catalog).Retire, &pb.RetireRequest{Name: name, Gone: gone})
	return err
}

// requireUnavailable checks that a node whose server is up refuses to say what the
// head is, for longer than an election takes.
func (n *testNode) requireUnavailable() {
	n.c.t.Helper()
	for range 2 {
		reply, err := n.rpc.Head(n.c.ctx, &pb.HeadRequest{}, grpc.WaitForReady(true))
		require.Equal(n.c.t, codes.Unavailable, status.Code(err), "node %s answered %v", n.cfg.Node.Name, reply)
	}
}

func requireRefusal(t testing.TB, err error, code codes.Code, message string) {
	t.Helper()
	require.Equal(t, code, status.Code(err), "%v", err)
	require.ErrorContains(t, err, message)
}

func ids(pins ...*pb.Pin) (all []string) {
	for _, pin := range pins {
		all = append(all, pin.Id)
	}
	return all
}

func names(members []*pb.Member) (all []string) {
	for _, member := range members {
		all = append(all, member.Name)
	}
	return all
}
