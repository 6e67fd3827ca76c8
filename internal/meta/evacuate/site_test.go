package evacuate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/meta/control"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/rpc/wire/wiretest"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/link"
	"farsnap/internal/store"
	"farsnap/internal/store/witness"
)

// hang is no speed limit: it only ends a test that is stuck.
const hang = 2 * time.Minute

// destination is a catalog node's control state and two stores, as they run at a site.
type destination struct {
	*testing.T
	ca       *wiretest.Site
	settings config.Destination
	site     *site.Site

	control     *control.Node
	catalogNode *daemon
	stores      []*daemon
	lag         atomic.Int64 // of each witness's writes
}

type laggingWitness struct {
	*witness.Service
	lag *atomic.Int64
}

func (w laggingWitness) Write(stream pb.Witness_WriteServer) error {
	if !monitor.Sleep(stream.Context(), time.Duration(w.lag.Load())) {
		return stream.Context().Err()
	}
	return w.Service.Write(stream)
}

type daemon struct {
	cfg   *config.Config
	start func()
	stop  func()
}

func (d *daemon) restart() { d.stop(); d.start() }

// newDestination calls publish once the control state is there, since the stores wait for a head.
func newDestination(t *testing.T, open func(context.Context, tree.Stub) (driver.Reader, error), publish func(*control.Node)) *destination {
	d := &destination{T: t, ca: wiretest.NewSite(t)}
	source, server := link.NewServer(open, 0, 0), d.ca.Identity(pki.Source).NewServer()
	source.Register(server)
	d.settings.Source, _ = d.ca.Serve(server)
	t.Cleanup(inBackground(source.Run))

	d.catalogNode = d.plan("catalog", pki.Catalog, d.runControl)
	d.catalogNode.cfg.Node.Catalog = &config.Catalog{PeerListen: d.freeAddress()}
	d.settings.Catalogs, d.settings.Copies = []string{d.catalogNode.cfg.Node.Listen}, 2
	d.catalogNode.cfg.SetDefaults()
	d.catalogNode.start()
	publish(d.control)

	var err error
	d.site, err = site.Connect(d.ca.Identity(pki.Catalog), d.settings.Catalogs)
	require.NoError(t, err)
	t.Cleanup(d.site.Close)
	for i := range 2 {
		s := d.plan(fmt.Sprint("store-", i), pki.Store, d.runStore)
		s.cfg.Node.Store, s.cfg.Node.Advertise = &config.Store{Capacity: 1 << 30, CacheSize: 64 << 20}, s.cfg.Node.Listen
		s.start()
		d.stores = append(d.stores, s)
	}
	d.await("the stores to enrol", func() bool { return len(d.site.Latest().GetStores()) == len(d.stores) })
	return d
}

func (d *destination) plan(name string, role pki.Role, run func(*config.Config, *wire.Identity) func()) *daemon {
	node := &config.Node{Name: name, Listen: d.freeAddress(), Dir: d.TempDir()}
	planned := &daemon{cfg: &config.Config{TLS: d.ca.Files(name, role), Destination: &d.settings, Node: node}, stop: func() {}}
	planned.start = func() {
		id, err := wire.LoadIdentity(planned.cfg.TLS)
		require.NoError(d, err)
		planned.stop = sync.OnceFunc(run(planned.cfg, id))
	}
	d.Cleanup(func() { planned.stop() })
	return planned
}

func (d *destination) runControl(cfg *config.Config, id *wire.Identity) (stop func()) {
	node, err := control.Start(context.Background(), cfg, id)
	require.NoError(d, err)
	d.control = node
	stopServing := d.serve(cfg, id, node.Register)
	return func() { stopServing(); node.Close() }
}

func (d *destination) runStore(cfg *config.Config, id *wire.Identity) (stop func()) {
	s, err := store.Open(cfg, id)
	require.NoError(d, err)
	copyOfPins, err := witness.Open(cfg.Node.Dir, cfg.Node.Name)
	require.NoError(d, err)
	stopServing := d.serve(cfg, id, func(server *wire.Server) {
		s.Register(server)
		server.Register(&pb.Witness_ServiceDesc, laggingWitness{copyOfPins, &d.lag}, witness.Access)
	})
	stopRunning := inBackground(func(ctx context.Context) { assert.NoError(d, s.Run(ctx)) })
	return func() {
		stopServing()
		stopRunning()
		assert.NoError(d, s.Close())
	}
}

func (d *destination) serve(cfg *config.Config, id *wire.Identity, register func(*wire.Server)) (stop func()) {
	listener, err := wire.Listen("listen", cfg.Node.Listen)
	require.NoError(d, err)
	server := id.NewServer()
	register(server)
	return inBackground(func(ctx context.Context) { assert.NoError(d, server.Serve(ctx, listener)) })
}

// freeAddress has a loopback host of its own, so that nothing takes the port while its node is stopped.
func (d *destination) freeAddress() string {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:0", 1+rand.N(250), rand.N(256), 1+rand.N(250)))
	require.NoError(d, err)
	defer listener.Close()
	return listener.Addr().String()
}

func inBackground(fn func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { fn(ctx) })
	return func() { cancel(); running.Wait() }
}

func (d *destination) await(what string, met func() bool) {
	d.Helper()
	for began := time.Now(); !met(); time.Sleep(10 * time.Millisecond) {
		require.Less(d, time.Since(began), hang, "waiting for %s", what)
	}
}

// survivors has each store release what it may, and evict all that it can. It counts the copies that are left.
func (d *destination) survivors(lastIno tree.Ino) map[block.ID]int {
	for _, s := range d.stores {
		client := d.site.Store(s.cfg.Node.Listen)
		d.await("a store to release", func() bool {
			_, err := client.Release(d.Context(), &pb.Empty{})
			return err == nil
		})
	}
	request := &pb.BlockRequest{Ids: block.PackIDs(slices.Collect(maps.Keys(d.copies(lastIno))))}
	d.await("the stores to evict", func() bool {
		_, err := d.site.Store(d.stores[0].cfg.Node.Listen).Evict(d.Context(), request)
		return err == nil
	})
	return d.copies(lastIno)
}

func (d *destination) copies(lastIno tree.Ino) map[block.ID]int {
	copies := map[block.ID]int{}
	for _, s := range d.stores {
		var held []block.ID
		d.await("a store to list its blocks", func() (ok bool) {
			held, ok = d.holdings(s, lastIno)
			return ok
		})
		for _, id := range held {
			copies[id]++
		}
	}
	return copies
}

func (d *destination) holdings(s *daemon, lastIno tree.Ino) (held []block.ID, ok bool) {
	request := &pb.HoldingsRequest{Whole: true, InodeSteps: slices.Repeat([]uint64{1}, int(lastIno))}
	stream, err := d.site.Store(s.cfg.Node.Listen).Holdings(d.Context(), request)
	for err == nil {
		var reply *pb.HoldingsReply
		reply, err = stream.Recv()
		some, damage := block.UnpackIDs(reply.GetIds())
		require.NoError(d, damage)
		held = append(held, some...)
	}
	return held, errors.Is(err, io.EOF)
}
