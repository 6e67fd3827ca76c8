package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/place"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store/disk"
)

// repair moves blocks to the stores that should have them, as stores come, go and retire.
type repair struct {
	*commons
	copier     *copier
	evacuation *evacuation

	placed       atomic.Pointer[string] // the placement that repairCopies has acted on
	offeredAt    atomic.Int64           // the count of surprises that it has acted on
	regroupWaits atomic.Bool            // for room, or for a store
	heldUp       atomic.Bool            // the last try to retire failed in handOverEvacuated
}

// repairCopies gives the stores that should have this one's blocks those that they lack, once for
// each change: a store that comes, goes, restarts or has missed a copy, and blocks here that can be read again. Absence
// alone starts nothing, so repair can't go on undoing eviction.
func (rep *repair) repairCopies(ctx context.Context) {
	placed := new(roster).layout(0)
	for rested := time.Now(); monitor.Sleep(ctx, rep.timing.tick); {
		r := rep.roster.Load()
		if time.Now().Before(rested) && !r.retiring { // The operator waits for a retirement.
			continue
		}
		l := r.layout(rep.timing.copiesLost)
		if now := l.placement(); now != *rep.placed.Load() {
			for g := range rep.disk.Groups() {
				before := placed.copiesOf(g)
				for _, p := range l.copiesOf(g) {
					if !slices.Contains(before, p) {
						p.offered.Store(0)
					}
				}
			}
			placed = l
			rep.placed.Store(&now)
		}
		if surprises := rep.surprises(); surprises != rep.offeredAt.Load() {
			r.offerAgain()
			rep.offeredAt.Store(surprises)
		}
		started := time.Now()
		err := rep.offerAll(ctx, l)
		if errors.Is(err, disk.ErrIndexing) {
			continue
		}
		rep.setTrouble(ctx, "restore second copies", "check the other stores' disks and logs", err)
		if err == nil && r.retiring {
			rep.finishRetiring(ctx, r)
		}
		rested = time.Now().Add(rep.timing.restAfter(time.Since(started)))
	}
}

// surprises rises whenever the disks may have blocks that nobody has copied.
func (rep *repair) surprises() int64 {
	stats := rep.disk.Stats()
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
func (rep *repair) repairing(r *roster) bool {
	return rep.exposed.Load() > 0 || rep.owesPass(r) || rep.evacuation.owesRepair(r) || rep.disk.Stats().Indexing || rep.mayRegroup(r) && !rep.regroupWaits.Load()
}

// owesPass reports whether copies are due in a pass that is yet to start or end. Work goes
// from the fresh copies to this, and from each sign here to the next, so they are read in that order.
func (rep *repair) owesPass(r *roster) bool {
	lostAfter := rep.timing.copiesLost
	return rep.surprises() != rep.offeredAt.Load() ||
		len(r.others()) > 0 && r.layout(lostAfter).placement() != *rep.placed.Load() || len(r.behind(lostAfter)) > 0
}

// offerAll compares groups with the stores that are behind and up. One that
// is full gets no more, since it would evict only copies to take second ones.
func (rep *repair) offerAll(ctx context.Context, l *layout) (failures error) {
	runs := map[*peer]uint64{}
	for _, p := range l.behind(rep.timing.copiesLost) {
		if run := p.run.Load(); run != 0 && !p.lost(0) {
			runs[p] = run
			p.offered.Store(0)
			p.owed.Store(false)
		}
	}
	if len(runs) == 0 {
		return nil
	}
	if rep.disk.Stats().Indexing {
		return disk.ErrIndexing
	}
	shares, moving := map[*peer][]place.Group{}, !rep.disk.Grouped() && !l.retiring
	for g := range rep.disk.Groups() {
		if moving && l.elsewhere(g) {
			continue // It is for regroup, which frees room here as fast as it takes it there.
		}
		for _, p := range l.copiesOf(g) {
			shares[p] = append(shares[p], g)
		}
	}
	for p, run := range runs {
		switch err := rep.offerGroups(ctx, p, shares[p]); {
		case err == nil || status.Code(err) == codes.ResourceExhausted:
			p.offered.Store(run)
		case errors.Is(err, errTurnOver) && !l.retiring: // It is still behind, so the next pass goes on.
		case failures == nil || !errors.Is(err, disk.ErrIndexing):
			failures = fmt.Errorf("store %q: %w", p.name, err)
		}
	}
	return failures
}

func (rep *repair) offerGroups(ctx context.Context, p *peer, groups []place.Group) error {
	if len(groups) == 0 || !p.isHeard() {
		return nil
	}
	if rep.staying.Err() == nil {
		var done func()
		ctx, done = p.whileItsTurn(ctx)
		defer done()
	}
	err := rep.differences(ctx, p, groups, func(ids []block.ID) error {
		rep.counts.add(offeredBlocks, len(ids))
		return rep.copier.offer(ctx, p, ids, repairRest, func() *pb.StoreFrames { return &pb.StoreFrames{IfRoom: true} })
	})
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}
