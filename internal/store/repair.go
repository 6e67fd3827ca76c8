package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
)

var errPassOver = errors.New("no store is left to offer to")

// repairCopies offers every block to the stores that should have it, once for
// each change: a store that comes, goes, restarts or has missed a copy. Absence
// alone starts nothing, so repair can't go on undoing eviction.
func (s *Store) repairCopies(ctx context.Context) {
	for rested := time.Now(); monitor.Sleep(ctx, s.timing.tick); {
		r := s.roster.Load()
		if time.Now().Before(rested) && !r.retiring { // The operator waits for a retirement.
			continue
		}
		if now := r.placement(s.timing.copiesLost); now != *s.placed.Load() {
			for _, p := range r.others() {
				p.offered.Store(0)
			}
			s.placed.Store(&now)
		}
		started := time.Now()
		err := s.offerAll(ctx, r)
		s.setTrouble(ctx, "restore second copies", "check the other stores' disks and logs", err)
		if err == nil && r.retiring {
			s.finishRetiring(ctx, r)
		}
		rested = time.Now().Add(s.timing.restAfter(time.Since(started)))
	}
}

// placement changes whenever some block's holders do.
func (r *roster) placement(lostAfter time.Duration) string {
	description, takesCopies := fmt.Append(nil, r.site.GetCopies(), r.retiring), r.takesCopies(lostAfter)
	for i, m := range pb.Places(r.site.GetStores()) {
		if takesCopies(i) {
			description = fmt.Appendf(description, " %q %q %q %q", m.Name, r.site.Stores[i].Address, m.Machine, m.Rack)
		}
	}
	return string(description)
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
	return s.exposed.Load() > 0 || s.owesPass(r) || s.owesKept(r) || s.disk.Stats().Indexing
}

// owesPass reports whether copies are due in a pass that is yet to start or end. Work goes
// from the fresh copies to this, and from each sign here to the next, so they are read in that order.
func (s *Store) owesPass(r *roster) bool {
	lostAfter := s.timing.copiesLost
	return len(r.others()) > 0 && r.placement(lostAfter) != *s.placed.Load() || len(r.behind(lostAfter)) > 0
}

// offerAll makes one pass over the disk, for the stores that are behind and up. One that
// is full gets no more, since it would evict only copies to take second ones.
func (s *Store) offerAll(ctx context.Context, r *roster) (failures error) {
	runs := map[*peer]uint64{}
	for _, p := range r.behind(s.timing.copiesLost) {
		if run := p.run.Load(); run != 0 && !p.lost(0) {
			runs[p] = run
			p.offered.Store(0)
			p.owed.Store(false)
		}
	}
	if len(runs) == 0 {
		return nil
	}
	err := s.disk.Walk(func(ids []block.ID) error {
		for p, share := range r.byHolder(ids, s.timing.copiesLost) {
			if runs[p] == 0 {
				continue
			}
			if err := s.offer(ctx, p, share, repairRest, func() *pb.StoreFrames { return &pb.StoreFrames{IfRoom: true} }); status.Code(err) == codes.ResourceExhausted {
				p.offered.Store(runs[p])
				delete(runs, p)
			} else if err != nil {
				delete(runs, p)
				failures = fmt.Errorf("store %q: %w", p.name, err)
			}
		}
		if len(runs) == 0 {
			return errPassOver
		}
		return ctx.Err()
	})
	if err != nil && !errors.Is(err, errPassOver) {
		return err
	}
	for p, run := range runs {
		p.offered.Store(run)
	}
	return failures
}
