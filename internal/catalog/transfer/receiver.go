package transfer

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

var receivedBytes = promauto.NewCounter(prometheus.CounterOpts{
	Name: "farsnap_transfer_received_bytes_total", Help: "Bytes of tree segments received.",
})

const (
	// window bounds the segments that are on their way or being applied.
	window = 32
	// fetchTries is how often a segment may arrive damaged before Pull gives up.
	fetchTries = 3
	// relayWait bounds a neighbour's wait for one segment. It frees two nodes that
	// are waiting for each other.
	relayWait = 20 * time.Second
	// A transfer of over smallTransfer leaves diskReserve free. The node's control state
	// shares the disk, and a tree too large for every node would stop all jobs from starting.
	smallTransfer, diskReserve = 4 << 20, 64 << 20
)

// Progress describes the running pull, or else the last one.
type Progress struct {
	Active       bool
	From, To     tree.Snapshot
	Bytes        int64 // received
	ResumedBytes int64 // kept from an earlier attempt
	Records      int64 // applied; a whole tree has two for each entry
}

// Receiver brings snapshots into a catalog, one at a time.
type Receiver struct {
	catalog *catalog.Catalog
	dir     string

	state    monitor.Monitor
	progress Progress
	running  *pull
	owed     owed
}

// NewReceiver returns a receiver that keeps an unfinished transfer in dir, on
// the catalog's file system.
func NewReceiver(c *catalog.Catalog, dir string) *Receiver { return &Receiver{catalog: c, dir: dir} }

// Progress returns how far the receiver has come.
func (r *Receiver) Progress() Progress {
	r.state.Lock()
	defer r.state.Unlock()
	return r.progress
}

// Silence returns how long the running pull has been asking without any answer.
func (r *Receiver) Silence() time.Duration {
	r.state.Lock()
	defer r.state.Unlock()
	if r.running == nil || r.running.asking == 0 {
		return 0
	}
	return time.Since(r.running.quietSince)
}

// SendersFault reports whether a pull's error may be another with another sender.
func SendersFault(err error) bool {
	_, remote := status.FromError(err)
	return remote || errors.Is(err, ErrNoBase) || errors.Is(err, ErrDamaged) || errors.Is(err, catalog.ErrDigest) || errors.Is(err, catalog.ErrRecord)
}

// Pull makes `to` the catalog's newest snapshot, unless it is complete already.
// It fetches the difference from the newest over all of conns, checks the digest
// and ingests it. It makes one attempt: call it again, in this process or the
// next, to resume.
//
// Among its errors are ErrNoBase, catalog.ErrDigest and catalog.ErrCorrupt, which
// is always about this end.
func (r *Receiver) Pull(ctx context.Context, conns []*grpc.ClientConn, to tree.Snapshot) error {
	return r.pull(ctx, conns, tree.Snapshot{}, to, catalog.Changes)
}

// PullSince is Pull for a sender that lacks this catalog's newest snapshot, and has an older one.
func (r *Receiver) PullSince(ctx context.Context, conns []*grpc.ClientConn, older, to tree.Snapshot) error {
	return r.pull(ctx, conns, older, to, catalog.Changes)
}

// PullWhole is Pull for a sender that lacks this catalog's newest snapshot. It
// fetches all of `to`, stores what differs, and keeps the older snapshots.
func (r *Receiver) PullWhole(ctx context.Context, conns []*grpc.ClientConn, to tree.Snapshot) error {
	return r.pull(ctx, conns, tree.Snapshot{}, to, catalog.Full)
}

// pull is one attempt at a transfer.
type pull struct {
	*Receiver
	whole   request
	batch   *catalog.Batch
	spool   spool
	spooled map[requestID]bool // guarded by state
	group   *errgroup.Group
	slots   chan pb.TransferClient
	workers *semaphore.Weighted

	// The calls under way, and when one last returned or the first began. Guarded by state.
	asking     int
	quietSince time.Time
}

func (r *Receiver) pull(ctx context.Context, conns []*grpc.ClientConn, from, to tree.Snapshot, mode catalog.Mode) error {
	batch, err := r.catalog.Begin(ctx, to.Number, mode)
	if err != nil {
		if lists(r.catalog, to) {
			return nil
		}
		return err
	}
	defer batch.Close()
	workers := catalog.Workers()
	if batch.Base().Number == 0 {
		workers = catalog.AllWorkers()
	}
	p := &pull{
		Receiver: r, whole: request{from: from, to: to}, batch: batch, spooled: map[requestID]bool{},
		slots: make(chan pb.TransferClient, window), workers: semaphore.NewWeighted(int64(workers)),
	}
	if mode == catalog.Changes && from.Number == 0 {
		p.whole.from = batch.Base()
	}
	for i := range window {
		p.slots <- pb.NewTransferClient(conns[i%len(conns)])
	}
	r.state.Update(func() { r.owed.begin(p.whole) })
	if err = p.run(ctx); err == nil || !SendersFault(err) {
		r.state.Update(func() { clear(r.owed.requests) })
	}
	if err != nil {
		return fmt.Errorf("pull snapshot %d: %w", to.Number, err)
	}
	return nil
}

func (p *pull) run(ctx context.Context) (err error) {
	if p.spool, err = openSpool(p.catalog.FS(), p.dir, p.whole.id()); err != nil {
		return err
	}
	p.state.Update(func() { p.running, p.progress = p, Progress{Active: true, From: p.whole.from, To: p.whole.to} })
	defer p.state.Update(func() { p.running, p.progress.Active = nil, false })

	var fetching context.Context
	p.group, fetching = errgroup.WithContext(ctx)
	p.start(fetching, p.whole)
	if err = p.group.Wait(); err == nil {
		err = p.batch.Commit(ctx, p.whole.to)
	}
	// Segments that are wrong under a right checksum would fail every later attempt.
	if err == nil || errors.Is(err, catalog.ErrDigest) || errors.Is(err, catalog.ErrRecord) {
		p.spool.clear()
	}
	return err
}

// start sets about a range, and all the ranges into which its segment divides it.
func (p *pull) start(ctx context.Context, q request) {
	p.group.Go(func() error {
		var client pb.TransferClient
		select {
		case client = <-p.slots:
			defer func() { p.slots <- client }()
		case <-ctx.Done():
			return ctx.Err()
		}
		segment, err := p.obtain(ctx, client, q)
		if err != nil {
			return err
		}
		for _, rest := range segment.rest {
			p.start(ctx, request{q.from, q.to, rest})
		}
		return p.apply(ctx, segment)
	})
}

// obtain returns a segment from the spool, fetching it first if need be.
func (p *pull) obtain(ctx context.Context, client pb.TransferClient, q request) (*parsed, error) {
	id := q.id()
	kept := p.spool.load(id)
	if segment, err := parse(q, kept); err == nil {
		p.state.Update(func() { p.spooled[id] = true; p.progress.ResumedBytes += int64(len(kept)) })
		return segment, nil
	}
	p.state.Update(func() { p.owed.requests[id] = q })
	for range fetchTries {
		reply, err := p.ask(ctx, client, q)
		if status.Code(err) == codes.FailedPrecondition {
			return nil, fmt.Errorf("%w, which is %d", ErrNoBase, q.from.Number)
		} else if err != nil {
			return nil, err
		}
		receivedBytes.Add(float64(len(reply.Segment)))
		segment, err := parse(q, reply.Segment)
		if err != nil {
			continue
		}
		p.state.Update(func() { delete(p.owed.requests, id); p.owed.got++ })
		if err := p.checkRoom(); err != nil {
			return nil, err
		}
		if err := p.spool.save(id, reply.Segment); err != nil {
			return nil, err
		}
		p.state.Update(func() { p.spooled[id] = true; p.progress.Bytes += int64(len(reply.Segment)) })
		return segment, nil
	}
	return nil, ErrDamaged
}

func (p *pull) ask(ctx context.Context, client pb.TransferClient, q request) (*pb.SegmentReply, error) {
	p.state.Update(func() {
		if p.asking++; p.asking == 1 {
			p.quietSince = time.Now()
		}
	})
	defer p.state.Update(func() { p.asking, p.quietSince = p.asking-1, time.Now() })
	return client.Segment(ctx, q.message())
}

func (p *pull) checkRoom() error {
	if progress := p.Progress(); progress.Bytes+progress.ResumedBytes < smallTransfer {
		return nil
	}
	if usage, err := p.catalog.FS().GetDiskUsage(p.dir); err == nil && usage.AvailBytes < diskReserve {
		return fmt.Errorf("%s: %w: under %d MiB are free", p.dir, syscall.ENOSPC, diskReserve>>20)
	}
	return nil
}

func (p *pull) apply(ctx context.Context, segment *parsed) error {
	if err := p.workers.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.workers.Release(1)
	if err := p.checkRoom(); err != nil {
		return err
	}
	var count int
	defer p.state.Update(func() { p.progress.Records += int64(count) })
	fill := func(put func(key, value []byte) error) (err error) {
		count, err = segment.each(put)
		return err
	}
	if from := p.whole.from; from.Number > 0 && from.Number < p.batch.Base().Number {
		return p.batch.WriteSince(ctx, from, segment.covers, fill)
	}
	return p.batch.Write(segment.covers, fill)
}

// await returns the answer to a neighbour's request once the running pull has
// it. It returns nil when there is no pull of that snapshot, or no longer one.
func (r *Receiver) await(ctx context.Context, q request) []byte {
	id := q.id()
	var from *pull
	r.state.AwaitFor(ctx, relayWait, func() bool {
		p := r.running
		if p == nil || !p.whole.to.Same(q.to) {
			return true
		}
		if p.spooled[id] {
			from = p
		}
		return from != nil
	})
	if from == nil {
		return nil
	}
	return from.spool.load(id)
}
