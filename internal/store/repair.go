package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/block"
	"farsnap/internal/monitor"
	"farsnap/internal/wire/pb"
)

var errPassOver = errors.New("no store is left to offer to")

// repairCopies offers every block to the stores that should have it, once for
// each change: a store that comes, goes, restarts or has missed a copy. Absence
// alone starts nothing, so repair can't go on undoing eviction.
func (s *Store) repairCopies(ctx context.Context) {
	var placement string
	for rest := s.timing.tick; monitor.Sleep(ctx, rest); {
		r := s.roster.Load()
		if now := r.placement(s.timing.copiesLost); now != placement {
			placement = now
			for _, p := range r.others() {
				p.offered.Store(0)
			}
		}
		started := time.Now()
		err := s.offerAll(ctx, r)
		s.setTrouble(ctx, "restore second copies", "check the other stores' disks and logs", err)
		if err == nil && r.retiring {
			s.finishRetiring(ctx, r)
		}
		rest = max(s.timing.tick, min(time.Since(started), time.Minute))
	}
}

// placement changes whenever some block's holders do.
func (r *roster) placement(lostAfter time.Duration) string {
	description := fmt.Append(nil, r.site.GetCopies(), r.retiring)
	for _, m := range r.members {
		if m.peer != nil && !m.retiring && !m.lost(lostAfter) {
			description = fmt.Appendf(description, " %q %q", m.name, m.address)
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
		if run := m.run.Load(); run == 0 || run != m.offered.Load() || m.owed.Load() {
			peers = append(peers, m.peer)
		}
	}
	return peers
}

// offerAll makes one pass over the disk, for the stores that are behind and up. One that
// is full gets no more, since it would evict only copies to take second ones. But what
// a retiring store has is about to be the only copy too.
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
		for p, share := range s.byHolder(r, ids) {
			if runs[p] == 0 {
				continue
			}
			if err := s.offer(ctx, p, share, func() bool { return !r.retiring }); status.Code(err) == codes.ResourceExhausted {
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

// finishRetiring tells the site that this store can go, if all has been handed over.
func (s *Store) finishRetiring(ctx context.Context, r *roster) {
	listed := slices.ContainsFunc(r.members, func(m member) bool { return m.peer == nil })
	if !listed || s.uncopied.Load() > 0 || len(r.behind(s.timing.copiesLost)) > 0 {
		return
	}
	s.setTrouble(ctx, "retire", "start or add a store that can take this one's data", s.leaveSite(ctx, r))
}

func (s *Store) leaveSite(ctx context.Context, r *roster) error {
	if !slices.ContainsFunc(r.members, func(m member) bool { return m.peer != nil && !m.retiring && !m.lost(0) }) {
		return errors.New("no other store is up")
	}
	// Keep has been refused here since before now, so this sees every label.
	for claim := range s.disk.Claims() {
		if _, err := s.keepAgain(ctx, r, claim, 0); err != nil {
			return err
		}
	}
	_, err := s.site.Control().Retire(ctx, &pb.RetireRequest{Name: s.name, Gone: true})
	return err
}
