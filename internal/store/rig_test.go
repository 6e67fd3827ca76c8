package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/lab/wan"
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
	"farsnap/internal/store/witness"
)

const (
	// hang is no speed limit: it only ends a test that is stuck.
	hang = 45 * time.Second

	background = pb.Class_CLASS_BACKGROUND
	waited     = pb.Class_CLASS_WAITED
)

var testTiming = timing{
	tick: 25 * time.Millisecond, evacuatedLost: 200 * time.Millisecond, copiesLost: 200 * time.Millisecond,
	release: 25 * time.Millisecond, reclaim: 250 * time.Millisecond, scrub: time.Hour, linkLost: time.Hour, copyLate: usualTiming.copyLate,
	searchRest: 3 * time.Millisecond, reuseLate: usualTiming.reuseLate, restAfter: usualTiming.restAfter, linger: usualLinger,
}

var noise = sync.OnceValue(func() []byte {
	data := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
})

// edits has, for a block.ID, a number that makes its contents differ from its file's other versions'.
var edits sync.Map

func contents(id block.ID) []byte {
	if c, ok := copied.Load(id.Stub.Ino); ok {
		id.Stub.Ino = c.(copyOf).original
	}
	value, _ := edits.Load(id)
	edit, _ := value.(int64)
	return noise()[(int64(id.Stub.Ino)*7919+id.Index*104729+edit)%(3<<20):][:id.Len()]
}

var lastIno atomic.Uint64

// files returns the blocks of n files that no other call returns. They are no neighbours, so each has its own stores.
func files(n int, size int64) (ids []block.ID) {
	for range n {
		stub := tree.Stub{Ino: tree.Ino(lastIno.Add(1) << 8), Version: tree.Version{Number: 1, Tag: 7}, Size: size}
		for i := range block.Count(size) {
			ids = append(ids, block.ID{Stub: stub, Index: i})
		}
	}
	return ids
}

// origin is the source's file system.
type origin struct {
	reads atomic.Int64
	fates sync.Map // tree.Ino -> an error, a slowly, or a channel that opening waits on
}

// slowly is an error that opening takes long to find.
type slowly struct{ err error }

type originFile struct {
	*origin
	stub tree.Stub
}

func (o *origin) open(ctx context.Context, stub tree.Stub) (driver.Reader, error) {
	switch fate, _ := o.fates.Load(stub.Ino); fate := fate.(type) {
	case error:
		return nil, fate
	case slowly:
		monitor.Sleep(ctx, 3*pb.Heartbeat)
		return nil, cmp.Or(ctx.Err(), fate.err)
	case chan struct{}:
		select {
		case <-fate:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return originFile{o, stub}, nil
}

func (f originFile) ReadAt(p []byte, offset int64) (int, error) {
	fate, _ := f.fates.Load(f.stub.Ino)
	if err, ok := fate.(error); ok {
		return 0, err
	}
	// The source reads one byte for a file's map, which a store asks for whenever its pings are late. That is no block's read.
	if forMap := len(p) == 1 && offset+1 < f.stub.Size; !forMap {
		f.reads.Add(1)
	}
	return copy(p, contents(block.ID{Stub: f.stub, Index: offset / block.Size})), nil
}

// Data has a file of over a terabyte be a hole, but for its first block.
func (f originFile) Data(offset int64) tree.Range {
	if f.stub.Size > 1<<40 {
		return tree.Range{Start: offset, End: block.Size}
	}
	return tree.Range{Start: offset, End: f.stub.Size}
}

func (originFile) Close() error { return nil }

func (o *origin) doom(ids []block.ID, fate any) {
	for _, id := range ids {
		o.fates.Store(id.Stub.Ino, fate)
	}
}

// stall holds up the blocks' files until the function that it returns is called.
func (o *origin) stall(ids []block.ID) (resume func()) {
	gate := make(chan struct{})
	o.doom(ids, gate)
	return func() { close(gate) }
}

// rig is a source behind an emulated link, a catalog node's control service, and stores.
type rig struct {
	testing.TB
	comparer comparer
	oneCopy  bool

	origin
	ctx         context.Context
	ca          *wiretest.Site
	wan         *wan.Link
	control     *control.Node
	stopControl func()
	catalog     deadList
	settings    config.Destination
	capacity    config.Size
	cache       config.Size
	timing      timing
	nodes       []*node
	worker      *site.Site
}

type node struct {
	*Store // as last started
	r      *rig
	cfg    *config.Config
	fs     vfs.FS
	rpc    pb.StoreClient // a worker's
	stop   func()
}

// rigs bounds those that exist at once, since each store's link takes hundreds of descriptors.
var rigs = make(chan struct{}, 10)

func newRig(t testing.TB, stores, copies int, adjust ...func(*rig)) *rig {
	rigs <- struct{}{}
	t.Cleanup(func() { <-rigs })
	ctx, cancel := context.WithTimeout(context.Background(), 10*hang)
	t.Cleanup(cancel)
	r := &rig{TB: t, ctx: ctx, ca: wiretest.NewSite(t), capacity: 2 << 30, cache: 64 << 20, timing: testTiming}
	for _, fn := range adjust {
		fn(r)
	}

	source, server := link.NewServer(r.open, 0, 0), r.ca.Identity(pki.Source).NewServer()
	source.Register(server)
	server.Register(&pb.Comparer_ServiceDesc, &r.comparer, wire.Access{"Compare": {pki.Store}})
	address, _ := r.ca.Serve(server)
	t.Cleanup(r.background(source.Run))
	var err error
	r.wan, err = wan.Listen("127.0.0.1:0", address, wan.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { _ = r.wan.Close() })

	cfg := r.config("catalog", pki.Catalog)
	cfg.Node.Catalog = &config.Catalog{PeerListen: r.freeAddress()}
	r.settings = config.Destination{Catalogs: []string{cfg.Node.Listen}, Source: r.wan.Addr(), Copies: copies, AcceptOneCopy: stores == 1 || r.oneCopy}
	cfg.SetDefaults()
	r.control, err = control.Start(ctx, cfg, r.identity(cfg))
	require.NoError(t, err)
	stop := r.serve(cfg, func(server *wire.Server) {
		r.control.Register(server)
		server.Register(&pb.Catalog_ServiceDesc, &r.catalog, wire.Access{"Dead": {pki.Store}, "Lookup": {pki.Store}, "Stat": {pki.Store}})
	})
	r.stopControl = sync.OnceFunc(func() { stop(); r.control.Close() })
	t.Cleanup(r.stopControl)
	r.eventually("a head", func() bool {
		return r.control.Publish(ctx, tree.Snapshot{}, tree.Snapshot{Number: 1, UUID: uuid.UUID{1}}) == nil
	})

	r.worker, err = site.Connect(r.ca.Identity(pki.Catalog), r.settings.Catalogs)
	require.NoError(t, err)
	t.Cleanup(r.worker.Close)
	for range stores {
		r.plan().start()
	}
	r.settle()
	return r
}

// freeAddress has a loopback host of its own, so that nothing takes the port
// while its node is stopped.
func (r *rig) freeAddress() string {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:0", 1+rand.N(250), rand.N(256), 1+rand.N(250)))
	require.NoError(r, err)
	defer listener.Close()
	return listener.Addr().String()
}

func (r *rig) config(name string, role pki.Role) *config.Config {
	return &config.Config{
		TLS: r.ca.Files(name, role), Destination: &r.settings,
		Node: &config.Node{Name: name, Listen: r.freeAddress(), Dir: r.TempDir()},
	}
}

func (r *rig) identity(cfg *config.Config) *wire.Identity {
	id, err := wire.LoadIdentity(cfg.TLS)
	require.NoError(r, err)
	return id
}

func (r *rig) background(fn func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { fn(ctx) })
	return func() { cancel(); running.Wait() }
}

func (r *rig) serve(cfg *config.Config, register func(*wire.Server)) (stop func()) {
	listener, err := wire.Listen("listen", cfg.Node.Listen)
	require.NoError(r, err)
	server := r.identity(cfg).NewServer()
	register(server)
	return r.background(func(ctx context.Context) { assert.NoError(r, server.Serve(ctx, listener)) })
}

// plan configures one more store.
func (r *rig) plan() *node {
	n := &node{r: r, cfg: r.config(fmt.Sprint("store-", len(r.nodes)), pki.Store), fs: vfs.Default}
	n.cfg.Node.Store = &config.Store{Capacity: r.capacity, CacheSize: r.cache}
	n.cfg.Node.Advertise = n.cfg.Node.Listen
	n.rpc = pb.NewStoreClient(r.ca.Dial(n.cfg.Node.Listen, pki.Worker, pki.Store))
	r.nodes = append(r.nodes, n)
	r.Cleanup(n.kill)
	return n
}

func (n *node) start() {
	s, err := open(n.cfg, n.r.identity(n.cfg), n.fs, n.r.timing)
	require.NoError(n.r, err)
	copyOfPins, err := witness.Open(n.cfg.Node.Dir, n.cfg.Node.Name)
	require.NoError(n.r, err)
	stopServing := n.r.serve(n.cfg, func(server *wire.Server) { s.Register(server); copyOfPins.Register(server) })
	stopRunning := n.r.background(func(ctx context.Context) { assert.NoError(n.r, s.Run(ctx)) })
	n.Store, n.stop = s, func() {
		stopServing()
		stopRunning()
		assert.NoError(n.r, s.Close())
	}
	n.r.eventually("the store to serve", func() bool {
		_, err := n.rpc.Status(n.r.ctx, &pb.Empty{})
		return err == nil
	})
}

func (n *node) kill() {
	if n.stop != nil {
		n.stop()
		n.stop = nil
	}
}

func (n *node) wipe() {
	n.kill()
	require.NoError(n.r, os.RemoveAll(n.cfg.Node.Dir))
}

// spoil flips a bit in every 1,000 bytes of the store's files that match.
func (n *node) spoil(pattern string) {
	paths, _ := filepath.Glob(filepath.Join(n.cfg.Node.Dir, "store", pattern))
	require.NotEmpty(n.r, paths)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(n.r, err)
		for i := 20; i < len(data); i += 1000 {
			data[i] ^= 4
		}
		require.NoError(n.r, os.WriteFile(path, data, 0o600))
	}
}

func (r *rig) live() []*node {
	return slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return n.stop == nil })
}

// eventually rests after each look, since one that walks the indexes would otherwise take the CPU from the stores.
func (r *rig) eventually(what string, condition func() bool) {
	r.Helper()
	require.Eventually(r, func() bool {
		began := time.Now()
		met := condition()
		if !met {
			time.Sleep(min(10*time.Since(began), time.Second))
		}
		return met
	}, hang, 5*time.Millisecond, "waiting for %s", what)
}

// settle waits until everyone knows the live stores, and their repairs are done.
func (r *rig) settle() {
	r.Helper()
	require.EventuallyWithT(r, func(t *assert.CollectT) {
		want := r.control.Site().GetRevision()
		seen, err := r.worker.Current(r.ctx)
		require.NoError(t, err)
		require.Equal(t, want, seen.Revision, "the worker's revision")
		for _, n := range r.live() {
			require.NoError(t, n.unsettled(want), n.name)
		}
	}, hang, 5*time.Millisecond, "waiting for the stores to settle")
}

func (n *node) unsettled(revision int64) error {
	roster := n.roster.Load()
	if roster.site.GetRevision() != revision || !n.listed() || !n.knowsAll.Load() {
		return fmt.Errorf("it has yet to know the site: %v", roster.site)
	}
	if n.uncopied.Load() > 0 || n.Report().Repairing {
		return fmt.Errorf("it owes %d fresh copies, a pass (%t), kept ones (%t): %v", n.uncopied.Load(), n.repair.owesPass(roster), n.evacuation.owesRepair(roster), n.Report())
	}
	for _, o := range n.r.nodes {
		for _, p := range roster.others() {
			if p.name == o.name && (p.lost(0) != (o.stop == nil) || o.stop != nil && p.run.Load() != o.run()) {
				return fmt.Errorf("its word of %s is out of date", p.name)
			}
		}
	}
	return nil
}

// copiesOf returns the fewest live stores that any of the blocks is on.
func (r *rig) copiesOf(ids []block.ID) int {
	fewest, live := len(r.nodes), r.live()
	for _, id := range ids {
		copies := 0
		for _, n := range live {
			if _, ok := n.disk.Has(id); ok {
				copies++
			}
		}
		fewest = min(fewest, copies)
	}
	return fewest
}

func (r *rig) awaitTwoCopies(ids []block.ID) {
	r.Helper()
	r.eventually("two copies", func() bool { return r.copiesOf(ids) >= 2 })
}

func (r *rig) total(field func(*pb.StoreReport) int64) (sum int64) {
	for _, n := range r.live() {
		sum += field(n.Report())
	}
	return sum
}

var errWrong = errors.New("wrong bytes")

func checkFrame(frame block.Frame) error {
	data, err := frame.Contents(make([]byte, 0, frame.ID().Len()))
	if err == nil && !bytes.Equal(data, contents(frame.ID())) {
		return errWrong
	}
	return err
}

// tryRead reads as a worker does, and checks every byte.
func (r *rig) tryRead(ctx context.Context, ask site.Ask, ids []block.ID) (site.Outcome, error) {
	return r.worker.Read(ctx, ask, ids, func(frame block.Frame) { assert.NoError(r, checkFrame(frame)) })
}

// read needs every block.
func (r *rig) read(job string, ids []block.ID) site.Outcome {
	r.Helper()
	ctx, cancel := context.WithTimeout(r.ctx, 2*hang)
	defer cancel()
	outcome, err := r.tryRead(ctx, site.Ask{Class: waited, Job: job}, ids)
	assert.NoError(r, err)
	assert.Zero(r, len(outcome.Gone)+len(outcome.Failed)+len(outcome.Missing))
	return outcome
}

// readFrom asks one store, owner or not, and returns how many frames it sent.
func (n *node) readFrom(ctx context.Context, class pb.Class, job string, ids []block.ID) (got int, err error) {
	stream, err := n.rpc.Read(ctx, &pb.BlockRequest{Ids: block.PackIDs(ids), Class: class, Job: job})
	if err != nil {
		return 0, err
	}
	return drain(stream)
}

func drain(stream pb.Store_ReadClient) (got int, err error) {
	err = receive(stream, func(reply *pb.BlockReply) error {
		frames, err := parseFrames(reply.Frames)
		for _, frame := range frames {
			got++
			err = errors.Join(err, checkFrame(frame))
		}
		return err
	})
	return got, err
}

// deadList stands in for a catalog node's word on which files are dead.
type deadList struct {
	pb.UnimplementedCatalogServer
	dead sync.Map // tree.Stub -> the stub that has its inode number now, or true

	entries sync.Map // tree.Ino -> tree.Entry, of the pinned files

	lists atomic.Uint64 // unless zero, its list of deaths, which has one inode at most
	died  atomic.Uint64
	asked atomic.Int64
}

func (l *deadList) Dead(_ context.Context, request *pb.DeadRequest) (*pb.DeadReply, error) {
	ids, err := block.UnpackIDs(request.Stubs)
	reply := &pb.DeadReply{}
	l.asked.Add(int64(len(ids)))
	if list, died := l.lists.Load(), l.died.Load(); list != 0 {
		reply.Next, reply.Reaches = &pb.DeathMark{List: list, At: died}, request.Since.GetList() == list
		if reply.Reaches && request.Since.At != died {
			reply.InodeSteps = []uint64{died}
		}
	}
	for _, id := range ids {
		fate, dead := l.dead.Load(id.Stub)
		if dead {
			reply.Stubs = id.Append(reply.Stubs)
		}
		if successor, ok := fate.(tree.Stub); ok {
			reply.Successors = block.ID{Stub: successor}.Append(reply.Successors)
		}
	}
	return reply, err
}

// acceptingOneCopy is for a rig that comes to have a single store. One that starts with a single store accepts that anyway.
func acceptingOneCopy(r *rig) { r.oneCopy = true }
