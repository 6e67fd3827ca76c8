package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/mem"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/store/link"
)

const (
	// sourceHedge is how long a second holder that is up can delay a fetch that a reader is
	// blocked on. What it has and this store lacks was evicted or damaged here.
	sourceHedge = 250 * time.Millisecond
	// peerTimeout is for the other calls to a store that is up, in case its disk hangs.
	peerTimeout = 10 * time.Second
)

// pull is a call to another store for some flights' blocks. It ends with the last of them.
type pull struct {
	flights int // guarded by flights.mu
	cancel  context.CancelFunc
}

// errand is on whose behalf blocks are sought.
type errand struct {
	class      pb.Class
	job        string
	awaited    bool
	passedOver bool // the reader has waited for the owner already
}

func (e errand) lingers() bool { return !e.awaited && !e.class.Awaited() && !e.passedOver }

// seek sets flights going. The route of a block that this store lacks:
//
//  1. If a store before this one in the block's order is up, forward the request to it, so that
//     there is one fetch. The order is the same everywhere, so forwarding can't form a cycle.
//  2. Ask the stores that are likely to hold a copy for what they have.
//  3. Unless its map shows zeros, fetch it from the source, or reuse another version's or a copy's. If the source
//     refuses or can't be reached, search does the rest.
//
// A step that is slow goes on beside the next, and the first frame lands.
func (s *Store) seek(all []*flight, e errand) {
	r := s.roster.Load()
	byOwner := map[*peer][]*flight{}
	for _, f := range all {
		owner := s.fetcherOf(r, f)
		byOwner[owner] = append(byOwner[owner], f)
	}
	for owner, flights := range byOwner {
		if owner == nil && e.lingers() {
			s.lookLater(flights, e.class)
			continue
		}
		s.spawn(func() {
			var silent *peer
			if owner != nil && !s.forward(owner, flights, e) {
				silent = owner
			}
			s.lookAndFetch(flights, e, silent)
		})
	}
}

// lookAndFetch takes the steps after the first.
func (s *Store) lookAndFetch(flights []*flight, e errand, silent *peer) {
	s.pullCopies(undecided(flights), e, silent)
	s.landKnownHoles(undecided(flights))
	s.fetchOrReuse(flights, e.class)
}

// forward reports false if it has gone on without a word from the owner. It takes nobody's verdict: an owner
// that answers promptly is waited for, and one that doesn't is still up until this store finds otherwise.
func (s *Store) forward(owner *peer, flights []*flight, e errand) (answered bool) {
	timeout := peerTimeout
	if e.passedOver {
		timeout = sourceHedge
	}
	if answered = s.pull(owner, flights, &pb.BlockRequest{Class: e.class, Job: e.job}, timeout); !answered {
		owner.slow.Store(true) // Nor do the readers wait for its copies.
	}
	return answered
}

func (s *Store) pullCopies(flights []*flight, e errand, silent *peer) {
	type look struct {
		*peer
		job string
	}
	r, looks := s.roster.Load(), map[look][]*flight{}
	for _, f := range flights {
		for _, p := range r.likely(f.id) {
			l := look{peer: p}
			if !p.regrouped.Load() { // If this store is full they stay there, where eviction must know of their readers.
				l.job = cmp.Or(e.job, f.first.job)
			}
			if p != silent {
				looks[l] = append(looks[l], f)
			}
		}
	}
	var calls sync.WaitGroup
	for p, flights := range looks {
		// A store that is still handing over may have the only copies of very many.
		timeout, request := peerTimeout, &pb.BlockRequest{HydratedOnly: true, Awaited: e.awaited, Job: p.job}
		if (e.class == pb.Class_CLASS_WAITED || e.passedOver) && p.regrouped.Load() && p.settled.Load() {
			timeout = sourceHedge
		}
		calls.Go(func() { s.pull(p.peer, flights, request, timeout) })
	}
	calls.Wait()
}

// fetch asks the source. A candidate is for one flight.
func (s *Store) fetch(candidate *block.Candidate, flights ...*flight) {
	s.flights.mu.Lock()
	defer s.flights.mu.Unlock()
	for _, f := range flights {
		if f.fetch == nil && !f.decided.Load() {
			s.fetchLocked(f, link.Terms{Candidate: candidate, Referable: true})
		}
	}
}

func (s *Store) fetchLocked(f *flight, terms link.Terms) {
	s.flights.setAskedLocked(f, true)
	f.fetch = s.link.FetchUnless(terms, f.id, f.class, f.job, func(frame mem.Buffer, err error) { s.fetched(f, frame, err) })
	for _, job := range f.also {
		f.fetch.Share(job)
	}
}

func (s *Store) fetched(f *flight, frame mem.Buffer, err error) {
	defer s.moveOn()
	s.flights.mu.Lock()
	s.flights.noteAnswerLocked(silentTicks * s.timing.tick)
	s.flights.setAskedLocked(f, false)
	if errors.Is(err, link.ErrReferred) {
		f.referral = new(f.fetch.Referral())
		s.referLocked(f)
		s.flights.mu.Unlock()
		return
	} else if err != nil {
		f.refusal, f.search = err, searchTimer{}
		mapping := errors.Is(err, link.ErrGone) && mayHaveMap(f.id)
		f.mapping = mapping
		s.flights.mu.Unlock()
		if mapping {
			s.spawn(func() { s.landIfHole(f) })
		}
		signal(s.flights.refused)
		return
	}
	wireBytes := f.fetch.WireBytes()
	s.flights.mu.Unlock()
	if wireBytes == 0 {
		s.counts.add(reusedBytes, f.id.Len())
	} else {
		s.counts.add(fetchedBytes, f.id.Len())
	}
	s.counts.add(fetchedWireBytes, wireBytes)
	s.landThen(f, frame, true, func() {})
}

// pull lands the frames that one store sends. It returns true when the call ends, and false once that has gone
// without a reply for the timeout. A store that waits for the link needn't reply. The request is a template.
func (s *Store) pull(p *peer, flights []*flight, request *pb.BlockRequest, timeout time.Duration) (ended bool) {
	ctx, cancel := context.WithCancel(s.ctx)
	call := &pull{cancel: cancel}
	s.flights.mu.Lock()
	flights = undecided(flights)
	for _, f := range flights {
		f.pulls = append(f.pulls, call)
		if !request.HydratedOnly && f.class > request.Class {
			request.Class, request.Job = f.class, f.job
		}
	}
	call.flights = len(flights)
	s.flights.mu.Unlock()

	var cold atomic.Bool
	silence := time.NewTimer(s.site.Stretch(timeout))
	defer silence.Stop()
	heard := func(reply *pb.BlockReply) {
		if reply.ColdBytes > 0 {
			cold.Store(true)
		}
		silence.Reset(s.site.Stretch(peerTimeout))
	}
	s.spawn(func() {
		defer cancel()
		ctx, done := p.whileUp(ctx)
		defer done()
		for chunk := range slices.Chunk(flights, pb.MaxCallBlocks) {
			if s.landFrom(ctx, p, chunk, request, heard) != nil {
				return
			}
		}
	})
	for {
		select {
		case <-ctx.Done():
			return true
		case <-silence.C:
			if !cold.Load() || p.health.Stuck() {
				return false
			}
			silence.Reset(peerTimeout)
		}
	}
}

func (s *Store) landFrom(ctx context.Context, p *peer, flights []*flight, request *pb.BlockRequest, heard func(*pb.BlockReply)) error {
	byID, ids := make(map[block.ID]*flight, len(flights)), make([]byte, 0, len(flights)*block.IDSize)
	for _, f := range flights {
		byID[f.id], ids = f, f.id.Append(ids)
	}
	stream, err := p.client.Read(ctx, &pb.BlockRequest{
		Ids: ids, Store: p.name, Class: request.Class, Job: request.Job,
		HydratedOnly: request.HydratedOnly, Awaited: request.Awaited,
	})
	if err != nil {
		return err
	}
	reply := &pb.BlockReply{}
	frames := &wire.Frames{Message: reply, Field: pb.FramesField}
	defer frames.Release()
	for {
		if err := stream.RecvMsg(frames); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		heard(reply)
		s.counts.add(peerBytes, frames.Buffers.Len())
		if err := s.landCopies(byID, frames.Buffers, reply.Unchecked); err != nil {
			return err
		}
		frames.Release()
	}
}

// landCopies is lent another store's frames, and lands them up to the first that is damaged.
func (s *Store) landCopies(flights map[block.ID]*flight, frames mem.BufferSlice, unchecked bool) error {
	for _, buffer := range frames {
		frame, err := block.ParseWhole(buffer.ReadOnlyData())
		if err != nil {
			return err
		}
		if f, settled := flights[frame.ID()], func() {}; f != nil {
			if unchecked {
				settled = s.recheck.take(frame)
			}
			buffer.Ref()
			s.landThen(f, buffer, false, settled)
		}
	}
	return nil
}

// receive gives fn each reply of a stream, to its end.
func receive[Reply any](stream interface{ Recv() (*Reply, error) }, fn func(*Reply) error) error {
	for {
		reply, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := fn(reply); err != nil {
			return err
		}
	}
}

func undecided(flights []*flight) []*flight {
	return slices.DeleteFunc(slices.Clone(flights), func(f *flight) bool { return f.decided.Load() })
}

// signal wakes the goroutine that waits on c, now or when it next looks.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
