package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/sources"
)

// A store that can't do an owner's job says so at once, and its callers go on to the next in the
// block's order. Otherwise they would wait for it, or have it fetch what it can't write.

// unfit says why the call can't have cold blocks here, if it can't.
func (c *call) unfit() error {
	if err := c.s.disk.WriteFailure(); err != nil {
		return status.Errorf(codes.Unavailable, "store %q: %v", c.s.name, err)
	}
	if !c.own && c.s.unlinked.Load() && slices.ContainsFunc(c.s.roster.Load().others(), (*peer).fetches) {
		return status.Errorf(codes.Unavailable, "store %q can't reach the source", c.s.name)
	}
	if !c.own && c.s.givesWay() {
		return status.Errorf(codes.Unavailable, "the disk of store %q lags the others", c.s.name)
	}
	return nil
}

// hung refuses a call that would only wait for the disk, if another store is there to take it.
// Requests for copies get through, and show when the disk answers again.
func (s *Store) hung(request *pb.BlockRequest) error {
	if !request.HydratedOnly && s.stuck() {
		return status.Errorf(codes.Unavailable, "the disk of store %q doesn't answer", s.name)
	}
	return nil
}

func (s *Store) stuck() bool {
	return s.disk.Hung() && slices.ContainsFunc(s.roster.Load().others(), func(p *peer) bool { return !p.lost(0) })
}

// fetches reports whether the store is up, and has said that it reaches the source.
func (p *peer) fetches() bool { return !p.lost(0) && p.isHeard() && !p.unlinked.Load() }

// watchLink finds out whether this store reaches the source, before a read has to.
func (s *Store) watchLink(ctx context.Context) {
	for began := time.Now(); monitor.Sleep(ctx, s.timing.linkLost/4); {
		answers := s.link.Answers(ctx)
		silentFor := func(d time.Duration) bool { return !answers && time.Since(began) > d && !s.link.HeardWithin(d) }
		s.unlinked.Store(silentFor(s.timing.linkLost))
		var err error
		if silentFor(4 * s.timing.linkLost) {
			err = fmt.Errorf("%s doesn't answer", s.finder.Machines().Taker)
		}
		s.setTrouble(ctx, "reach the source", "check the link, the source, and destination.source on this node", err)
		s.setTrouble(ctx, "get blocks from the source, and connects afresh", "if this lasts, restart the store and then the source", s.link.Hang())
	}
}

// followSource keeps the link up with the source's machines.
func (s *Store) followSource(ctx context.Context) {
	use := func(m sources.Machines) {
		s.setTrouble(ctx, "use all of the source's machines", "check source.advertise on each", s.link.SetMachines(m.All))
	}
	use(s.finder.Machines())
	s.finder.Run(ctx, use)
}

// delegate has stores that reach the source fetch for one that doesn't. They can't forward
// the request back, since this one refuses it.
func (s *Store) delegate(flights []*flight) {
	r, shares := s.roster.Load(), map[*peer][]*flight{}
	for _, f := range flights {
		fetcher := r.first(f.id, func(m member) bool { return m.peer != nil && m.fetches() })
		if fetcher != nil && fetcher.lagging.Load() {
			fetcher = cmp.Or(r.first(f.id, member.standsIn), fetcher)
		}
		if fetcher != nil {
			shares[fetcher] = append(shares[fetcher], f)
		}
	}
	for p, share := range shares {
		s.spawn(func() {
			s.pull(p, share, &pb.BlockRequest{Class: pb.Class_CLASS_BACKGROUND, Job: pb.StoresAccount}, peerTimeout)
		})
	}
}
