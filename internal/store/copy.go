package store

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/store/disk"
)

const (
	putBytes = 2 << 20
	// directBytes are worth a connection of their own. So are smaller puts that come fast. Among many stores, few do either.
	directBytes = putBytes
	// directRest is how long puts keep to the shared connection, once that has done what a direct one couldn't.
	directRest = time.Minute
)

// rest is how many times as long as it works a copier rests, while there are reads.
type rest int

const (
	noRest     rest = 0
	repairRest rest = 3
)

// after takes no put for over a second's work: the rest of a longer one was a wait, or a pause of either store.
func (r rest) after(put time.Duration) time.Duration { return time.Duration(r) * min(put, time.Second) }

func (r *roster) byHolder(ids []block.ID, lostAfter time.Duration) map[*peer][]block.ID {
	shares := map[*peer][]block.ID{}
	for _, id := range ids {
		for _, p := range r.holders(id, lostAfter) {
			shares[p] = append(shares[p], id)
		}
	}
	return shares
}

// copier gives this store's frames to another.
type copier struct{ *commons }

// offer sends a store those of the blocks that it lacks. Terms returns each request, without its frames.
func (c *copier) offer(ctx context.Context, p *peer, ids []block.ID, r rest, terms func() *pb.StoreFrames) error {
	lacking, err := p.lacks(ctx, ids, false)
	if err != nil {
		return err
	}
	return c.give(ctx, p, lacking, r, terms)
}

// lacks returns those of the blocks that aren't on the store's disk, or if checked, that it can't read there.
func (p *peer) lacks(ctx context.Context, ids []block.ID, checked bool) ([]block.ID, error) {
	missing, unsure, err := p.look(ctx, ids, &pb.BlockRequest{Checked: checked})
	return append(missing, unsure...), err
}

// look is lacks, but sets apart those that may be on a disk which the store can't read just now.
func (p *peer) look(ctx context.Context, ids []block.ID, request *pb.BlockRequest) (missing, unsure []block.ID, err error) {
	ctx, cancel := p.whileAnswering(ctx)
	defer cancel()
	request.Ids, request.HydratedOnly, request.Store = block.PackIDs(ids), true, p.name
	stream, err := p.client.Hydrate(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	err = receive(stream, func(r *pb.BlockReply) error {
		some, missingErr := block.UnpackIDs(r.Missing)
		others, unsureErr := block.UnpackIDs(r.Unsure)
		missing, unsure = append(missing, some...), append(unsure, others...)
		return cmp.Or(missingErr, unsureErr)
	})
	return missing, unsure, err
}

// give leaves out the blocks that have gone, or can't be read just now.
func (c *copier) give(ctx context.Context, p *peer, lacking []block.ID, r rest, terms func() *pb.StoreFrames) error {
	_, err := c.giveReadable(ctx, p, lacking, r, terms)
	return err
}

// giveReadable is give, and returns the blocks that it has left out though they may be here.
func (c *copier) giveReadable(ctx context.Context, p *peer, lacking []block.ID, r rest, terms func() *pb.StoreFrames) (unread []block.ID, err error) {
	for len(lacking) > 0 && err == nil {
		started := time.Now()
		lacking, err = c.giveSome(ctx, p, lacking, terms(), &unread)
		if c.reading.Load() > 0 {
			monitor.Sleep(ctx, r.after(time.Since(started)))
		}
	}
	return unread, err
}

// giveSome makes one put, and returns the blocks that are left. If this store begins to retire meanwhile,
// that is all of them: the put may be waiting for a busy disk's spare time, and the next one won't.
func (c *copier) giveSome(ctx context.Context, p *peer, ids []block.ID, request *pb.StoreFrames, unread *[]block.ID) (left []block.ID, err error) {
	ctx, done := p.whileAnswering(ctx)
	defer done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if request.Retiring = c.staying.Err() != nil; !request.Retiring {
		defer context.AfterFunc(c.staying, cancel)()
	}
	var frames mem.BufferSlice
	left = ids
	for size := 0; len(left) > 0 && size < putBytes; left = left[1:] {
		// This comes first, or a wrong frame could be read just before the recheck replaces it.
		request.Unchecked = request.Unchecked || !request.Fresh && c.recheck.doubts(left[:1])
		frame, use := c.peek(left[0])
		if frame == nil {
			if !c.disk.Lacks(left[0]) {
				*unread = append(*unread, left[0])
			}
			continue
		}
		request.Jobs, request.Shared = append(request.Jobs, use.Job), append(request.Shared, use.Shared)
		frames, size = append(frames, frame), size+frame.Len()
	}
	if err = p.put(ctx, frames, request); err != nil && !request.Retiring && c.staying.Err() != nil {
		return ids, nil
	}
	return left, err
}

// put frees the frames.
func (p *peer) put(ctx context.Context, frames mem.BufferSlice, request *pb.StoreFrames) error {
	failed := p.directFailed.Load()
	resting := failed != nil && time.Since(*failed) < directRest
	if resting || frames.Len() < directBytes && !p.health.Outgrows(frames.Len()) {
		return putOn(ctx, p.client, frames, request)
	}
	frames.Ref()
	err := putOn(ctx, p.direct, frames, request)
	if status.Code(err) != codes.Unavailable {
		frames.Free()
	} else if err = putOn(ctx, p.client, frames, request); status.Code(err) != codes.Unavailable {
		p.directFailed.Store(new(time.Now()))
	}
	return err
}

func putOn(ctx context.Context, client pb.StoreClient, frames mem.BufferSlice, request *pb.StoreFrames) error {
	stream, err := client.Put(ctx)
	if err != nil {
		frames.Free()
		return err
	}
	// When a send fails, the reply says why.
	_ = stream.SendMsg(wire.Gathered{Message: request, Field: pb.FramesField, Pieces: frames})
	_, err = stream.CloseAndRecv()
	return err
}

// peek returns a frame, or nil, without making it any more likely to stay.
func (c *copier) peek(id block.ID) (mem.Buffer, disk.Use) {
	if frame, e := c.hot.take(id); frame != nil {
		return frame, e.use()
	}
	return c.disk.Lend(id, disk.Cached)
}
