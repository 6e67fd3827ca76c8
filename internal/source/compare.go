package source

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

const (
	// compareReaders bounds the reads of all stores' comparisons together.
	compareReaders = 16
	// comparePatience is time enough for a destination that is up to call, and for a small recovery.
	comparePatience = 30 * time.Second
)

// comparer serves `farsnap verify --contents`. Only hashes cross the link, and the
// blocks that differ.
type comparer struct {
	pb.UnimplementedComparerServer
	daemon  *daemon
	readers chan struct{}
	reads   *rate.Limiter // follows the link's cap on reads
}

func newComparer(s *daemon) *comparer {
	return &comparer{daemon: s, readers: make(chan struct{}, compareReaders), reads: rate.NewLimiter(rate.Inf, block.Size)}
}

// Compare implements pb.ComparerServer.
func (c *comparer) Compare(request *pb.CompareRequest, stream pb.Comparer_CompareServer) error {
	ids, err := block.UnpackIDs(request.Ids)
	if err != nil || len(request.Sums) != len(ids)*block.SumSize {
		return status.Error(codes.InvalidArgument, "a comparison needs one sum for each block")
	}
	limit := rate.Inf
	if capped := c.daemon.link.Report().Limits.GetReadBytesPerSecond(); capped > 0 {
		limit = rate.Limit(capped)
	}
	c.reads.SetLimit(limit)

	var mu sync.Mutex // for the stream and the totals
	totals := &pb.CompareReply{}
	group, ctx := errgroup.WithContext(stream.Context())
	group.SetLimit(compareReaders)
	for i, id := range ids {
		group.Go(func() error {
			frame, err := c.compare(ctx, id, block.Sum(request.Sums[i*block.SumSize:]))
			if ctx.Err() != nil {
				return ctx.Err()
			}
			mu.Lock()
			defer mu.Unlock()
			_, unreadable := errors.AsType[*readFailure](err)
			switch {
			case errors.Is(err, driver.ErrGone) && !unreadable:
				totals.NotHeld++
			case err != nil:
				totals.Unreadable++
			case frame != nil:
				return stream.Send(&pb.CompareReply{Frame: frame})
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return stream.Send(totals)
}

// compare returns the block's frame if its contents don't have that sum.
func (c *comparer) compare(ctx context.Context, id block.ID, sum block.Sum) (block.Frame, error) {
	select {
	case c.readers <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	data, err := c.read(ctx, id)
	<-c.readers
	if err != nil || block.SumOf(data) == sum {
		return nil, err
	}
	frame := block.Seal(nil, id, data, block.Fast)
	return frame, c.daemon.link.PaceTree(ctx, len(frame))
}

func (c *comparer) read(ctx context.Context, id block.ID) ([]byte, error) {
	c.daemon.link.GiveWay()
	file, err := c.open(ctx, id.Stub)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := c.reads.WaitN(ctx, id.Len()); err != nil {
		return nil, err
	}
	data := make([]byte, id.Len())
	if n, err := file.ReadAt(data, id.Offset()); n < len(data) {
		return nil, cmp.Or(err, io.ErrUnexpectedEOF)
	}
	return data, nil
}

// open prefers the newest snapshot. Jobs' reads go to the oldest that has the stub, so
// whatever gave them wrong bytes may still be in that one's page cache.
func (c *comparer) open(ctx context.Context, stub tree.Stub) (driver.Reader, error) {
	if file, err := c.daemon.openIn(ctx, c.daemon.catalog, c.daemon.readable.Load().snapshots.Newest(), stub); err == nil {
		return file, nil
	}
	for {
		before := c.daemon.readable.Load()
		file, err := c.daemon.openStub(ctx, stub)
		if errors.Is(err, errRecovering) && c.daemon.knowsAllTreesInUse() {
			if c.daemon.readable.Load() != before { // A recovery may have ended during the search.
				continue
			}
			return nil, driver.ErrGone
		}
		if !errors.Is(err, errRecovering) || !c.daemon.mayLearnHoldsSoon() || !monitor.Sleep(ctx, time.Second) {
			return file, err
		}
	}
}

// knowsAllTreesInUse reports whether the catalog has the head and the pins' holds of every destination. Any other
// hold is kept only for pins that a site may have lost, so no job reads from it.
func (s *daemon) knowsAllTreesInUse() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.loop.placed && !s.loop.recovering && !s.loop.restoring && s.spare == nil && s.catalog.Damage() == nil &&
		!slices.ContainsFunc(s.knownNamesLocked(), func(name string) bool {
			c := s.contacts[name]
			return !s.ledger.Destinations[name].GetRetired() &&
				(c == nil || !c.inStep || c.apart || c.head.Number == 0 || !s.history.Has(c.head) || slices.ContainsFunc(c.needs, s.lostLocked))
		})
}

// mayLearnHoldsSoon reports whether the source has only just started, or begun a recovery, and waits for more than an
// absent site. A doubt that outlasts this may last for as long as a pin, a conflict or an outage.
func (s *daemon) mayLearnHoldsSoon() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	onlyAbsent := s.loop.placed && !s.loop.recovering && !s.loop.restoring && len(s.unheardLocked()) > 0 && s.catalog.Damage() == nil
	return !onlyAbsent && min(time.Since(s.started), time.Since(s.loop.recoveryBegan)) < comparePatience
}
