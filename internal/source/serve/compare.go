package serve

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/base/stuck"
	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/link"
)

// compareReaders bounds the reads of all stores' comparisons together.
const compareReaders = 16

const (
	// A read gives up its place among those after slowRead. After hungRead its file counts as unreadable.
	slowRead, hungRead = time.Second, time.Minute
	maxHungReads       = 256
)

// Outlook says, while the Holds are incomplete, whether that matters and whether it will pass.
type Outlook interface {
	// KnowsAllTreesInUse reports whether no job reads from a hold that is missing.
	KnowsAllTreesInUse() bool
	MayLearnHoldsSoon() bool
}

// Comparer serves `farsnap verify --contents`. Only hashes cross the link, and the
// blocks that differ.
type Comparer struct {
	pb.UnimplementedComparerServer
	files   *Files
	link    *link.Server
	outlook Outlook
	readers chan struct{}
	calls   *stuck.Calls
	reads   *rate.Limiter // follows the link's cap on reads
}

// NewComparer returns one that shares the server's link and caps.
func NewComparer(files *Files, server *link.Server, outlook Outlook) *Comparer {
	return &Comparer{
		files: files, link: server, outlook: outlook, readers: make(chan struct{}, compareReaders),
		calls: stuck.New("the source's disk", hungRead, maxHungReads), reads: rate.NewLimiter(rate.Inf, block.Size),
	}
}

// Compare implements pb.ComparerServer.
func (c *Comparer) Compare(request *pb.CompareRequest, stream pb.Comparer_CompareServer) error {
	ids, err := block.UnpackIDs(request.Ids)
	if err != nil || len(request.Sums) != len(ids)*block.SumSize {
		return status.Error(codes.InvalidArgument, "a comparison needs one sum for each block")
	}
	var mu sync.Mutex // for the stream and the totals
	totals := &pb.CompareReply{}
	var hung sync.Map // of stubs
	group, ctx := errgroup.WithContext(stream.Context())
	group.SetLimit(compareReaders)
	for i, id := range ids {
		group.Go(func() error {
			frame, err := block.Frame(nil), stuck.ErrHung
			if _, known := hung.Load(id.Stub); !known {
				frame, err = c.compare(ctx, id, block.Sum(request.Sums[i*block.SumSize:]))
			}
			if errors.Is(err, stuck.ErrHung) {
				hung.Store(id.Stub, nil)
			}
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
func (c *Comparer) compare(ctx context.Context, id block.ID, sum block.Sum) (block.Frame, error) {
	data, err := c.readInTurn(ctx, id)
	if err != nil || block.SumOf(data) == sum {
		return nil, err
	}
	frame := block.Seal(nil, id, data, block.Fast)
	return frame, c.link.PaceTree(ctx, len(frame))
}

func (c *Comparer) readInTurn(ctx context.Context, id block.ID) ([]byte, error) {
	select {
	case c.readers <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	leave := sync.OnceFunc(func() { <-c.readers })
	defer leave()
	c.link.GiveWay()
	c.reads.SetLimit(cmp.Or(rate.Limit(c.link.Load().Limits.GetReadBytesPerSecond()), rate.Inf))
	if err := c.reads.WaitN(ctx, id.Len()); err != nil {
		return nil, err
	}
	defer time.AfterFunc(slowRead, leave).Stop()
	for {
		try, cancel := context.WithCancel(ctx)
		data, err := stuck.Get(try, c.calls, func() ([]byte, error) { return c.read(try, id) })
		if cancel(); !errors.Is(err, stuck.ErrHung) || !c.files.Holds().Incomplete || !c.outlook.MayLearnHoldsSoon() {
			return data, err
		}
	}
}

func (c *Comparer) read(ctx context.Context, id block.ID) ([]byte, error) {
	file, err := c.Open(ctx, id.Stub)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, id.Len())
	if n, err := file.ReadAt(data, id.Offset()); n < len(data) {
		return nil, cmp.Or(err, io.ErrUnexpectedEOF)
	}
	return data, nil
}

// Open prefers the newest snapshot. Jobs' reads go to the oldest that has the stub, so
// whatever gave them wrong bytes may still be in that one's page cache.
func (c *Comparer) Open(ctx context.Context, stub tree.Stub) (driver.Reader, error) {
	if file, err := c.files.openIn(ctx, c.files.Index, c.files.Holds().Snapshots.Newest(), stub); err == nil {
		return file, nil
	}
	for {
		before := c.files.Holds()
		file, err := c.files.Open(ctx, stub)
		if errors.Is(err, ErrUnsure) && c.outlook.KnowsAllTreesInUse() {
			if c.files.Holds() != before { // A recovery may have ended during the search.
				continue
			}
			return nil, driver.ErrGone
		}
		if !errors.Is(err, ErrUnsure) || !c.outlook.MayLearnHoldsSoon() || !monitor.Sleep(ctx, time.Second) {
			return file, err
		}
	}
}
