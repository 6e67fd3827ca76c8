// Package relay passes on blocks that many workers want at about the same time. It
// reads each from its owner once, and holds it in memory for a few seconds.
//
// A relay sends only blocks that are hydrated, and gives no verdicts. Whatever it
// leaves out, for any reason, the reader asks of the owners.
package relay

import (
	"bytes"
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/lru"
	"farsnap/internal/model/block"
	"farsnap/internal/reader/site"
	"farsnap/internal/rpc/pb"
)

const (
	// lifetime is how long a frame is served before its owner is asked again. Owners
	// choose what to evict by the jobs that they see.
	lifetime      = 10 * time.Second
	frameOverhead = 256
	// maxCallBytes bounds the contents that one call waits for, and so holds.
	maxCallBytes = 16 << 20
	maxFlights   = 1 << 14
)

// Relay is safe for concurrent use.
type Relay struct {
	site       *site.Site
	ctx        context.Context // of the flights, which outlast the call that starts them
	cacheBytes int64

	mu      sync.Mutex
	flights map[block.ID]*flight
	cache   *lru.Sized[block.ID, *flight] // of those that landed with a frame
}

// flight is one read of a block from the stores.
type flight struct {
	landed chan struct{}
	frame  mem.Buffer // nil if they didn't send it
	digest func() block.Digest
	until  time.Time
}

// New returns a relay that works until ctx ends.
func New(ctx context.Context, s *site.Site, cacheBytes int64) *Relay {
	return &Relay{
		site: s, ctx: ctx, cacheBytes: cacheBytes, flights: map[block.ID]*flight{},
		cache: lru.NewSized[block.ID](func(f *flight) int64 { return int64(f.frame.Len()) + frameOverhead }),
	}
}

// Read sends the blocks' frames in order, and heartbeats while it waits. A popular ask
// gets them from other relays.
func (r *Relay) Read(ctx context.Context, ask site.Ask, ids []block.ID, send func(*pb.Reply) error) error {
	return r.serve(ctx, ask, ids, send, func(out *pb.Reply, f *flight) { out.Add(f.frame, len(ids)) })
}

// Vouch is Read with the frames' digests in their place.
func (r *Relay) Vouch(ctx context.Context, ask site.Ask, ids []block.ID, send func(*pb.Reply) error) error {
	return r.serve(ctx, ask, ids, send, func(out *pb.Reply, f *flight) {
		digest := f.digest()
		out.Fields().Digests = append(out.Fields().Digests, digest[:]...)
	})
}

func (r *Relay) serve(ctx context.Context, ask site.Ask, ids []block.ID, send func(*pb.Reply) error, add func(*pb.Reply, *flight)) (err error) {
	ask.HydratedOnly = true
	for len(ids) > 0 && err == nil {
		var some []block.ID
		some, ids = block.Cut(ids, maxCallBytes)
		err = sendAll(ctx, r.join(ask, some), send, add)
	}
	return err
}

// join returns the blocks' flights, and starts those that are lacking and have room.
func (r *Relay) join(ask site.Ask, ids []block.ID) []*flight {
	var started []block.ID
	flights, mine, now := make([]*flight, 0, len(ids)), map[block.ID]*flight{}, time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range ids {
		f, found := r.cache.Peek(id)
		if !found || now.After(f.until) {
			f, found = r.flights[id]
		}
		if !found && len(r.flights) >= maxFlights {
			continue
		} else if !found {
			f = &flight{landed: make(chan struct{})}
			r.flights[id], mine[id], started = f, f, append(started, id)
		}
		flights = append(flights, f)
	}
	if len(started) > 0 {
		go func() {
			_, _ = r.site.ReadStores(r.ctx, ask, started, func(frame block.Frame) {
				r.land(frame.ID(), mine[frame.ID()], bytes.Clone(frame))
			})
			for id, f := range mine {
				r.land(id, f, nil)
			}
		}()
	}
	return flights
}

// land ends a flight, unless it has ended.
func (r *Relay) land(id block.ID, f *flight, frame block.Frame) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.flights[id] != f {
		return
	}
	delete(r.flights, id)
	defer close(f.landed)
	if frame != nil {
		f.frame, f.digest, f.until = mem.SliceBuffer(frame), sync.OnceValue(frame.Digest), time.Now().Add(lifetime)
		r.cache.Add(id, f)
		r.cache.Trim(r.cacheBytes)
	}
}

func sendAll(ctx context.Context, flights []*flight, send func(*pb.Reply) error, add func(*pb.Reply, *flight)) error {
	beat := time.NewTicker(pb.Heartbeat)
	defer beat.Stop()
	var out pb.Reply
	for len(flights) > 0 {
		select {
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		case <-flights[0].landed:
			if flights[0].frame != nil {
				add(&out, flights[0])
			}
			if flights = flights[1:]; !out.Full() && len(flights) > 0 {
				continue
			}
		case <-beat.C:
		}
		if err := send(&out); err != nil {
			return err
		}
		out = pb.Reply{}
	}
	return nil
}
