package store

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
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

// seek sets flights going. The route of a block that this store lacks:
//
//  1. If a store before this one in the block's order is up, forward the request to it, so that
//     there is one fetch. The order is the same everywhere, so forwarding can't form a cycle.
//  2. Ask the stores that are likely to hold a copy for what they have.
//  3. Unless its map shows zeros, fetch it from the source, or reuse another version's or a copy's. If the source
//     refuses or can't be reached, search does the rest.
//
// A step that is slow goes on beside the next, and the first frame lands.
func (s *Store) seek(all []*flight, class pb.Class, job string) {
	r := s.roster.Load()
	byOwner := map[*peer][]*flight{}
	for _, f := range all {
		owner := s.fetcherOf(r, f)
		byOwner[owner] = append(byOwner[owner], f)
	}
	for owner, flights := range byOwner {
		s.spawn(func() {
			if owner != nil {
				s.pull(owner, flights, &pb.BlockRequest{Class: class, Job: job}, peerTimeout)
			}
			s.pullCopies(undecided(flights), class, job)
			s.landKnownHoles(undecided(flights))
			s.fetchOrReuse(flights, class)
		})
	}
}

func (s *Store) pullCopies(flights []*flight, class pb.Class, job string) {
	r, byHolder := s.roster.Load(), map[*peer][]*flight{}
	for _, f := range flights {
		for _, p := range r.likely(f.id) {
			byHolder[p] = append(byHolder[p], f)
		}
	}
	var calls sync.WaitGroup
	for p, flights := range byHolder {
		// A store that is still handing over may have the only copies of very many.
		timeout, request := peerTimeout, &pb.BlockRequest{HydratedOnly: true}
		if !p.regrouped.Load() {
			request.Job = job // If this store is full they stay there, where eviction must know of their readers.
		} else if class == pb.Class_CLASS_WAITED && p.settled.Load() {
			timeout = sourceHedge
		}
		calls.Go(func() { s.pull(p, flights, request, timeout) })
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
	f.fetch = s.link.FetchUnless(terms, f.id, f.class, f.job, func(frame block.Frame, err error) { s.fetched(f, frame, err) })
	for _, job := range f.also {
		f.fetch.Share(job)
	}
}

func (s *Store) fetched(f *flight, frame block.Frame, err error) {
	s.flights.mu.Lock()
	s.flights.noteAnswerLocked(silentTicks * s.timing.tick)
	if errors.Is(err, link.ErrReferred) {
		referral, class := f.fetch.Referral(), f.class
		s.flights.mu.Unlock()
		s.refer(f, referral, class)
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
	s.land(f, frame, true)
}

// pull lands the frames that one store sends. It returns when the call ends, or goes on without
// a reply for the timeout. The request is a template.
func (s *Store) pull(p *peer, flights []*flight, request *pb.BlockRequest, timeout time.Duration) {
	ctx, cancel := context.WithCancel(s.ctx)
	call := &pull{cancel: cancel}
	s.flights.mu.Lock()
	flights = undecided(flights)
	for _, f := range flights {
		f.pulls = append(f.pulls, call)
		request.Needed = request.Needed || f.needed
		if !request.HydratedOnly && f.class > request.Class {
			request.Class, request.Job = f.class, f.job
		}
	}
	call.flights = len(flights)
	s.flights.mu.Unlock()

	silence := time.NewTimer(timeout)
	defer silence.Stop()
	s.spawn(func() {
		defer cancel()
		ctx, done := p.whileUp(ctx)
		defer done()
		for chunk := range slices.Chunk(flights, pb.MaxCallBlocks) {
			if s.landFrom(ctx, p, chunk, request, func() { silence.Reset(peerTimeout) }) != nil {
				return
			}
		}
	})
	select {
	case <-ctx.Done():
	case <-silence.C:
	}
}

func (s *Store) landFrom(ctx context.Context, p *peer, flights []*flight, request *pb.BlockRequest, heard func()) error {
	byID, ids := make(map[block.ID]*flight, len(flights)), make([]byte, 0, len(flights)*block.IDSize)
	for _, f := range flights {
		byID[f.id], ids = f, f.id.Append(ids)
	}
	stream, err := p.client.Read(ctx, &pb.BlockRequest{Ids: ids, Class: request.Class, Job: request.Job, HydratedOnly: request.HydratedOnly, Needed: request.Needed, Store: p.name, Groups: true})
	if err != nil {
		return err
	}
	return receive(stream, func(reply *pb.BlockReply) error {
		heard()
		s.counts.add(peerBytes, len(reply.Frames))
		frames, err := parseFrames(reply.Frames)
		for _, frame := range frames {
			if f := byID[frame.ID()]; f != nil && reply.Unchecked {
				s.landThen(f, slices.Clone(frame), false, s.recheck.take(frame))
			} else if f != nil {
				s.land(f, slices.Clone(frame), false)
			}
		}
		return err
	})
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
