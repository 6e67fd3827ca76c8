// Package feed passes what many workers read down a tree of stores and workers, so that the
// stores' load doesn't grow with the workers.
//
// The unit is a pack: the frames of one segment of a reading list or of a popular file. A
// machine that is asked for a pack that it lacks takes it from its own parents, once for
// all who ask. Stores are the roots. Parents rank before their children, so no cycle forms.
//
// A feed is a hint. Whatever it fails to bring, a view asks of the stores.
package feed

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/lru"
	"farsnap/internal/model/list"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

const (
	// packLifetime is how long a pack is passed on. Stores choose what to evict by the reads
	// that they see, and a pack may lack blocks that have been hydrated since.
	packLifetime = time.Minute
	// flightTimeout bounds all tries for one pack.
	flightTimeout = 20 * time.Second
	maxFlights    = 192
	packOverhead  = 1 << 10
)

var (
	errBusy   = status.Error(codes.ResourceExhausted, "this machine is passing on all that it may")
	errBehind = status.Error(codes.FailedPrecondition, "this machine has yet to come to that pack")
)

// flight is one pack, on its way or landed.
type flight struct {
	landed chan struct{}
	pack   *Pack
	err    error

	// These are guarded by Packs.mu.
	sends   int
	expired bool // it is held only to spare its store making it again
}

// Packs is a machine's part in feeds: the packs that it holds, and those that it is fetching.
// It is safe for concurrent use.
type Packs struct {
	ctx      context.Context // of the flights, which outlast the call that starts them
	site     Site
	capacity int64
	fetch    func(context.Context, list.Segment, string) (*Pack, error)
	// maySend, if set, may refuse a child. It gets the pack's flight, if there is one, and runs under mu.
	maySend func(list.Segment, *pb.PackRequest, *flight) error
	sent    func(bytes int)
	gauge   *gauge // nil on a worker
	beats   *beats

	mu      sync.Mutex
	flights map[list.Segment]*flight
	held    *lru.Sized[list.Segment, *flight]
}

func newPacks(ctx context.Context, s Site, capacity int64, fetch func(context.Context, list.Segment, string) (*Pack, error)) *Packs {
	return &Packs{
		ctx: ctx, site: s, capacity: capacity, fetch: fetch, beats: newBeats(s), flights: map[list.Segment]*flight{},
		held: lru.NewSized[list.Segment](func(f *flight) int64 { return f.pack.Size() + packOverhead }),
	}
}

// Get returns a segment's pack, for a job on this machine.
func (p *Packs) Get(ctx context.Context, segment list.Segment, job string) (*Pack, error) {
	p.mu.Lock()
	f, err := p.joinLocked(segment, job)
	p.mu.Unlock()
	if err != nil {
		return nil, err
	}
	select {
	case <-f.landed:
		return f.pack, f.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (p *Packs) findLocked(segment list.Segment) *flight {
	if f, found := p.held.Get(segment); found && !f.expired {
		return f
	}
	return p.flights[segment]
}

func (p *Packs) joinLocked(segment list.Segment, job string) (*flight, error) {
	if f := p.findLocked(segment); f != nil {
		return f, nil
	} else if len(p.flights) >= maxFlights {
		return nil, errBusy
	}
	f := &flight{landed: make(chan struct{})}
	p.flights[segment] = f
	go p.fly(segment, job, f)
	return f, nil
}

func (p *Packs) fly(segment list.Segment, job string, f *flight) {
	ctx, cancel := site.WithTimeout(p.ctx, flightTimeout, p.site.Stretch)
	defer cancel()
	f.pack, f.err = p.fetch(ctx, segment, job)
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.flights, segment)
	close(f.landed)
	if f.err != nil || p.capacity == 0 {
		return
	}
	p.held.Add(segment, f)
	p.held.Trim(p.capacity)
	landed := f.landed // The timer must not keep the pack in memory.
	time.AfterFunc(packLifetime, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if held, found := p.held.Peek(segment); found && held.landed == landed {
			if held.expired = true; held.pack.recipe.codec == stored {
				p.held.Remove(segment)
			}
		}
	})
}

// made returns the pack that this store last recoded of a segment, if that will do.
func (p *Packs) made(segment list.Segment, wanted recipe) *Pack {
	p.mu.Lock()
	defer p.mu.Unlock()
	if f, found := p.held.Peek(segment); found && f.pack.recipe.serves(wanted) {
		return f.pack
	}
	return nil
}

// Answer returns the bytes of the pack that a child asks for. It calls heartbeat while it waits.
func (p *Packs) Answer(ctx context.Context, request *pb.PackRequest, heartbeat func() error) ([]byte, error) {
	segment, err := request.Segment.Checked()
	if err != nil {
		return nil, err
	}
	f, err := p.admit(segment, request)
	if err != nil {
		return nil, err
	}
	if err := p.beats.await(ctx, f.landed, request.Caller, heartbeat); err != nil {
		return nil, err
	} else if f.err != nil {
		return nil, status.Errorf(codes.NotFound, "no pack: %v", f.err)
	}
	p.sent(len(f.pack.bytes))
	return f.pack.bytes, nil
}

func (p *Packs) admit(segment list.Segment, request *pb.PackRequest) (*flight, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.maySend != nil {
		if err := p.maySend(segment, request, p.findLocked(segment)); err != nil {
			return nil, err
		}
	}
	f, err := p.joinLocked(segment, request.Job)
	if err == nil {
		f.sends++
	}
	return f, err
}
