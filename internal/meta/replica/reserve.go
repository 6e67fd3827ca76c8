package replica

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/admin/verify"
	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/catalog"
	"farsnap/internal/catalog/transfer"
	"farsnap/internal/meta/control"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/site"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// Some pinned trees can't be listed again if the source and all catalog nodes lose their catalogs together.
// While the source has no copy of its own, a few stores are therefore reserves.
// A reserve is a mirror that serves no listings. It lends its trees to a leader that has lost them,
// which lends them to the source. reserves.go and appoint.go have the leader's half.

const (
	reserveDir   = "reserve"
	reserveCache = 64 << 20
	reserveRetry = 30 * time.Second
	// The trees take at most this part of a store's capacity, and twice that with the segments of a transfer.
	reserveShare = 4
	// A transfer that didn't fit is tried again after overflowRetry.
	overflowRetry = 5 * time.Minute
	// bytesPerEntry is generous for a catalog with one tree, unless that has large xattrs or links.
	bytesPerEntry = 60
)

// Reserve is a store's part in that. It has no files until it is appointed.
type Reserve struct {
	pb.UnimplementedReplicaServer
	pb.UnimplementedTransferServer
	pb.UnimplementedAuditorServer
	cfg      *config.Config // whose node.dir is the reserve's own
	id       *wire.Identity
	custody  func() *pb.Custody
	charge   func(bytes int64)
	catalogs func() []string
	stuck    func() bool

	open atomic.Pointer[openReserve]
	// size is that of all files, and trees leaves out the segments of a transfer.
	size, trees atomic.Int64

	mu         sync.Mutex
	remeasure  time.Time // when fits may next walk the files
	overflowed time.Time // when it last ended a transfer
}

type openReserve struct {
	*Replica
	sender  *transfer.Sender
	auditor pb.AuditorServer
}

// NewReserve registers a reserve's services, and the caller must Run it. custody returns
// that of the store's witness, if it has one, and charge is told the size of the files. catalogs returns
// the addresses that the store follows, which may have changed since it read its config. stuck reports
// whether the disk hangs, which no failure of a transfer would show.
func NewReserve(cfg *config.Config, id *wire.Identity, server *wire.Server, custody func() *pb.Custody, charge func(bytes int64), catalogs func() []string,
	stuck func() bool,
) *Reserve {
	own, node := *cfg, *cfg.Node
	own.Node, node.Dir = &node, filepath.Join(node.Dir, reserveDir)
	v := &Reserve{cfg: &own, id: id, custody: custody, charge: charge, catalogs: catalogs, stuck: stuck}
	server.Register(wire.OfReserve(pb.Replica_ServiceDesc), v, wire.Access{"Holdings": {pki.Catalog}})
	server.Register(wire.OfReserve(pb.Transfer_ServiceDesc), v, wire.Access{"Segment": {pki.Catalog}})
	server.Register(wire.OfReserve(pb.Auditor_ServiceDesc), v, wire.Access{"Audit": {pki.Catalog, pki.Store, pki.Worker}})
	return v
}

// DropReserve deletes the trees of a store that is no reserve any more.
func DropReserve(nodeDir string) {
	if err := os.RemoveAll(filepath.Join(nodeDir, reserveDir)); err != nil {
		slog.Warn("can't delete the trees that this store kept; check node.dir", "error", err)
	}
}

// Run keeps the trees whenever the store is appointed, until ctx ends. No failure stops the store.
func (v *Reserve) Run(ctx context.Context) error {
	for v.measure(); ctx.Err() == nil; monitor.Sleep(ctx, retryDelay) {
		if v.appointed() {
			if err := v.keep(ctx); err != nil {
				slog.Warn("this store can't keep the trees; check node.dir", "error", err)
				monitor.Sleep(ctx, reserveRetry)
			}
		} else if v.size.Load() > 0 {
			DropReserve(filepath.Dir(v.cfg.Node.Dir))
			if v.measure(); v.size.Load() > 0 {
				monitor.Sleep(ctx, reserveRetry)
			}
		}
	}
	return nil
}

// appointed goes by the files while the witness can't say.
func (v *Reserve) appointed() bool {
	custody := v.custody()
	return slices.Contains(custody.GetReserves(), v.cfg.Node.Name) || custody == nil && v.size.Load() > 0
}

// keep returns once the store is no reserve any more.
func (v *Reserve) keep(ctx context.Context) error {
	defer v.measure()
	if err := os.MkdirAll(v.cfg.Node.Dir, 0o700); err != nil {
		return err
	}
	c, err := catalog.OpenOrEmpty(filepath.Join(v.cfg.Node.Dir, "catalog"), catalog.Options{CacheSize: reserveCache, ReadIfFull: true})
	if err != nil {
		return err
	}
	defer c.Close()
	r := newReplica(v.cfg, v.id, c)
	if r.mirrored, err = site.Connect(v.id, v.catalogs()); err != nil {
		return err
	}
	defer r.mirrored.Close()
	r.reserve, r.receiver.Fits = v, v.fits
	v.open.Store(&openReserve{r, transfer.NewSender(c, nil), verify.NewAuditor(c, nil)})
	defer v.open.Store(nil)

	ctx, cancel := context.WithCancel(ctx)
	together(ctx, r.watchVoters, r.watchMembers, r.follow, r.reclaim, func(ctx context.Context) {
		defer cancel()
		for v.measure(); monitor.Sleep(ctx, heartbeat) && v.appointed(); {
			v.measure()
		}
	})
	return nil
}

func (r *Replica) watchVoters(ctx context.Context) {
	for s, err := r.mirrored.Current(ctx); err == nil; s, err = r.mirrored.Next(ctx, s.Revision) {
		r.mu.Update(func() { r.state = &control.State{Catalogs: s.Catalogs} })
	}
}

// measure passes over what it can't read, since files come and go.
func (v *Reserve) measure() {
	var size, trees int64
	incoming := filepath.Join(v.cfg.Node.Dir, incomingDir)
	_ = filepath.WalkDir(v.cfg.Node.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				if size += info.Size(); !strings.HasPrefix(path, incoming) {
					trees += info.Size()
				}
			}
		}
		return nil
	})
	v.size.Store(size)
	v.trees.Store(trees)
	v.charge(size)
}

func (v *Reserve) room() int64 { return int64(v.cfg.Node.Store.Capacity) / reserveShare }

func (v *Reserve) errTooLarge() error {
	return fmt.Errorf("%w: they may take %d bytes, a quarter of node.store.capacity", transfer.ErrTooLarge, v.room())
}

// checkRoom comes before each transfer, and spares those that can be seen to fail.
func (v *Reserve) checkRoom(next tree.Snapshot) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if max(v.trees.Load(), next.Entries*bytesPerEntry) > v.room() || time.Since(v.overflowed) < overflowRetry {
		return v.errTooLarge()
	}
	return nil
}

// fits bounds a transfer by what it has written. It measures for at most a fifth of the time.
func (v *Reserve) fits() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if began := time.Now(); began.After(v.remeasure) {
		v.measure()
		v.remeasure = time.Now().Add(4 * time.Since(began))
	}
	if v.trees.Load() > v.room() || v.size.Load() > 2*v.room() {
		v.overflowed = time.Now()
		return v.errTooLarge()
	}
	return nil
}

var errNoReserve = status.Error(codes.Unavailable, "this store keeps no trees")

// Holdings implements pb.ReplicaServer.
func (v *Reserve) Holdings(ctx context.Context, last *pb.NodeHoldings) (*pb.NodeHoldings, error) {
	if open := v.open.Load(); open != nil {
		return open.Holdings(ctx, last)
	}
	return nil, errNoReserve
}

// Segment implements pb.TransferServer.
func (v *Reserve) Segment(ctx context.Context, request *pb.SegmentRequest) (*pb.SegmentReply, error) {
	if open := v.open.Load(); open != nil {
		return open.sender.Segment(ctx, request)
	}
	return nil, errNoReserve
}

// Audit implements pb.AuditorServer. It answers NOT_FOUND unless the store should have trees.
func (v *Reserve) Audit(request *pb.AuditRequest, stream pb.Auditor_AuditServer) error {
	if open := v.open.Load(); open != nil {
		return open.auditor.Audit(request, stream)
	} else if v.appointed() {
		return status.Error(codes.FailedPrecondition, "it can't open the trees that it should keep; see its log")
	}
	return status.Error(codes.NotFound, "this store is no reserve")
}
