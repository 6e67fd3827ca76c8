package store

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
)

const (
	// maxQueuedCopies bounds the second copies that wait. Past it, a repair pass
	// finds them.
	maxQueuedCopies = 1 << 18
	copiers         = 4
	copyBatch       = 1024
	copyLinger      = 20 * time.Millisecond
	putBytes        = 2 << 20
	// directBytes are worth a connection of their own. Among many stores, few shares are so large.
	directBytes = putBytes
	// While there are reads, copying rests this many times as long as it works.
	restFactor = 3
)

type freshBlock struct {
	id     block.ID
	queued time.Time
}

func (s *Store) queueCopy(id block.ID) {
	r := s.roster.Load()
	if r.site.GetCopies() <= 1 && len(r.holders(id, s.timing.copiesLost)) == 0 {
		return
	}
	s.uncopied.Add(1)
	select {
	case s.copies <- freshBlock{id, time.Now()}:
	default:
		for _, p := range r.holders(id, s.timing.copiesLost) {
			p.owed.Store(true)
		}
		s.uncopied.Add(-1)
	}
}

// copyFresh gives blocks that have just crossed the link to their other holders.
func (s *Store) copyFresh(ctx context.Context) {
	for {
		var oldest freshBlock
		select {
		case <-ctx.Done():
			return
		case oldest = <-s.copies:
		}
		ids := []block.ID{oldest.id}
		late := time.AfterFunc(s.timing.copyLate-time.Since(oldest.queued), func() { s.late.Add(1) })
		monitor.Sleep(ctx, copyLinger)
		for more := true; more && len(ids) < copyBatch; {
			select {
			case next := <-s.copies:
				ids = append(ids, next.id)
			default:
				more = false
			}
		}
		r := s.roster.Load()
		// In an outage, what a full store would evict for them can't be fetched again.
		terms := func() *pb.StoreFrames { return &pb.StoreFrames{IfRoom: !s.link.Answers(ctx), Thin: r.retiring} }
		for p, share := range r.byHolder(ids, s.timing.copiesLost) {
			if err := s.offer(ctx, p, share, terms); err != nil && status.Code(err) != codes.ResourceExhausted {
				p.owed.Store(true)
			}
		}
		if !late.Stop() {
			s.late.Add(-1)
		}
		s.uncopied.Add(-int64(len(ids)))
	}
}

func (r *roster) byHolder(ids []block.ID, lostAfter time.Duration) map[*peer][]block.ID {
	shares := map[*peer][]block.ID{}
	for _, id := range ids {
		for _, p := range r.holders(id, lostAfter) {
			shares[p] = append(shares[p], id)
		}
	}
	return shares
}

// offer sends a store those of the blocks that it lacks. Terms returns each request, without its frames.
func (s *Store) offer(ctx context.Context, p *peer, ids []block.ID, terms func() *pb.StoreFrames) error {
	lacking, err := p.lacks(ctx, ids, false)
	if err != nil {
		return err
	}
	return s.give(ctx, p, lacking, terms)
}

// lacks returns those of the blocks that aren't on the store's disk, or if checked, that it can't read there.
func (p *peer) lacks(ctx context.Context, ids []block.ID, checked bool) ([]block.ID, error) {
	ctx, cancel := p.whileUp(ctx)
	defer cancel()
	stream, err := p.client.Hydrate(ctx, &pb.BlockRequest{Ids: block.PackIDs(ids), HydratedOnly: true, Store: p.name, Checked: checked})
	if err != nil {
		return nil, err
	}
	var packed []byte
	if err := receive(stream, func(r *pb.BlockReply) error { packed = append(packed, r.Missing...); return nil }); err != nil {
		return nil, err
	}
	return block.UnpackIDs(packed)
}

func (s *Store) give(ctx context.Context, p *peer, lacking []block.ID, terms func() *pb.StoreFrames) (err error) {
	ctx, cancel := p.whileUp(ctx)
	defer cancel()
	for len(lacking) > 0 && err == nil {
		request := terms()
		started := time.Now()
		var frames mem.BufferSlice
		for size := 0; len(lacking) > 0 && size < putBytes; lacking = lacking[1:] {
			frame := s.peek(lacking[0])
			frames, size = append(frames, frame), size+frame.Len()
		}
		err = p.put(ctx, frames, request)
		if s.reading.Load() > 0 {
			monitor.Sleep(ctx, restFactor*time.Since(started))
		}
	}
	return err
}

// put frees the frames.
func (p *peer) put(ctx context.Context, frames mem.BufferSlice, request *pb.StoreFrames) error {
	client := p.client
	if frames.Len() >= directBytes {
		client = p.direct
	}
	stream, err := client.Put(ctx)
	if err != nil {
		return err
	}
	// When a send fails, the reply says why.
	_ = stream.SendMsg(wire.Gathered{Message: request, Field: pb.FramesField, Pieces: frames})
	_, err = stream.CloseAndRecv()
	return err
}

// peek returns a frame, or an empty buffer, without making it any more likely to stay.
func (s *Store) peek(id block.ID) mem.Buffer {
	if e := s.hot.peek(id); e != nil {
		return e.buffer
	}
	buffer := wire.Buffers().Get(block.HeaderSize + id.Len())
	frame, _, _ := s.disk.GetInto(*buffer, id)
	*buffer = append((*buffer)[:0], frame...) // It is there already, unless it was too long.
	return mem.NewBuffer(buffer, wire.Buffers())
}
