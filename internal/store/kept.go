package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store/disk"
)

// repairTimeout stops a few blocks that can't be had just now from holding up
// the repair of the rest.
const repairTimeout = time.Minute

// pinsTimeout is how long a report of lost blocks waits for word that their pins have ended.
const pinsTimeout = 10 * time.Second

var errUnheard = errors.New("some blocks may be only on a store that others can't reach")

// keep hydrates and labels blocks on this store.
func (s *Store) keep(ctx context.Context, claim disk.Claim, repair bool, ids []block.ID, send func(*pb.Reply) error) error {
	label := s.disk.LabelWithinShare
	if repair {
		label = s.disk.Label
	}
	for {
		missing, err := label(claim, ids)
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

// checkedClaim is what the last repair of a claim found.
type checkedClaim struct{ labels, lost int }

// repairKept sees that this store's kept blocks have their two copies, after any
// store has come, gone or restarted, and after damage here. What a claim has gained
// is checked once it is quiet, since the other copy may have been lost just before
// this one was made.
func (s *Store) repairKept(ctx context.Context) {
	var earlier map[disk.Claim]int
	checked, quiet := map[disk.Claim]checkedClaim{}, time.Now()
	for rest := s.timing.tick; monitor.Sleep(ctx, rest); {
		r := s.roster.Load()
		if !r.known() || r.retiring {
			continue
		}
		state, now := *s.keptChecked.Load(), s.keptState(r)
		if now == state && time.Since(quiet) < s.timing.keptLost {
			continue
		}
		if now != state {
			clear(checked)
		}
		claims := s.disk.Claims()
		var failure, loss error
		for claim, labels := range claims {
			if now != state || labels != checked[claim].labels && labels == earlier[claim] {
				s.keptDue.Store(true)
				lost, err := s.keepAgain(ctx, r, claim, checked[claim].labels)
				if (lost > 0 || err != nil) && s.hasEnded(ctx, claim) {
					lost, err = 0, nil // The other stores were only quicker to free its blocks.
				}
				checked[claim] = (checkedClaim{labels, checked[claim].lost + lost})
				if err != nil {
					failure = err
				}
			}
			if checked[claim].lost > 0 {
				loss = fmt.Errorf("both copies of %d blocks are lost, for the pins %q", checked[claim].lost, claim.Pins())
			}
		}
		maps.DeleteFunc(checked, func(claim disk.Claim, _ checkedClaim) bool { return claims[claim] == 0 })
		s.setTrouble(ctx, "find all evacuated data", "restart those jobs on new pins", loss)
		s.setTrouble(ctx, "restore the second copy of evacuated data", "start the stores that are down, or add one", failure)
		s.keptDue.Store(failure != nil)
		earlier, quiet, rest = claims, time.Now(), s.timing.tick
		if failure != nil {
			now, rest = "", s.timing.keptLost
		}
		s.keptChecked.Store(&now)
	}
}

// owesKept reports whether repairKept has work, begun or not.
func (s *Store) owesKept(r *roster) bool {
	return r.known() && !r.retiring && len(s.disk.Claims()) > 0 && s.keptState(r) != *s.keptChecked.Load() || s.keptDue.Load()
}

// keptState changes whenever a kept block may have lost a copy.
func (s *Store) keptState(r *roster) string {
	state := fmt.Append(nil, r.placement(s.timing.keptLost), s.disk.Stats().Doubts)
	for _, p := range r.others() {
		state = fmt.Append(state, " ", p.run.Load())
	}
	return string(state)
}

// keepAgain repeats Keep for what is labelled here with a claim, but for the first
// skip labels, and returns how many of the blocks exist nowhere.
func (s *Store) keepAgain(ctx context.Context, r *roster, claim disk.Claim, skip int) (lost int, failure error) {
	k := newPlacer(s.site, r.site, claim.Lines())
	k.repair = true
	for i, m := range k.stores {
		if slices.ContainsFunc(r.others(), func(p *peer) bool { return p.name == m.Name && p.lost(0) }) {
			k.silence[i] = errors.New("it doesn't answer")
		}
	}
	err := s.disk.Labelled(claim, skip, func(ids []block.ID) error {
		attempt, cancel := context.WithTimeout(ctx, repairTimeout)
		defer cancel()
		gone, err := k.keep(attempt, ids)
		for _, id := range gone {
			// A store calls a block gone after asking all but one silent store, which may
			// be this one, or have the last copy.
			if _, has := s.disk.Has(id); has || len(k.silence) > 0 {
				err = cmp.Or(err, errUnheard)
			} else {
				lost++
			}
		}
		failure = cmp.Or(err, failure)
		return ctx.Err()
	})
	return lost, cmp.Or(err, failure)
}

// releaseKept frees what was kept for pins that have all ended.
func (s *Store) releaseKept(ctx context.Context) {
	for monitor.Sleep(ctx, s.timing.release) {
		// These claims are older than the read below, and so are their pins.
		claims := s.disk.Claims()
		if len(claims) == 0 {
			continue
		}
		ended, known := s.endedClaims(ctx, slices.Collect(maps.Keys(claims)))
		if !known {
			continue
		}
		var err error
		for _, claim := range ended {
			err = errors.Join(err, s.disk.Release(claim))
		}
		s.setTrouble(ctx, "free evacuated data", "check this store's disk", err)
	}
}

// endedClaims returns those whose pins have all ended, if the catalog nodes can tell.
func (s *Store) endedClaims(ctx context.Context, claims []disk.Claim) (ended []disk.Claim, known bool) {
	reply, err := s.site.Control().Pins(ctx, &pb.Empty{})
	// Wiped catalog nodes look like a new site without pins, until the source gives them a head.
	if err != nil || !reply.Complete || reply.Head.GetNumber() == 0 {
		return nil, false
	}
	live := map[string]bool{}
	for _, pin := range reply.Pins {
		live[pin.Id] = true
	}
	return slices.DeleteFunc(claims, func(claim disk.Claim) bool {
		return slices.ContainsFunc(claim.Pins(), func(id string) bool { return live[id] })
	}), true
}

func (s *Store) hasEnded(ctx context.Context, claim disk.Claim) bool {
	ctx, cancel := context.WithTimeout(ctx, pinsTimeout)
	defer cancel()
	ended, _ := s.endedClaims(ctx, []disk.Claim{claim})
	return len(ended) > 0
}

// scrubKept finds damage to a kept frame before its other copy is damaged too.
func (s *Store) scrubKept(ctx context.Context) {
	for monitor.Sleep(ctx, s.timing.scrub) {
		for claim := range s.disk.Claims() {
			walk := func(fn func([]block.ID) error) error { return s.disk.Labelled(claim, 0, fn) }
			_ = s.verify(ctx, walk, nil, func(*pb.StoreAudit) error { return nil })
		}
	}
}
