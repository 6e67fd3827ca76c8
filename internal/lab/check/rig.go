package check

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/loopdisk"
	"farsnap/internal/lab/relay"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/source/console"
)

// The lab is small and quick, so that a few minutes hold hundreds of snapshots.
const (
	syntheticFiles, syntheticChanges = 2000, 60

	// workers have clients throughout. Further agents serve only crowds.
	workers       = 2
	interval      = time.Second
	roundTrip     = 10 * time.Millisecond
	linkRate      = 30e6
	storeCapacity = 128 << 20
	diskSize      = 512 << 20
	// pinLifetime outlasts any round.
	pinLifetime = time.Minute
	// maxPins lets a user take their whole share before the first lapses.
	maxPins = 10_000
	// relayOffset is how far above a port its relay's is.
	relayOffset = 100
)

// What a machine may lack.
const (
	mounts    = "mounts"
	loopDisks = "loop disks"
	tracing   = "tracing"
	// These need mounts too.
	cacheDisks   = "workers' loop disks"
	tracedAgents = "tracing of agents"
)

// rig is a lab with the means to break it.
type rig struct {
	options   Options
	rand      *rand.Rand
	leftOut   map[string]string
	dir       string
	faultLog  *os.File
	record    *recorder
	truth     Truth
	surveying atomic.Int32 // snapshots
	pool      string       // of a ZFS source
	liveUse   sync.RWMutex // keeps the rig out of a pool while it moves, and out of snapshots that are unmounted
	undos     []func() error
	live      string // the tree of a source that isn't synthetic

	lab       *lab.Cluster
	network   *relay.Network
	disks     map[string]*loopdisk.Disk
	caches    map[string]*loopdisk.Disk // of workers
	clients   clientProcesses
	crowd     *crowdProcess // the last
	crowds    int
	hasCrowds bool   // among the run's faults
	spoiled   uint64 // members of crowds

	// The checker's own connections, which no partition cuts.
	worker   *config.Config
	site     *site.Site
	consoles map[string]*console.Client
	catalogs map[string]pb.ReplicaClient
	stores   map[string]pb.StoreClient

	takes     atomic.Int32 // the taker, among the source's machines
	handovers int

	overlapping []fault // those that this machine can have beside any other

	underWay   []event         // the faults of this round, which are recorded at its end
	mayEnd     map[string]bool // processes whose death this round explains
	unverified string          // a store with flipped bits
	budgetEnds time.Time
	done       map[string]bool // kinds of fault
}

func (r *rig) findLimits() {
	defer func() {
		for both, other := range map[string]string{cacheDisks: loopDisks, tracedAgents: tracing} {
			if why := cmp.Or(r.leftOut[mounts], r.leftOut[other]); why != "" {
				r.leftOut[both] = why
			}
		}
	}()
	if os.Geteuid() != 0 {
		r.leftOut[mounts], r.leftOut[loopDisks], r.leftOut[tracing] = "needs root", "needs root", "needs root"
		return
	}
	if _, err := exec.LookPath("strace"); err != nil {
		r.leftOut[tracing] = "needs strace"
	}
	if _, err := os.Stat("/dev/fuse"); err != nil {
		r.leftOut[mounts] = "needs /dev/fuse"
	}
	if _, err := os.Stat("/dev/loop-control"); err != nil {
		r.leftOut[loopDisks] = "needs loop devices"
	} else if _, err := exec.LookPath("mkfs.ext4"); err != nil {
		r.leftOut[loopDisks] = "needs mkfs.ext4"
	}
}

func (r *rig) undo(step func() error) { r.undos = append(r.undos, step) }

// dismantle ends every process and mount, and deletes nothing.
func (r *rig) dismantle() (err error) {
	for _, step := range slices.Backward(r.undos) {
		err = errors.Join(err, step())
	}
	return err
}

func (r *rig) background(task func(context.Context) error) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- task(ctx) }()
	r.undo(func() error { cancel(); return <-done })
}

// build leaves a sound lab, a backup of each disk, and running clients.
func (r *rig) build(ctx context.Context) (err error) {
	if r.faultLog, err = os.Create(filepath.Join(r.dir, "faults.log")); err != nil {
		return err
	}
	r.undo(r.faultLog.Close)
	if r.record, err = newRecorder(filepath.Join(r.dir, "lab.record")); err != nil {
		return err
	}
	r.undo(r.record.close)
	for _, step := range []func() error{r.createLab, r.giveDisks, r.splitDisk, r.giveCaches, r.insertRelays, r.connect} {
		if err := step(); err != nil {
			return err
		}
	}
	r.undo(func() error { return r.lab.Stop(lab.All) })
	first, cancel := context.WithTimeout(ctx, healTimeout)
	defer cancel()
	if err := r.lab.Start(first, lab.All); err != nil {
		return err
	} else if err := r.lab.AwaitSnapshot(first, 1); err != nil {
		return err
	}
	if r.options.Source == btrfsSource || r.options.Source == zfsSource {
		r.background(r.takeSnapshots)
	}
	r.mayEnd = map[string]bool{}
	if err := r.settle(ctx); err != nil {
		return err
	}
	asking, cancel := context.WithTimeout(ctx, healTimeout)
	defer cancel()
	reply, err := r.site.Control().Head(asking, &pb.HeadRequest{})
	if err != nil {
		return err
	}
	r.background(func(ctx context.Context) error { r.watch(ctx, reply.Head.Number); return nil })
	r.watchPaths()
	if err := r.kill(lab.All); err != nil {
		return err
	}
	for _, name := range r.nodes() {
		err = errors.Join(err, r.copyDisk(r.backup(name), r.lab.Data(name)))
	}
	return errors.Join(err, r.start(ctx, lab.All), r.startClients())
}

// nodes returns the processes that have disks to break.
func (r *rig) nodes() []string {
	return slices.Concat(r.machines(), r.named("catalog"), r.named("store"))
}

func (r *rig) workers() int {
	if r.options.Small {
		return 1
	}
	return workers
}

func (r *rig) createLab() (err error) {
	o := lab.Options{
		RTT: config.Duration(roundTrip), Rate: linkRate, Interval: config.Duration(interval), PinLifetime: config.Duration(pinLifetime),
		Stores: r.options.Stores, Readers: r.options.Readers, Racks: racks, MaxPins: maxPins,
		StoreCapacity: storeCapacity, StoreCache: 8 << 20, AgentCache: 32 << 20, Program: r.options.Program,
	}
	if r.leftOut[mounts] == "" {
		o.Workers, o.Neighbours = r.workers(), true
		if r.hasCrowds {
			o.Workers += crowdAgents
		}
	}
	if r.options.Small {
		o.Catalogs, o.Stores, o.Copies, o.AcceptOneCopy = 1, 1, 1, true
	}
	switch r.options.Source {
	case btrfsSource:
		o.Interval = config.Duration(24 * time.Hour) // see takeSnapshots
		o.Btrfs, err = r.startBtrfs()
	case zfsSource:
		o.Interval = config.Duration(24 * time.Hour)
		o.ZFS, err = r.startZFS()
	case directorySource:
		o.Directory, err = r.startDirectory()
	default:
		o.Synthetic = &config.Synthetic{Files: syntheticFiles, Seed: treeSeed(r.options.Seed), Changes: []int64{syntheticChanges}}
		r.truth, err = SyntheticTruth(syntheticFiles, o.Synthetic.Seed)
	}
	if err == nil {
		r.lab, err = lab.Create(r.dir, o)
	}
	return err
}

func (r *rig) giveDisks() error {
	if r.leftOut[loopDisks] != "" {
		return nil
	}
	r.disks = map[string]*loopdisk.Disk{}
	for _, name := range r.nodes() {
		disk, err := loopdisk.New(loopdisk.Ext4, r.lab.Data(name)+".img", r.lab.Data(name), diskSize)
		if err != nil {
			return err
		}
		r.disks[name] = disk
		r.undo(disk.Unmount)
	}
	return nil
}

func (r *rig) configure(name string, change func(*config.Config)) error {
	cfg, err := config.Load(r.lab.Config(name))
	if err != nil {
		return err
	}
	change(cfg)
	return cfg.Save(cfg.Path)
}

// insertRelays has every process reach every other through a relay.
func (r *rig) insertRelays() (err error) {
	r.network = relay.New(func() map[int]string {
		names := r.clients.names()
		for _, name := range r.named("") {
			names[r.lab.PID(name)] = name
		}
		return names
	})
	r.undo(func() error { r.network.Close(); return nil })
	relayOf := func(address string) string {
		a := netip.MustParseAddrPort(address)
		return netip.AddrPortFrom(a.Addr(), a.Port()+relayOffset).String()
	}
	routed := map[string]bool{}
	route := func(server, address string) string {
		if !routed[address] {
			routed[address], err = true, errors.Join(err, r.network.Route(server, relayOf(address), address))
		}
		return relayOf(address)
	}
	for _, name := range slices.Compact(slices.Concat(r.nodes()[len(r.machines()):], []string{"worker-0"}, r.named("worker"))) {
		saveErr := r.configure(name, func(cfg *config.Config) {
			for i, address := range cfg.Destination.Catalogs {
				cfg.Destination.Catalogs[i] = relayOf(address)
			}
			if node := cfg.Node; node != nil {
				node.Advertise, cfg.Destination.Source = route(name, node.Listen), route(lab.Source, cfg.Destination.Source)
				if node.Catalog != nil {
					node.Catalog.PeerAdvertise = route(name, node.Catalog.PeerListen)
				}
			}
		})
		err = errors.Join(err, saveErr)
	}
	saveErr := r.routeMachines(route)
	return errors.Join(err, saveErr)
}

func (r *rig) connect() (err error) {
	if r.worker, err = config.Load(r.lab.WorkerConfig(0)); err != nil {
		return err
	} else if r.site, err = site.FromConfig(r.worker); err != nil {
		return err
	}
	r.undo(func() error { r.site.Close(); return nil })
	r.consoles = map[string]*console.Client{}
	r.catalogs, r.stores = map[string]pb.ReplicaClient{}, map[string]pb.StoreClient{}
	for _, name := range r.nodes() {
		cfg, err := config.Load(r.lab.Config(name))
		if err != nil {
			return err
		} else if err := r.dial(name, cfg); err != nil {
			return err
		}
	}
	return nil
}

// dial reaches a daemon with its own certificate, as an operator would.
func (r *rig) dial(name string, cfg *config.Config) (err error) {
	if cfg.Source != nil {
		if r.consoles[name], err = console.Dial(cfg); err == nil {
			r.undo(r.consoles[name].Close)
		}
		return err
	}
	id, err := wire.LoadIdentity(cfg.TLS)
	if err != nil {
		return err
	}
	role := pki.Store
	if cfg.Node.Catalog != nil {
		role = pki.Catalog
	}
	conn, err := id.Dial(cfg.Node.Listen, role)
	if err != nil {
		return err
	}
	r.undo(conn.Close)
	if role == pki.Store {
		r.stores[name] = pb.NewStoreClient(conn)
	} else {
		r.catalogs[name] = pb.NewReplicaClient(conn)
	}
	return nil
}
