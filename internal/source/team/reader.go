package team

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/google/uuid"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/monitor"
	"farsnap/internal/base/stuck"
	"farsnap/internal/base/trouble"
	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/link"
	"farsnap/internal/source/reign"
	"farsnap/internal/source/serve"
)

const (
	followTimeout = 5 * time.Second
	retryDelay    = 500 * time.Millisecond
	// sightInterval is the time between a reader's looks for the held snapshots.
	sightInterval = 2 * time.Second
	dirPatience   = 20 * time.Second
)

// reader is a machine's role while it isn't the taker.
type reader struct {
	*peers
	driver   driver.Driver
	sharer   driver.Sharer
	catalog  *catalog.Catalog
	files    serve.Files
	failures trouble.Log
	stop     context.CancelFunc
	claiming sync.Mutex // held while it tries to begin a reign; it comes before Member.mu

	// Member.mu guards these.
	holder    reign.Holder
	taker     *grpc.ClientConn
	mirroring bool
	mirrored  uint64       // the newest snapshot of the last copy, held or not
	answered  bool         // by the taker, at the last call
	held      tree.History // by the taker's word since the start
	doubts    map[uuid.UUID]error
	won       *reign.Reign
}

// Read serves reads until ctx ends, or this machine begins a reign, which it returns.
func (m *Member) Read(ctx context.Context, listener net.Listener, d driver.Driver, openCatalog func(*link.Server) (*catalog.Catalog, error)) (_ *reign.Reign, err error) {
	r := &reader{driver: d}
	if r.sharer, err = sharerOf(d); err != nil {
		return nil, err
	}
	links := link.NewServer(r.files.Open, int64(m.cfg.LinkRate), int64(m.cfg.ReadRate))
	links.StillMatch, links.InputsPercent = r.files.StillMatch, m.cfg.InputsPercent
	r.peers = newPeers(m, links, false)
	r.link.Vouches, r.link.PathOf, r.link.MayLimit = func(context.Context) bool { return false }, r.files.PathOf, r.refer
	if r.catalog, err = openCatalog(r.link); err != nil {
		return nil, err
	}
	defer r.catalog.Close()
	r.files.Driver, r.files.Index = d, serve.IndexOf(r.catalog, func() {})
	r.setHeld(nil)

	server := m.id.NewServer()
	r.link.Register(server)
	register(server, r)
	r.registerSource(server)

	var tasks sync.WaitGroup
	ctx, r.stop = context.WithCancel(ctx)
	for _, task := range []func(context.Context){r.link.Run, r.share, r.watchReign, r.follow, r.watchHolds, r.watchDir} {
		tasks.Go(func() { task(ctx) })
	}
	slog.Info("this machine serves reads", "listen", m.cfg.Listen, "newest", r.catalog.Newest().Number)
	err = server.Serve(ctx, listener)
	r.stop()
	tasks.Wait()
	return r.won, err
}

// claim ends the reader's role if begin returns a reign.
func (r *reader) claim(begin func() (*reign.Reign, error)) (err error) {
	r.claiming.Lock()
	defer r.claiming.Unlock()
	if r.won == nil {
		if r.won, err = begin(); r.won != nil {
			r.stop()
		}
	}
	return err
}

func (r *reader) watchReign(ctx context.Context) {
	for ok := true; ok; ok = monitor.Sleep(ctx, lookInterval) {
		later, heard := r.laterTaker(0) // This comes first, so that a handover in between looks like no fault.
		seen, unseen := r.look(ctx)
		if heard && later.Number > seen.Number {
			seen = sighting{Holder: later}
			unseen = fmt.Errorf("%s says that it does, but here %s", later.Machine.Address, cmp.Or(unseen, errEarlierReign).Error())
		}
		if seen.Machine.GetAddress() != "" {
			r.mu.Update(func() { r.holder = seen.Holder })
		}
		err := r.claim(func() (*reign.Reign, error) {
			if address := seen.Machine.GetAddress(); address != "" && address != r.self.Address {
				r.noteTaker(seen)
			}
			return r.resume(ctx, seen, unseen)
		})
		if ctx.Err() == nil {
			r.failures.Note("tell which machine takes snapshots", PlaceRemedy, err)
		}
	}
}

var errEarlierReign = errors.New("source.catalog_copy names an earlier one")

// watchDir shows a source.dir that hangs, which gives no error.
func (r *reader) watchDir(ctx context.Context) {
	writes := stuck.New("its disk", dirPatience, 1)
	for monitor.Sleep(ctx, sightInterval) {
		_ = writes.Do(ctx, func() error { return durable.Probe(r.cfg.Dir) }) // Copying reports a failure.
		r.failures.Note("write to source.dir", "check that disk; till then it serves only the snapshots that it has", writes.Hung())
	}
}

// follow copies the state of each taker in turn.
func (r *reader) follow(ctx context.Context) {
	var address string
	for r.mu.Await(ctx, func() bool { address = r.holder.Machine.GetPeerAddress(); return address != "" }) && ctx.Err() == nil {
		following, stop := context.WithCancel(ctx)
		go func() {
			defer stop()
			r.mu.Await(following, func() bool { return r.holder.Machine.PeerAddress != address })
		}()
		if conn, err := r.id.Dial(address, pki.Source); err == nil {
			r.mu.Update(func() { r.taker = conn })
			r.followTaker(following, conn)
			conn.Close()
		}
		<-following.Done()
	}
}

func (r *reader) followTaker(ctx context.Context, conn *grpc.ClientConn) {
	for version := uint64(0); ; {
		if r.catalog.Damage() != nil || r.lacksRecords() {
			version = 0
			monitor.Sleep(ctx, retryDelay)
		}
		state, err := r.askTaker(ctx, conn, version)
		r.mu.Update(func() { r.answered = err == nil })
		if err == nil {
			r.amendRoster(func(roster *pb.SourceMachines) { roster.Machines = state.Machines.GetMachines() })
		}
		if err == nil && state.Version != version {
			r.mu.Update(func() { r.mirroring = true })
			err = r.mirror(ctx, conn, state)
			r.mu.Update(func() { r.mirroring = false })
		}
		if ctx.Err() != nil {
			return
		}
		own := err
		if code := status.Code(err); state == nil && code != codes.InvalidArgument && code != codes.ResourceExhausted {
			own = nil // The taker doesn't answer, which is reported as such.
		}
		r.failures.Note("copy the state of the machine that takes snapshots", "mend that; till then it serves only the snapshots that it has", own)
		if version = state.GetVersion(); err != nil {
			version = 0
			monitor.Sleep(ctx, retryDelay)
		}
	}
}

func (r *reader) askTaker(ctx context.Context, conn *grpc.ClientConn, version uint64) (*pb.TakerState, error) {
	unfinished, err := r.sharer.Unfinished()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, followTimeout)
	defer cancel()
	return pb.NewMachinesClient(conn).Follow(ctx, &pb.TakerStateRequest{Machine: r.self, Version: version, Last: pb.FromSnapshot(r.catalog.Newest()), Unfinished: unfinished})
}

// lacksRecords reports whether the driver needs another Mirror, though the taker has no news.
func (r *reader) lacksRecords() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.held, func(s tree.Snapshot) bool { return errors.Is(r.doubts[s.UUID], driver.ErrForgotten) })
}

// setHeld takes the taker's word, or nil before the first.
func (r *reader) setHeld(held tree.History) {
	var released bool
	r.mu.Update(func() {
		released = slices.ContainsFunc(r.held, func(s tree.Snapshot) bool { return !held.Has(s) })
		r.held = held
		r.updateLocked()
	})
	if released { // An open file would keep the snapshot's space.
		r.link.CloseFiles()
	}
}

func (r *reader) updateLocked() {
	held := r.held
	if held == nil { // The driver refuses those that weren't held.
		held = r.catalog.Snapshots()
	}
	r.files.Update(&serve.Holds{Snapshots: held, Doubts: r.doubts, Incomplete: true})
}

// watchHolds keeps reads from waiting on a snapshot that this machine can't see, and tells the operator.
func (r *reader) watchHolds(ctx context.Context) {
	for monitor.Sleep(ctx, sightInterval) {
		r.mu.Lock()
		held, before := r.held, r.doubts
		r.mu.Unlock()
		r.sharer.Recheck(ctx)
		seen, err := r.driver.Held(ctx)
		doubts := map[uuid.UUID]error{}
		var lasting error
		for _, snapshot := range held {
			doubt := cmp.Or(err, errors.New("it isn't there"))
			if i := slices.IndexFunc(seen, driver.Is(snapshot.UUID)); i >= 0 {
				doubt = seen[i].Doubt
			}
			if doubts[snapshot.UUID] = doubt; doubt != nil && before[snapshot.UUID] != nil { // It may just have been released.
				lasting = fmt.Errorf("snapshot %d: %w", snapshot.Number, doubt)
			}
		}
		r.mu.Update(func() {
			r.doubts = doubts
			r.updateLocked()
		})
		r.failures.Note("see a held snapshot", "mount the snapshots there, at the same path as on the others, which serve its reads till then", lasting)
	}
}
