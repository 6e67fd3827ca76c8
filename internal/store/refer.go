package store

import (
	"context"
	"sync"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/store/link"
)

// For a copy of what it has sent before, the source answers with a block.Referral. The store reads the
// first copy as any reader would, from the one or two stores that should have it, and waits if it is
// still on its way there. With the right digest it lands like any frame, under its own stub. Otherwise
// the store asks the source again, and names the copy that it missed.

const (
	// Referrals wait referLinger for others, so that neighbours share a call, and go in batches of referBytes.
	referLinger, referBytes = time.Millisecond, 4 << 20
	// maxReferrals is how many a flight follows. The second is to a copy that has just taken a lost one's place.
	maxReferrals = 2
)

// referred is a flight and the source's answer to it.
type referred struct {
	*flight
	block.Referral
}

// referrals has the batch that is being gathered.
type referrals struct {
	mu   sync.Mutex
	open *referralBatch
}

type referralBatch struct {
	byFirst map[block.ID][]referred
	bytes   int
	waited  bool
	awaited bool // if only by a stream
}

func (s *Store) refer(f *flight, referral block.Referral, class pb.Class) {
	rs := &s.referrals
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.open == nil || rs.open.bytes >= referBytes {
		batch := &referralBatch{byFirst: map[block.ID][]referred{}}
		rs.open = batch
		s.spawn(func() {
			if s.flights.count() > 1 {
				monitor.Sleep(s.ctx, referLinger)
			}
			rs.mu.Lock()
			if rs.open == batch {
				rs.open = nil
			}
			rs.mu.Unlock()
			s.follow(batch)
		})
	}
	b := rs.open
	b.byFirst[referral.First] = append(b.byFirst[referral.First], referred{f, referral})
	b.bytes += f.id.Len()
	b.waited = b.waited || class == pb.Class_CLASS_WAITED
	b.awaited = b.awaited || class.Awaited()
}

// follow lands the batch's flights, or fetches them again.
func (s *Store) follow(b *referralBatch) {
	ids := make([]block.ID, 0, len(b.byFirst))
	for id := range b.byFirst {
		ids = append(ids, id)
	}
	s.readAtSite(site.Ask{HydratedOnly: true, Arriving: true, Awaited: b.awaited}, ids, b.waited, func(frame block.Frame) {
		for _, r := range b.byFirst[frame.ID()] {
			if candidate := candidateFor(r.id, frame); candidate != nil && candidate.Digest == r.Digest {
				s.counts.add(matchedBytes, r.id.Len())
				s.land(r.flight, candidate.Confirmed(), true)
			}
		}
	})
	s.flights.mu.Lock()
	defer s.flights.mu.Unlock()
	for _, all := range b.byFirst {
		for _, r := range all {
			if !r.decided.Load() {
				s.counts.add(unmatchedBytes, r.id.Len())
				r.misses++
				s.fetchLocked(r.flight, link.Terms{Referable: r.misses < maxReferrals, Missed: &r.First})
			}
		}
	}
}

// readAtSite lends deliver the blocks that the site has. It gives up on stores that
// fall silent, sooner if a reader waits, and then reports false.
func (s *Store) readAtSite(ask site.Ask, ids []block.ID, waited bool, deliver func(block.Frame)) (inTime bool) {
	timeout := max(peerTimeout, s.timing.reuseLate)
	if waited {
		timeout = s.timing.reuseLate
	}
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	silence := time.AfterFunc(s.site.Stretch(timeout), cancel)
	defer silence.Stop()
	// After an error the blocks cross the link.
	_, _ = s.site.Read(ctx, ask, ids, func(frame block.Frame) {
		silence.Reset(s.site.Stretch(timeout))
		deliver(frame)
	})
	return ctx.Err() == nil
}

// candidateFor returns nil if the frame can't be that block's.
func candidateFor(id block.ID, frame block.Frame) *block.Candidate {
	scratch := wire.Buffers().Get(block.ScratchSize)
	defer wire.Buffers().Put(scratch)
	candidate, _ := frame.CandidateFor(id, *scratch)
	return candidate
}

// joinArriving has the call wait for a block that the source has been asked for, and reports whether it has.
// This comes before the look at the disk, where a flight that has ended has left its frame.
func (c *call) joinArriving(id block.ID) bool {
	fs := &c.s.flights
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f := fs.byID[id]
	if f == nil || f.fetch == nil || f.refusal != nil || !c.s.waiting.enter(c) {
		return false
	}
	if c.wake == nil {
		c.wake = make(chan struct{}, 1)
	}
	f.addLocked(c, time.Now())
	return true
}
