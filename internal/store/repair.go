package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/place"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store/disk"
)

// repairCopies gives the stores that should have this one's blocks those that they lack, once for
// each change: a store that comes, goes, restarts or has missed a copy, and blocks here that can be read again. Absence
// alone starts nothing, so repair can't go on undoing eviction.
func (s *Store) repairCopies(ctx context.Context) {
	placed := new(roster).layout(0)
	for rested := time.Now(); monitor.Sleep(ctx, s.timing.tick); {
		r := s.roster.Load()
		if time.Now().Before(rested) && !r.retiring { // The operator waits for a retirement.
			continue
		}
		l := r.layout(s.timing.copiesLost)
		if now := l.placement(); now != *s.placed.Load() {
			for g := range s.disk.Groups() {
				before := placed.copiesOf(g)
				for _, p := range l.copiesOf(g) {
					if !slices.Contains(before, p) {
						p.offered.Store(0)
					}
				}
			}
			placed = l
			s.placed.Store(&now)
		}
		if surprises := s.surprises(); surprises != s.offeredAt.Load() {
			r.offerAgain()
			s.offeredAt.Store(surprises)
		}
		started := time.Now()
		err := s.offerAll(ctx, l)
		if errors.Is(err, disk.ErrIndexing) {
			continue
		}
		s.setTrouble(ctx, "restore second copies", "check the other stores' disks and logs", err)
		if err == nil && r.retiring {
			s.finishRetiring(ctx, r)
		}
		rested = time.Now().Add(s.timing.restAfter(time.Since(started)))
	}
}

// surprises rises whenever the disks may have blocks that nobody has copied.
func (s *Store) surprises() int64 {
	stats := s.disk.Stats()
	return stats.Doubts + stats.LateBatches
}

func (r *roster) offerAgain() {
	for _, p := range r.others() {
		p.owed.Store(true)
	}
}

// behind returns the stores that may lack blocks which this one should give them.
func (r *roster) behind(lostAfter time.Duration) (peers []*peer) {
	for _, m := range r.members {
		if m.peer == nil || m.retiring || m.lost(lostAfter) {
			continue
		}
		if run := m.run.Load(); run == 0 || m.owed.Load() || run != m.offered.Load() {
			peers = append(peers, m.peer)
		}
	}
	return peers
}

// repairing reports whether some block that readers may have had lacks a copy that is due.
func (s *Store) repairing(r *roster) bool {
	return s.exposed.Load() > 0 || s.owesPass(r) || s.owesKept(r) || s.disk.Stats().Indexing || s.mayRegroup(r) && !s.regroupWaits.Load()
}

// owesPass reports whether copies are due in a pass that is yet to start or end. Work goes
// from the fresh copies to this, and from each sign here to the next, so they are read in that order.
func (s *Store) owesPass(r *roster) bool {
	lostAfter := s.timing.copiesLost
	return s.surprises() != s.offeredAt.Load() ||
		len(r.others()) > 0 && r.layout(lostAfter).placement() != *s.placed.Load() || len(r.behind(lostAfter)) > 0
}

// offerAll compares groups with the stores that are behind and up. One that
// is full gets no more, since it would evict only copies to take second ones.
func (s *Store) offerAll(ctx context.Context, l *layout) (failures error) {
	runs := map[*peer]uint64{}
	for _, p := range l.behind(s.timing.copiesLost) {
		if run := p.run.Load(); run != 0 && !p.lost(0) {
			runs[p] = run
			p.offered.Store(0)
			p.owed.Store(false)
		}
	}
	if len(runs) == 0 {
		return nil
	}
	if s.disk.Stats().Indexing {
		return disk.ErrIndexing
	}
	shares, moving := map[*peer][]place.Group{}, !s.disk.Grouped() && !l.retiring
	for g := range s.disk.Groups() {
		if moving && l.elsewhere(g) {
			continue // It is for regroup, which frees room here as fast as it takes it there.
		}
		for _, p := range l.copiesOf(g) {
			shares[p] = append(shares[p], g)
		}
	}
	for p, run := range runs {
		var err error
		if len(shares[p]) > 0 && p.groups.Load() { // One of an earlier release has its turn once it is upgraded.
			err = s.differences(ctx, p, shares[p], func(ids []block.ID) error {
				s.counts.add(offeredBlocks, len(ids))
				return s.offer(ctx, p, ids, repairRest, func() *pb.StoreFrames { return &pb.StoreFrames{IfRoom: true} })
			})
		}
		if err == nil || status.Code(err) == codes.ResourceExhausted {
			p.offered.Store(run)
		} else if failures == nil || !errors.Is(err, disk.ErrIndexing) {
			failures = fmt.Errorf("store %q: %w", p.name, err)
		}
	}
	return failures
}
