package site

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/block"
	"farsnap/internal/wire"
	"farsnap/internal/wire/pb"
)

// callBlocks is the most blocks that a store takes in one call.
const callBlocks = 8192

// framesField is the number of pb.BlockReply's frames.
const framesField = 1

// Ask says on whose behalf blocks are wanted, and how urgently.
type Ask struct {
	Class pb.Class
	Job   string
	// HydratedOnly fetches nothing, and reports what is lacking as Missing.
	HydratedOnly bool
}

// Outcome sums up the stores' replies; pb.BlockReply explains the fields.
type Outcome struct {
	Missing, Gone, Failed                   []block.ID
	ColdBytes, PulledBytes, PulledWireBytes int64
}

// Read gets blocks from their owners, or from whoever stands in for them. It
// calls deliver, from several goroutines, with each frame that has passed its
// checksum and was asked for. deliver must copy a frame to keep it. Without an
// error, every block has been delivered or is listed in the outcome.
func (s *Site) Read(ctx context.Context, ask Ask, ids []block.ID, deliver func(block.Frame)) (Outcome, error) {
	e := errand{site: s, ask: ask, open: pb.StoreClient.Read, deliver: deliver}
	return e.run(ctx, ids)
}

// Hydrate has the stores fetch blocks, and waits until they are on disk.
func (s *Site) Hydrate(ctx context.Context, ask Ask, ids []block.ID) (Outcome, error) {
	e := errand{site: s, ask: ask, open: pb.StoreClient.Hydrate}
	return e.run(ctx, ids)
}

// errand is one Read or Hydrate.
type errand struct {
	site    *Site
	ask     Ask
	open    func(pb.StoreClient, context.Context, *pb.BlockRequest, ...grpc.CallOption) (pb.Store_ReadClient, error)
	deliver func(block.Frame) // nil in a Hydrate

	mu      sync.Mutex
	outcome Outcome
	err     error
}

func (e *errand) run(ctx context.Context, ids []block.ID) (Outcome, error) {
	e.route(ctx, ids)
	return e.outcome, e.err
}

// route sends each block to the first store in its order that isn't suspect.
func (e *errand) route(ctx context.Context, ids []block.ID) {
	for len(ids) > 0 {
		l, err := e.site.await(ctx, func(l *layout) bool { return len(l.stores) > 0 })
		if err == nil && (ctx.Err() != nil || e.site.ctx.Err() != nil) {
			err = errors.Join(context.Cause(ctx), e.site.ctx.Err())
		}
		if err != nil {
			e.fail(err)
			return
		}
		shares := map[int][]block.ID{}
		for _, id := range ids {
			store := l.ring.Best(id, func(i int) bool { return !l.stores[i].suspect.Load() })
			shares[store] = append(shares[store], id)
		}
		ids = shares[-1]
		delete(shares, -1)
		var calls sync.WaitGroup
		for store, share := range shares {
			if len(shares) == 1 {
				e.visit(ctx, l.stores[store], share)
			} else {
				calls.Go(func() { e.visit(ctx, l.stores[store], share) })
			}
		}
		calls.Wait()
		if len(ids) > 0 {
			pause(ctx, retryPause)
		}
	}
}

// visit asks one store, and routes again what it leaves undone.
func (e *errand) visit(ctx context.Context, p *peer, ids []block.ID) {
	for chunk := range slices.Chunk(ids, callBlocks) {
		left, err := e.call(ctx, p, chunk)
		switch status.Code(err) {
		case codes.OK:
		case codes.PermissionDenied, codes.InvalidArgument, codes.Unimplemented:
			e.fail(err)
			return
		default:
			if ctx.Err() == nil {
				e.site.distrust(p)
			}
			e.route(ctx, left)
		}
	}
}

// call makes one call. With an error it returns the blocks still to ask for.
func (e *errand) call(ctx context.Context, p *peer, ids []block.ID) (left []block.ID, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(patience, cancel)
	defer silence.Stop()
	owed := make(map[block.ID]bool, len(ids))
	for _, id := range ids {
		owed[id] = true
	}
	request := &pb.BlockRequest{Ids: block.PackIDs(ids), Class: e.ask.Class, Job: e.ask.Job, HydratedOnly: e.ask.HydratedOnly}
	stream, err := e.open(pb.NewStoreClient(p.conn), ctx, request)
	reply := &pb.BlockReply{}
	lent := &wire.Lent{Message: reply, Field: framesField}
	for err == nil {
		if err = stream.RecvMsg(lent); err == nil {
			silence.Reset(patience)
			reply.Frames = lent.Bytes
			err = e.take(reply, owed)
		}
		lent.Release()
	}
	if errors.Is(err, io.EOF) && (e.deliver == nil || len(owed) == 0) {
		return nil, nil
	}
	return slices.DeleteFunc(slices.Clone(ids), func(id block.ID) bool { return !owed[id] }), err
}

// take handles one reply, and strikes the blocks that it settles off owed.
func (e *errand) take(reply *pb.BlockReply, owed map[block.ID]bool) error {
	for rest := reply.Frames; len(rest) > 0 && e.deliver != nil; {
		frame, after, err := block.Parse(rest)
		if err != nil {
			return err
		}
		if id := frame.ID(); owed[id] {
			delete(owed, id)
			e.deliver(frame)
		}
		rest = after
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	o := &e.outcome
	o.ColdBytes += reply.ColdBytes
	o.PulledBytes += reply.PulledBytes
	o.PulledWireBytes += reply.PulledWireBytes
	return errors.Join(settle(&o.Missing, reply.Missing, owed), settle(&o.Gone, reply.Gone, owed), settle(&o.Failed, reply.Failed, owed))
}

func settle(list *[]block.ID, packed []byte, owed map[block.ID]bool) error {
	ids, err := block.UnpackIDs(packed)
	for _, id := range ids {
		if owed[id] {
			delete(owed, id)
			*list = append(*list, id)
		}
	}
	return err
}

func (e *errand) fail(err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.err = err
}
