package node_test

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"farsnap/internal/base/config"
	"farsnap/internal/lab/wan"
	"farsnap/internal/meta/replica"
	"farsnap/internal/model/tree"
	"farsnap/internal/node"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire/wiretest"
	"farsnap/internal/source"
	"farsnap/internal/source/console"
	"farsnap/internal/source/driver"
)

// hang is no speed limit: it only ends a test that hangs.
const hang = 90 * time.Second

const destinationName = "kestrel"

// clusters bounds how many run at once, since each has some 850 descriptors open.
var clusters = make(chan struct{}, 8)

// cluster is both sites in one process, with real disks, sockets and TLS.
type cluster struct {
	t     testing.TB
	ctx   context.Context
	ca    *wiretest.Site
	host  string
	ports int

	fs       *fileSystem
	source   *daemon
	operator *console.Client
	link     *wan.Link

	catalogs, stores []*daemon
	worker           *config.Config
	site             *site.Site
}

type options struct {
	catalogs    int
	stores      int
	files       int64
	changes     int64
	history     []int64       // the changes of each snapshot, if they differ
	limit       time.Duration // of the whole test, if it is a long one
	rtt         time.Duration
	rate        int64
	pinLifetime time.Duration
	capacity    config.Size
}

// daemon is a process that a test can stop and start.
type daemon struct {
	t    testing.TB
	cfg  *config.Config
	dir  string
	run  func(context.Context) error
	stop func()
}

// plan configures a cluster, and starts nothing but the link.
func plan(t testing.TB, o options) *cluster {
	clusters <- struct{}{}
	t.Cleanup(func() { <-clusters })
	ctx, cancel := context.WithTimeout(context.Background(), o.limit+6*hang+time.Duration(*interruptions)*5*time.Second)
	t.Cleanup(cancel)
	// With a loopback address of its own, nothing takes a stopped daemon's port.
	c := &cluster{t: t, ctx: ctx, ca: wiretest.NewSite(t), host: fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(256), 1+rand.N(250))}
	if o.history == nil {
		o.history = []int64{max(o.changes, 300)}
	}
	c.fs = newFileSystem(t, config.Synthetic{Files: max(o.files, 2000), Seed: 7, Changes: o.history})

	cfg := &config.Config{
		TLS:    c.ca.Files("source", pki.Source),
		Source: &config.Source{Listen: c.address(), Dir: filepath.Join(t.TempDir(), "source"), Interval: config.Duration(time.Hour)},
	}
	cfg.SetDefaults()
	c.source = c.add(cfg, cfg.Source.Dir, func(ctx context.Context) error {
		return source.Run(ctx, cfg, func(*config.Config, string, bool) (driver.Driver, error) { return c.fs, nil })
	})
	var err error
	c.operator, err = console.Dial(cfg)
	require.NoError(t, err)
	t.Cleanup(func() { _ = c.operator.Close() })
	c.planDestination(destinationName, o)
	return c
}

// another returns a view of the same source with a second destination, which is running.
func (c *cluster) another(name string) *cluster {
	other := &cluster{t: c.t, ctx: c.ctx, ca: c.ca, host: c.host, ports: c.ports + 100, fs: c.fs, source: c.source, operator: c.operator}
	other.planDestination(name, options{})
	other.startDestination()
	return other
}

func (c *cluster) planDestination(name string, o options) {
	t := c.t
	var err error
	c.link, err = wan.Listen(c.address(), c.source.cfg.Source.Listen, wan.Options{RTT: o.rtt, Rate: o.rate})
	require.NoError(t, err)
	t.Cleanup(func() { _ = c.link.Close() })

	destination := &config.Destination{Name: name, Source: c.link.Addr(), PinLifetime: config.Duration(o.pinLifetime), AcceptOneCopy: o.stores == 1}
	for i := range max(o.catalogs, 1) {
		n := c.addNode(destination, fmt.Sprint("catalog-", i), pki.Catalog)
		n.cfg.Node.Catalog = &config.Catalog{PeerListen: c.address(), CacheSize: 16 << 20}
		destination.Catalogs = append(destination.Catalogs, n.cfg.Node.Listen)
		c.catalogs = append(c.catalogs, n)
	}
	for i := range cmp.Or(o.stores, 2) {
		n := c.addNode(destination, fmt.Sprint("store-", i), pki.Store)
		n.cfg.Node.Store = &config.Store{Capacity: cmp.Or(o.capacity, 1<<30), CacheSize: 16 << 20}
		c.stores = append(c.stores, n)
	}
	for _, d := range c.destination() {
		d.cfg.SetDefaults()
	}
	c.worker = &config.Config{TLS: c.ca.Files("worker", pki.Worker), Destination: destination, Path: filepath.Join(t.TempDir(), "worker.toml")}
	require.NoError(t, c.worker.Save(c.worker.Path))
	c.site, err = site.FromConfig(c.worker)
	require.NoError(t, err)
	t.Cleanup(c.site.Close)
}

// up returns a running cluster whose head is snapshot 1.
func up(t testing.TB, o options) *cluster {
	c := plan(t, o)
	c.startAll()
	return c
}

func (c *cluster) startAll() {
	start(c.source)
	c.startDestination()
}

func (c *cluster) startDestination() {
	start(c.destination()...)
	c.awaitHead(1)
	c.eventually(func(t *assert.CollectT) { assert.Len(t, c.site.Latest().GetStores(), len(c.stores)) })
}

func (c *cluster) destination() []*daemon { return slices.Concat(c.catalogs, c.stores) }

// address reserves a port by counting, below those that the kernel hands out.
func (c *cluster) address() string {
	c.ports++
	return net.JoinHostPort(c.host, fmt.Sprint(21000+c.ports))
}

func (c *cluster) addNode(destination *config.Destination, name string, role pki.Role) *daemon {
	cfg := &config.Config{
		TLS: c.ca.Files(name, role), Destination: destination,
		Node: &config.Node{Name: name, Machine: name, Listen: c.address(), Dir: filepath.Join(c.t.TempDir(), name)},
	}
	return c.add(cfg, cfg.Node.Dir, func(ctx context.Context) error { return node.Run(ctx, cfg) })
}

func (c *cluster) add(cfg *config.Config, dir string, run func(context.Context) error) *daemon {
	d := &daemon{t: c.t, cfg: cfg, dir: dir, run: run, stop: func() {}}
	c.t.Cleanup(func() { d.stop() })
	return d
}

func start(daemons ...*daemon) {
	for _, d := range daemons {
		ctx, cancel := context.WithCancel(context.Background())
		var running sync.WaitGroup
		running.Go(func() {
			if err := d.run(ctx); ctx.Err() == nil {
				assert.Fail(d.t, "a daemon ended by itself", "%v", err)
			}
		})
		d.stop = func() { cancel(); running.Wait() }
	}
}

func stop(daemons ...*daemon) {
	var stopping sync.WaitGroup
	for _, d := range daemons {
		stopping.Go(d.stop)
	}
	stopping.Wait()
}

// wipe empties a stopped daemon's directory, or that part of it.
func (d *daemon) wipe(part ...string) {
	require.NoError(d.t, os.RemoveAll(filepath.Join(d.dir, filepath.Join(part...))))
}

// backUp copies a stopped daemon's directory, and returns what puts it back.
func (d *daemon) backUp() (restore func()) {
	saved := d.t.TempDir()
	require.NoError(d.t, os.CopyFS(saved, os.DirFS(d.dir)))
	return func() {
		d.wipe()
		require.NoError(d.t, os.CopyFS(d.dir, os.DirFS(saved)))
	}
}

func (c *cluster) eventually(check func(*assert.CollectT)) {
	c.t.Helper()
	require.EventuallyWithT(c.t, check, hang, 20*time.Millisecond)
}

// report waits for the source to answer.
func (c *cluster) report() (report *pb.SourceReport) {
	c.t.Helper()
	c.eventually(func(t *assert.CollectT) {
		var err error
		report, err = c.operator.Report(c.ctx)
		assert.NoError(t, err)
	})
	return report
}

// snapshot takes a snapshot, and waits until it is applied.
func (c *cluster) snapshot() tree.Snapshot { c.t.Helper(); return c.take(true) }

func (c *cluster) take(wait bool) tree.Snapshot {
	c.t.Helper()
	c.report()
	s, err := c.operator.Snapshot(c.ctx, wait)
	require.NoError(c.t, err)
	return s
}

func (c *cluster) awaitHead(number uint64) tree.Snapshot {
	c.t.Helper()
	head, err := replica.WaitFor(c.ctx, c.site, number, hang)
	require.NoError(c.t, err)
	return head
}

// awaitHeld waits until the file system has just those snapshots.
func (c *cluster) awaitHeld(want ...uuid.UUID) {
	c.t.Helper()
	c.eventually(func(t *assert.CollectT) { assert.ElementsMatch(t, want, c.fs.held()) })
}

// status asks one catalog node, and waits for it to answer.
func (c *cluster) status(n *daemon) (report *pb.ReplicaReport) {
	c.t.Helper()
	conn, err := c.ca.Identity(pki.Worker).Dial(n.cfg.Node.Listen, pki.Catalog)
	require.NoError(c.t, err)
	defer conn.Close()
	report, err = pb.NewReplicaClient(conn).Status(c.ctx, &pb.Empty{}, grpc.WaitForReady(true))
	require.NoError(c.t, err)
	return report
}

// awaitProblem waits until a worker's status has a problem with those words.
func (c *cluster) awaitProblem(words string) (found *pb.Problem) {
	c.t.Helper()
	c.eventually(func(t *assert.CollectT) {
		problems := c.status(c.catalogs[0]).Problems
		i := slices.IndexFunc(problems, func(p *pb.Problem) bool { return strings.Contains(p.What, words) })
		if assert.GreaterOrEqual(t, i, 0, "no problem says %q: %v", words, problems) {
			found = problems[i]
		}
	})
	return found
}

// awaitTrees waits until a catalog node itself answers for all those snapshots.
func (c *cluster) awaitTrees(n *daemon, snapshots ...tree.Snapshot) {
	c.t.Helper()
	client := pb.NewCatalogClient(c.ca.Dial(n.cfg.Node.Listen, pki.Worker, pki.Catalog))
	c.eventually(func(t *assert.CollectT) {
		for _, s := range snapshots {
			_, err := client.Lookup(c.ctx, &pb.LookupRequest{Snapshot: pb.FromVersion(s.Version())})
			assert.NoError(t, err, "snapshot %d on %s", s.Number, n.cfg.Node.Name)
		}
	})
}

// follower returns a catalog node that doesn't lead.
func (c *cluster) follower() *daemon {
	return c.catalogs[slices.IndexFunc(c.catalogs, func(n *daemon) bool { return !c.status(n).Leading })]
}
