// Package agent is the daemon that gives a worker's users views, and the client
// through which they ask for them.
//
// A view is one FUSE mount, for one user, pin and set of options. Each `mount`,
// `run` or `shell` is a use of it, and it ends with its last use. Views and uses
// are recorded on disk and package keeper holds their devices, so that the next
// agent carries on with them.
package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync"

	"github.com/coreos/go-systemd/v22/daemon"
	"google.golang.org/grpc"

	"farsnap/internal/base/config"
	"farsnap/internal/base/dirlock"
	"farsnap/internal/base/goruntime"
	"farsnap/internal/reader/disk"
	"farsnap/internal/reader/pool"
	"farsnap/internal/reader/pulse"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/worker/fusefs"
	"farsnap/internal/worker/keeper"
	"farsnap/internal/worker/layer"
	"farsnap/internal/worker/local"
	"farsnap/internal/worker/mounts"
)

// maxCallsPerConnection bounds the goroutines that one connection can start.
const maxCallsPerConnection = 64

// gcPercent keeps the heap within one and a half times the caches. They hold few
// pointers, so collecting more often costs little.
const gcPercent = 50

// ballastBytes is heap that is never touched, and so takes no memory. It spares a
// new agent most of the collections that it would make as its caches fill, each of
// which empties the pools of decoders and buffers. The price is 32 MiB more garbage.
const ballastBytes = 64 << 20

// otherThreads is Go's usual limit, for those that no view has.
const otherThreads = 10_000

// One part in entriesShare of the cache is for the entries that the kernel knows.
const entriesShare = 8

// memoryLimit is where the collector works harder to keep the agent within twice its cache, and
// its feeds. A small cache leaves too little for buffers, and the collector would never rest.
func memoryLimit(cfg *config.Agent) int64 {
	const programBytes, leastSlack = 48 << 20, 192 << 20
	cache := int64(cfg.CacheSize)
	limit := cache + max(cache-programBytes, leastSlack) + ballastBytes
	if cfg.PeerListen != "" {
		limit += cache / 2
	}
	return limit
}

var errNoSection = errors.New("the config has no [agent] section; use a worker's config")

type agent struct {
	*pinner
	dirLock  io.Closer // held until the process exits
	scratch  []config.Scratch
	socket   string
	listener net.Listener
	viewsDir string
	entrance entrance
	keeper   *keeper.Keeper
	layers   *layer.Set
	entries  *fusefs.Entries
	load     *fusefs.Load
	disk     diskProbe
	cache    *disk.Cache // nil without agent.disk.dirs
	pool     *pool.Pool  // nil without those, or without agent.peer_listen
	exit     context.CancelFunc
	loaders  *loaders
	orders   orders

	// creating lets uses that come together share one view. It is held across writes to the disk.
	creating sync.Mutex
	// attaching keeps a directory as it was judged, until a view is mounted on it.
	attaching sync.Mutex

	// mu guards the views and their uses. It is never held while waiting for the
	// destination, or for any disk.
	mu       sync.Mutex
	views    map[string]*mounted // by id
	dead     map[string]deadView
	starting map[*use]string // those that wait for a view, and the names of their pins
	stopping bool
	ending   sync.WaitGroup // the views that have been dropped, and are yet to be unmounted and released
}

// Run serves until ctx ends or Stop is called. The process must then exit: the
// mounts are served up to that moment, so that none sees an error, and afterwards
// they wait for the next agent.
func Run(ctx context.Context, cfg *config.Config) error {
	if cfg.Agent == nil {
		return errNoSection
	}
	if err := mounts.Check(); err != nil {
		return err
	}
	debug.SetGCPercent(gcPercent)
	debug.SetMaxThreads(maxViews + otherThreads)
	defer runtime.KeepAlive(make([]byte, ballastBytes))
	a, err := start(cfg)
	if err != nil {
		return err
	}
	defer a.cache.Close()
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(memoryLimit(cfg.Agent))
		go a.allowForCache(ctx, memoryLimit(cfg.Agent))
	}
	goruntime.KeepSpare()
	goruntime.SlowMonitor() // The keeper has started, and so doesn't inherit that.
	if err := a.listen(); err != nil {
		return err
	}
	ctx, a.exit = context.WithCancel(ctx)
	defer a.exit()
	if cfg.Agent.PeerListen != "" {
		peers, err := wire.Listen("agent.peer_listen", cfg.Agent.PeerListen)
		if err != nil {
			return err
		}
		feeds := a.site.Identity().NewServer()
		a.host.Feeds().Offer(peers.Addr().String(), int64(cfg.Agent.CacheSize)/2)
		a.host.Feeds().Register(feeds)
		if a.pool != nil {
			a.pool.Register(feeds, peers.Addr().String())
		}
		go func() {
			if err := feeds.Serve(ctx, peers); err != nil {
				slog.Error("this worker no longer passes on feeds", "error", err)
			}
		}()
	}
	server := grpc.NewServer(grpc.Creds(local.Credentials()), grpc.UnknownServiceHandler(a.forward),
		grpc.MaxConcurrentStreams(maxCallsPerConnection), grpc.WaitForHandlers(true))
	pb.RegisterAgentServer(server, service{agent: a})
	pb.RegisterLayersServer(server, layerService{layers: a.layers})
	pb.RegisterWarmerServer(server, &warmer{agent: a})
	pb.RegisterKeepingServer(server, keeping{warmer: &warmer{agent: a}})
	pb.RegisterSurveyorServer(server, &surveyor{site: a.site})
	defer server.Stop()
	context.AfterFunc(ctx, server.Stop)
	if _, err := daemon.SdNotify(true, daemon.SdNotifyReady); err != nil {
		return fmt.Errorf("tell systemd that the agent is ready: %w", err)
	}
	if err := server.Serve(a.listener); ctx.Err() == nil {
		return err
	}
	return nil
}

func start(cfg *config.Config) (a *agent, err error) {
	dir := cfg.Agent.Dir
	// Users pass through it to the socket. What else lies in it is closed to them.
	if err := os.MkdirAll(dir, 0o711); err != nil {
		return nil, fmt.Errorf("agent.dir: %w; give a directory that root can write", err)
	}
	a = &agent{socket: cfg.Agent.Socket, scratch: cfg.Agent.Scratch, views: map[string]*mounted{}, dead: map[string]deadView{}, starting: map[*use]string{}}
	if a.dirLock, err = dirlock.Take("agent.dir", dir); err != nil {
		return nil, err
	}
	brief, cancel := context.WithTimeout(context.Background(), restartTimeout)
	defer cancel()
	if err := checkSocketIsFree(brief, cfg); err != nil {
		return nil, err
	}
	// Commands give a dead socket only a few seconds, but wait at this one however long the rest takes.
	if Restarting(cfg) {
		if err := a.listen(); err != nil {
			return nil, err
		}
		defer func(listener net.Listener) {
			if err != nil { // Or they would wait for each new attempt.
				err = errors.Join(err, local.Unlink(cfg.Agent.Socket), listener.Close())
			}
		}(a.listener)
	}
	if err := keeper.CheckStranded(keeperSocket(dir), cfg.Path); err != nil {
		return nil, err
	}
	a.entrance.dir, a.disk.dir, a.loaders = dir, dir, newLoaders(cfg.Agent.Runners)
	if err := removeEntrance(dir); err != nil {
		return nil, err
	}
	if a.viewsDir, err = makeViewsDir(dir); err != nil {
		return nil, err
	}
	removeHalfWritten(a.viewsDir, filepath.Join(dir, "pins"))
	records, err := loadRecords(a.viewsDir)
	if err != nil {
		return nil, err
	}
	for id, r := range records {
		if r != nil {
			if err := r.checkSocket(a.socket); err != nil {
				return nil, err
			}
			r.failAborted(id, filepath.Join(a.viewsDir, id+recordSuffix))
		}
	}
	if a.layers, err = layer.Open(dir, int64(cfg.Agent.WritableLimit), a.releaseHold); err != nil {
		return nil, err
	}
	entriesBytes := min(int64(cfg.Agent.CacheSize)/entriesShare, fusefs.MaxEntriesBytes)
	a.entries, a.load = fusefs.NewEntries(entriesBytes), fusefs.NewLoad(int64(cfg.Agent.CacheSize)/2)
	if a.pinner, err = newPinner(cfg, filepath.Join(dir, "pins"), int64(cfg.Agent.CacheSize)-entriesBytes); err != nil {
		return nil, err
	}
	a.openCache(cfg.Agent)
	var devices map[string]*os.File
	if a.keeper, devices, err = keeper.Connect(keeperSocket(dir), cfg.Path); err != nil {
		return nil, err
	}
	a.resume(records, devices)
	a.resumeOrders(filepath.Join(dir, "orders"))
	a.releaseStrayHolds()
	a.layers.Resume()
	a.leases.EndOrphans()
	pulse.Start(a.site, a.tasks)
	return a, mounts.Watch(a.reapUnmounted)
}

// listen opens the socket, unless that is done.
func (a *agent) listen() (err error) {
	if a.listener != nil {
		return nil
	}
	if a.listener, err = local.Listen("unix", a.socket, 0o666); err != nil {
		return fmt.Errorf("agent.socket: %w; choose a path in a directory that exists", err)
	}
	return nil
}

func keeperSocket(dir string) string { return filepath.Join(dir, "keeper.sock") }

// makeViewsDir returns the directory of the master mounts and their records, as
// the kernel's table of mounts spells it.
func makeViewsDir(dir string) (string, error) {
	path := filepath.Join(dir, keeper.ViewsDir)
	if err := os.MkdirAll(path, 0o700); err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}
