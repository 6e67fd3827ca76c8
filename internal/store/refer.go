package store

import (
	"bytes"
	"context"
	"sync"
	"time"

	"farsnap/internal/base/lru"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/store/link"
)

// For a copy of what it has sent before, the source answers with a block.Referral. The store gathers those by the
// owner of the original, and reads each batch as any reader would. It waits for originals that are still on their way.
// Whoever has an original sends its digest along, and works that out once for all copies. With the right digest
// it lands like any frame, under the copy's own stub. Otherwise the store asks the source again, and names what it missed.

const (
	// maxReferrals is how many a flight follows. The second is to a copy that has just taken a lost one's place.
	maxReferrals = 2
	// digestsCached are those of a few environments, among few stores. Each takes about 200 bytes.
	digestsCached = 1 << 16
)

// referred is a flight and the source's answer to it. It may be in two batches.
type referred struct {
	*flight
	*block.Referral
}

func (s *Store) referLocked(f *flight) {
	owner := s.roster.Load().first(f.referral.First, func(m member) bool { return m.peer == nil || m.active() })
	b := f.boundLocked(owner)
	s.originals.Add(b, referred{f, f.referral}, sizeInBatch(f.id), s.lingerLocked(b))
}

func (c referred) openLocked() bool { return c.referral == c.Referral && !c.decided.Load() }

// copyOriginals lands the flights, or fetches them again.
func (s *Store) copyOriginals(copies []referred, awaited bool) {
	var ids []block.ID
	byOriginal, waited := map[block.ID][]referred{}, false
	s.flights.mu.Lock()
	for _, c := range copies {
		if !c.openLocked() {
			continue
		} else if byOriginal[c.First] == nil {
			ids = append(ids, c.First)
		}
		byOriginal[c.First] = append(byOriginal[c.First], c)
		waited = waited || awaited && c.class == pb.Class_CLASS_WAITED
	}
	s.flights.mu.Unlock()
	copyFrom := func(original block.Frame, digest []byte) {
		for _, c := range byOriginal[original.ID()] {
			if bytes.Equal(digest, c.Digest[:]) && c.id.Len() == c.First.Len() {
				s.counts.add(matchedBytes, c.id.Len())
				frame := original.CopyAs(c.id)
				s.digested.add(frame, c.Digest) // The source may soon refer to this one.
				s.land(c.flight, frame, true)
			}
		}
	}
	var others []block.ID
	for _, id := range ids {
		if original := s.ownFrame(id); original != nil {
			digest, _ := s.digested.of(original)
			copyFrom(original, digest)
		} else {
			others = append(others, id)
		}
	}
	ask := site.Ask{HydratedOnly: true, Arriving: true, Awaited: awaited, Signed: copyFrom, Digests: true}
	s.readAtSite(ask, others, waited, func(block.Frame) {})
	s.flights.mu.Lock()
	defer s.flights.mu.Unlock()
	for _, c := range copies {
		if c.openLocked() {
			c.referral = nil
			s.counts.add(unmatchedBytes, c.id.Len())
			c.misses++
			s.fetchLocked(c.flight, link.Terms{Referable: c.misses < maxReferrals, Missed: &c.First})
		}
	}
}

// digestCache has the digests of originals. A frame's header tells it from one that has replaced it.
type digestCache struct {
	mu       sync.Mutex
	byHeader *lru.Cache[[block.HeaderSize]byte, block.Digest]
}

// of returns the digest of a frame's contents, or none if it doesn't unpack.
func (c *digestCache) of(frame []byte) ([]byte, error) {
	header := [block.HeaderSize]byte(frame)
	c.mu.Lock()
	digest, known := c.byHeader.Get(header)
	c.mu.Unlock()
	if known {
		return digest[:], nil
	}
	scratch := wire.Buffers().Get(block.ScratchSize)
	defer wire.Buffers().Put(scratch)
	if data, err := block.Frame(frame).Contents(*scratch); err == nil {
		digest = block.DigestOf(data)
		c.add(frame, digest)
		return digest[:], nil
	}
	return nil, nil
}

func (c *digestCache) add(frame []byte, digest block.Digest) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byHeader.Add([block.HeaderSize]byte(frame), digest)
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
// This comes before the look at the disk, where a flight that has ended has left its frame. An original needn't
// have its second copy, since a copy gets its own.
func (c *call) joinArriving(id block.ID) bool {
	if c.s.hot.peek(id) != nil {
		return false
	}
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
