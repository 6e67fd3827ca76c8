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
)

const (
	// askPatience is how long a silent store can delay a fetch that a reader is
	// blocked on. It is then left out of those until it answers a greeting.
	askPatience = 250 * time.Millisecond
	// referralPatience is for calls that are worth waiting for. They have heartbeats.
	referralPatience = 4 * pb.Heartbeat
	// A flight that has waited this many ticks is put to all stores.
	stalledTicks = 4
)

// referral is a call to the owner of some flights' blocks, which ends with the last
// of them.
type referral struct {
	flights int // guarded by flights.mu
	cancel  context.CancelFunc
}

// seek sets flights going. A block whose owner is another store, and alive, is
// asked of that store, so that there is one fetch. Referrals go only up a block's
// order, which is the same everywhere, so they can't form a cycle.
func (s *Store) seek(all []*flight, class pb.Class, job string) {
	if len(all) == 0 {
		return
	}
	r := s.roster.Load()
	byOwner := map[*peer][]*flight{}
	for _, f := range all {
		owner := r.above(f.id)
		byOwner[owner] = append(byOwner[owner], f)
	}
	for owner, flights := range byOwner {
		s.spawn(func() {
			if owner != nil {
				s.refer(owner, flights, class, job)
			}
			s.seekHere(undecided(flights), class)
		})
	}
}

func (s *Store) refer(owner *peer, flights []*flight, class pb.Class, job string) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	r := &referral{cancel: cancel}
	s.flights.mu.Lock()
	flights = undecided(flights)
	for _, f := range flights {
		f.referrals = append(f.referrals, r)
		if f.class > class {
			class, job = f.class, f.job
		}
	}
	r.flights = len(flights)
	s.flights.mu.Unlock()
	_ = s.readPeer(ctx, owner, flights, &pb.BlockRequest{Class: class, Job: job}, referralPatience)
}

// seekHere asks the likely holders, and then the source.
func (s *Store) seekHere(flights []*flight, class pb.Class) {
	silent := s.ask(flights, s.roster.Load().likely, class == pb.Class_CLASS_WAITED)
	s.flights.mu.Lock()
	defer s.flights.mu.Unlock()
	for _, f := range undecided(flights) {
		if f.fetch == nil {
			f.unsure = len(silent[f]) > 0
			f.fetch = s.link.Fetch(f.id, f.class, f.job, func(frame block.Frame, err error) { s.fetched(f, frame, err) })
		}
	}
}

func (s *Store) fetched(f *flight, frame block.Frame, err error) {
	if err == nil {
		s.flights.mu.Lock()
		wireBytes := f.fetch.WireBytes()
		s.flights.mu.Unlock()
		s.counts.add(fetchedBytes, f.id.Len())
		s.counts.add(fetchedWireBytes, wireBytes)
		s.land(f, frame, true)
		return
	}
	s.flights.mu.Lock()
	defer s.flights.mu.Unlock()
	f.refusal = err
	s.flights.refused = append(s.flights.refused, f)
	select {
	case s.flights.wake <- struct{}{}:
	default:
	}
}

// ask takes what the chosen stores have of the flights' blocks, and returns, for
// each flight, those that didn't answer.
func (s *Store) ask(flights []*flight, choose func(block.ID) []*peer, hurried bool) map[*flight][]*peer {
	byPeer := map[*peer][]*flight{}
	for _, f := range flights {
		for _, p := range choose(f.id) {
			byPeer[p] = append(byPeer[p], f)
		}
	}
	silent := map[*flight][]*peer{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for p, flights := range byPeer {
		// A store that is still handing over may have the only copies of very many.
		patience := referralPatience
		if hurried && p.settled.Load() {
			patience = askPatience
		}
		calls.Go(func() {
			if hurried && p.slow.Load() || s.readPeer(s.ctx, p, flights, &pb.BlockRequest{HydratedOnly: true}, patience) != nil {
				mu.Lock()
				defer mu.Unlock()
				for _, f := range flights {
					silent[f] = append(silent[f], p)
				}
			}
		})
	}
	calls.Wait()
	return silent
}

// readPeer lands the frames that one store sends. The request is a template.
func (s *Store) readPeer(ctx context.Context, p *peer, flights []*flight, request *pb.BlockRequest, patience time.Duration) error {
	ctx, cancel := p.whileUp(ctx)
	defer cancel()
	silence := time.AfterFunc(patience, func() {
		p.slow.Store(true)
		cancel()
	})
	defer silence.Stop()
	for chunk := range slices.Chunk(flights, pb.MaxCallBlocks) {
		byID, ids := make(map[block.ID]*flight, len(chunk)), make([]byte, 0, len(chunk)*block.IDSize)
		for _, f := range chunk {
			byID[f.id], ids = f, f.id.Append(ids)
		}
		stream, err := p.client.Read(ctx, &pb.BlockRequest{Ids: ids, Class: request.Class, Job: request.Job, HydratedOnly: request.HydratedOnly})
		if err != nil {
			return err
		}
		err = receive(stream, func(reply *pb.BlockReply) error {
			silence.Reset(referralPatience)
			s.counts.add(peerBytes, len(reply.Frames))
			frames, err := parseFrames(reply.Frames)
			for _, frame := range frames {
				if f := byID[frame.ID()]; f != nil {
					s.land(f, slices.Clone(frame), false)
				}
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// receive gives fn each reply of a stream, to its end.
func receive(stream pb.Store_ReadClient, fn func(*pb.BlockReply) error) error {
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
