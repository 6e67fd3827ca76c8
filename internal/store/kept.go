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
	"farsnap/internal/store/disk"
	"farsnap/internal/wire/pb"
)

// repairTimeout stops a few blocks that can't be had just now from holding up
// the repair of the rest.
const repairTimeout = time.Minute

// keep hydrates and labels blocks on this store.
func (s *Store) keep(ctx context.Context, claim disk.Claim, ids []block.ID, send func(*reply) error) error {
	for {
		missing, err := s.disk.Label(claim, ids)
		if err != nil {
			return err
		}
		// Checked after labelling: a hand-over that starts later sees these labels.
		if s.roster.Load().retiring {
			return status.Errorf(codes.Unavailable, "store %q is retiring", s.name)
		}
		if len(missing) == 0 {
			return nil
		}
		lacking, err := s.obtain(ctx, missing, send)
		if err != nil {
			return err
		}
		ids = slices.DeleteFunc(missing, func(id block.ID) bool { return slices.Contains(lacking, id) })
	}
}

// repairKept sees that this store's kept blocks have their two copies, after any
// store has come, gone or restarted, and after damage here.
func (s *Store) repairKept(ctx context.Context) {
	var repaired string
	for rest := s.timing.tick; monitor.Sleep(ctx, rest); {
		r := s.roster.Load()
		state := fmt.Append(nil, r.placement(s.timing.keptLost), s.disk.Stats().Doubts)
		for _, p := range r.others() {
			state = fmt.Append(state, " ", p.run.Load())
		}
		if !r.known() || r.retiring || string(state) == repaired {
			continue
		}
		s.keptDue.Store(true)
		err := s.keepAll(ctx, r)
		s.setTrouble(ctx, "restore the second copy of evacuated data", "start the stores that are down, or add one", err)
		if rest = 10 * s.timing.tick; err == nil {
			repaired, rest = string(state), s.timing.tick
			s.keptDue.Store(false)
		}
	}
}

// keepAll repeats Keep for all that is labelled here.
func (s *Store) keepAll(ctx context.Context, r *roster) (failure error) {
	lost := 0
	for _, claim := range s.disk.Claims() {
		k := newKeeper(s.site, r.site, claim.Pins())
		for i, m := range k.stores {
			if slices.ContainsFunc(r.others(), func(p *peer) bool { return p.name == m.Name && p.lost(0) }) {
				k.silence[i] = errors.New("it doesn't answer")
			}
		}
		err := s.disk.Labelled(claim, func(ids []block.ID) error {
			attempt, cancel := context.WithTimeout(ctx, repairTimeout)
			defer cancel()
			gone, err := k.keep(attempt, ids)
			if lost += gone; err != nil {
				failure = err
			}
			return ctx.Err()
		})
		if err != nil {
			return err
		}
	}
	var loss error
	if lost > 0 {
		loss = fmt.Errorf("both copies of %d blocks are lost, and reading them gives errors", lost)
	}
	s.setTrouble(ctx, "find all evacuated data", "restart the oldest jobs on a new pin", loss)
	return failure
}

// releaseKept frees what was kept for pins that have all ended.
func (s *Store) releaseKept(ctx context.Context) {
	for monitor.Sleep(ctx, s.timing.release) {
		// These claims are older than the read below, and so are their pins.
		claims := s.disk.Claims()
		if len(claims) == 0 {
			continue
		}
		reply, err := s.site.Control().Pins(ctx, &pb.Empty{})
		if err != nil || !reply.Complete {
			continue
		}
		live := map[string]bool{}
		for _, pin := range reply.Pins {
			live[pin.Id] = true
		}
		for _, claim := range claims {
			if !slices.ContainsFunc(claim.Pins(), func(id string) bool { return live[id] }) {
				err = errors.Join(err, s.disk.Release(claim))
			}
		}
		s.setTrouble(ctx, "free evacuated data", "check this store's disk", err)
	}
}

// scrubKept finds damage to a kept frame before its other copy is damaged too.
func (s *Store) scrubKept(ctx context.Context) {
	for monitor.Sleep(ctx, s.timing.scrub) {
		for _, claim := range s.disk.Claims() {
			walk := func(fn func([]block.ID) error) error { return s.disk.Labelled(claim, fn) }
			_ = s.verify(ctx, walk, func(*pb.StoreAudit) error { return nil })
		}
	}
}
