package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/place"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store/disk"
)

// Release c593eaaa placed each block by itself, so after an upgrade nearly all are on the wrong stores.
// Each store moves them once, a segment at a time, and so frees room as fast as it takes the others'.
// Nothing is evicted for that. Until a store says that it is done:
//
//   - an owner that lacks a block also asks the stores that had it in that release, and
//   - evacuated blocks keep their labels on those stores, until both new ones have found room for their frames.
//
// So a move that never finds room costs only a hop.

// regroupCalls is how many stores one disk's blocks go to at a time.
const regroupCalls = 4

// regroup waits until all stores that are up place by groups, since the others would copy the blocks back.
func (rep *repair) regroup(ctx context.Context) {
	var moved, evacuatedHome atomic.Int64
	send := func(ids []block.ID, evacuated bool) ([]block.ID, error) {
		sent, err := rep.sendHome(ctx, ids, evacuated)
		if evacuated {
			evacuatedHome.Add(int64(len(sent)))
		} else {
			moved.Add(int64(len(sent)))
		}
		return sent, err
	}
	var counted int64 // of evacuatedHome, by a step that failed and is repeated
	upgraded := !rep.disk.Grouped()
	for rest := rep.timing.tick; monitor.Sleep(ctx, rest); {
		if r := rep.roster.Load(); !rep.mayRegroup(r) {
			if upgraded && r.known() && !rep.regrouping(r.layout(rep.timing.copiesLost)) {
				upgraded = false
				r.offerAgain() // See sendHome.
			}
			rest = rep.timing.tick
			continue
		}
		began := time.Now()
		err := rep.disk.Regroup(send)
		some, home := moved.Swap(0) > 0, evacuatedHome.Swap(0)
		if home > 0 && home != counted {
			rep.evacuation.regroupMoves.Add(1)
			some = true
		}
		if counted = home; err == nil {
			counted = 0
		}
		if some || err == nil {
			rest = 0
		} else { // Others make room as they move their own.
			rest = min(max(2*rest, rep.timing.tick/8), max(rep.timing.evacuatedLost, 10*time.Since(began)))
		}
		if rep.regroupWaits.Store(rest > 4*rep.timing.tick); rep.disk.Grouped() {
			slog.Info("the blocks that an earlier release stored here are now on their stores")
			rep.roster.Load().offerAgain() // Some were full while blocks had three copies.
			for _, p := range rep.roster.Load().others() {
				p.told.Store(nil)
			}
		}
		if status.Code(err) == codes.ResourceExhausted || errors.Is(err, disk.ErrIndexing) {
			err = nil
		}
		rep.setTrouble(ctx, "move the blocks that an earlier release stored", "check the stores' disks and logs", err)
	}
}

func (rep *repair) mayRegroup(r *roster) bool {
	return !rep.disk.Grouped() && r.known() && !r.retiring && rep.listed() && len(r.unlisted) == 0 && r.allHeard()
}

// allHeard reports whether every store that is up has sent a heartbeat.
func (r *roster) allHeard() bool {
	return !slices.ContainsFunc(r.others(), func(p *peer) bool { return !p.isHeard() && !p.lost(0) })
}

// regrouping reports whether some store may have blocks where release c593eaaa put them.
func (rep *repair) regrouping(l *layout) bool {
	for i, m := range l.members {
		if m.peer != nil && l.takes[i] && !m.regrouped.Load() {
			return true
		}
	}
	return !rep.disk.Grouped()
}

// sendHome gives the blocks that don't belong here to their holders, and returns those that this store no longer needs.
//
// Full stores have room only for as many copies as they had. So a hydrated block that neither holder has
// needs to reach only one. Its other former store, if it had two, picks the other. If not, repair makes the copy once all have moved.
func (rep *repair) sendHome(ctx context.Context, ids []block.ID, evacuated bool) (home []block.ID, _ error) {
	r := rep.roster.Load()
	l, due := r.layout(rep.timing.copiesLost), map[block.ID][]*peer{}
	for _, id := range ids {
		if peers := l.destinations(id, evacuated); peers != nil {
			home, due[id] = append(home, id), peers
		}
	}
	lacking, unasked := eachShare(home, due, func(p *peer, ids []block.ID) ([]block.ID, error) { return p.lacks(ctx, ids, true) })
	for id, peers := range due {
		if !evacuated && len(lacking[id]) == 2 {
			due[id], lacking[id] = peers[:1], peers[:1]
		}
	}
	_, unsent := eachShare(home, lacking, func(p *peer, ids []block.ID) ([]block.ID, error) {
		return nil, rep.copier.give(ctx, p, ids, repairRest, func() *pb.StoreFrames { return &pb.StoreFrames{IfRoom: true, Moving: true} })
	})
	arrived, _ := eachShare(home, due, func(p *peer, ids []block.ID) ([]block.ID, error) {
		has, _, _ := p.has(ctx, ids, false)
		return slices.Collect(maps.Keys(has)), nil
	})
	home = slices.DeleteFunc(home, func(id block.ID) bool { return len(arrived[id]) < len(due[id]) })
	return home, cmp.Or(unasked, unsent)
}

// destinations returns a block's holders, or nil if it belongs here. The owner comes first at the store that was its owner.
func (l *layout) destinations(id block.ID, evacuated bool) (peers []*peer) {
	takes := func(i int) bool { return l.takes[i] }
	holders := l.ring.Holders(id, takes)
	wanted := holders[:]
	if !evacuated && l.site.GetCopies() < 2 {
		wanted = holders[:1]
	}
	for _, i := range wanted {
		if i < 0 || l.members[i].peer == nil {
			return nil
		}
		peers = append(peers, l.members[i].peer)
	}
	if l.members[l.ring.Ungrouped().Best(id, takes)].peer != nil {
		slices.Reverse(peers)
	}
	return peers
}

// eachShare calls fn with the blocks that are for each store, and returns for which stores it has returned each.
func eachShare(ids []block.ID, stores map[block.ID][]*peer, fn func(*peer, []block.ID) ([]block.ID, error)) (map[block.ID][]*peer, error) {
	shares, returned := map[*peer][]block.ID{}, map[block.ID][]*peer{}
	for _, id := range ids {
		for _, p := range stores[id] {
			shares[p] = append(shares[p], id)
		}
	}
	var mu sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(regroupCalls)
	for p, share := range shares {
		calls.Go(func() error {
			for chunk := range slices.Chunk(share, pb.MaxCallBlocks) {
				some, err := fn(p, chunk)
				if err != nil {
					return fmt.Errorf("store %q: %w", p.name, err)
				}
				mu.Lock()
				for _, id := range some {
					returned[id] = append(returned[id], p)
				}
				mu.Unlock()
			}
			return nil
		})
	}
	return returned, calls.Wait()
}

// formerHolders returns the other stores that are up, and may have a block where release c593eaaa put it.
func (r *roster) formerHolders(id block.ID) (peers []*peer) {
	if !slices.ContainsFunc(r.members, member.ungrouped) {
		return nil
	}
	for range evacuatedCopies {
		if i := r.ring.Ungrouped().Best(id, func(i int) bool { return r.members[i].ungrouped() && !slices.Contains(peers, r.members[i].peer) }); i >= 0 {
			peers = append(peers, r.members[i].peer)
		}
	}
	return peers
}

func (m member) ungrouped() bool { return m.peer != nil && !m.regrouped.Load() && !m.lost(0) }

// awaitsUpgrades reports whether another store has yet to start this release. It can't show its
// copies until then, and full stores would evict for those that replace them.
func (rep *repair) awaitsUpgrades(r *roster) bool {
	return !rep.disk.Grouped() && slices.ContainsFunc(r.site.Stores, func(m *pb.Member) bool { return m.Protocol != pb.Protocol })
}

// splitMoved sets apart the evacuated blocks that belong on two other stores, and whose frames are on both.
func (l *layout) splitMoved(ctx context.Context, ids []block.ID) (moved, others []block.ID) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	shares, copies := map[*peer][]block.ID{}, map[block.ID]int{}
	for _, id := range ids {
		if seats := l.seats(place.GroupOf(id)); seats[0].peer != nil && seats[1].peer != nil {
			for _, seat := range seats {
				shares[seat.peer] = append(shares[seat.peer], id)
			}
		}
	}
	for p, share := range shares {
		has, _, _ := p.has(ctx, share, false)
		for _, id := range share {
			if has[id] {
				copies[id]++
			}
		}
	}
	for _, id := range ids {
		if copies[id] == evacuatedCopies {
			moved = append(moved, id)
		} else {
			others = append(others, id)
		}
	}
	return moved, others
}

// dropMoved gives the move the room of blocks that have just been proved on two other stores. Those with any label left stay.
func (rep *repair) dropMoved(ids []block.ID) {
	if rep.evacuation.regroupMoves.Load() > 0 || !rep.disk.Grouped() {
		rep.disk.Remove(ids)
	}
}

// notLabelledAsBefore leaves out the blocks that are still labelled on both of the stores that had them
// in release c593eaaa, if those are as far apart as can be.
func (rep *repair) notLabelledAsBefore(ctx context.Context, l *layout, claim disk.Claim, ids []block.ID) []block.ID {
	shares, lacking := map[*peer][]block.ID{}, map[block.ID]bool{}
	for _, id := range ids {
		holders := l.ring.Ungrouped().Holders(id, func(i int) bool { return l.takes[i] })
		if lacking[id] = holders[1] < 0 || l.ring.Distance(holders[0], holders[1]) < l.ring.Widest(); lacking[id] {
			continue
		}
		for _, i := range holders {
			shares[l.members[i].peer] = append(shares[l.members[i].peer], id)
		}
	}
	for p, share := range shares {
		if p == nil {
			share = rep.disk.Unlabelled(claim, share)
		}
		// One that is only restarting is waited for. Full stores would evict for the copies that replace it.
		for began := time.Now(); p != nil && time.Since(began) < rep.timing.evacuatedLost; {
			if unlabelled, err := p.unlabelled(ctx, claim, share); err == nil {
				share = unlabelled
				break
			} else if p.lost(rep.timing.evacuatedLost) || !monitor.Sleep(ctx, rep.timing.tick) {
				break
			}
		}
		for _, id := range share {
			lacking[id] = true
		}
	}
	return slices.DeleteFunc(ids, func(id block.ID) bool { return !lacking[id] })
}

func (p *peer) unlabelled(ctx context.Context, claim disk.Claim, ids []block.ID) ([]block.ID, error) {
	ctx, done := p.whileUp(ctx)
	defer done()
	return unlabelledOn(ctx, p.client, p.name, claim.Lines(), ids)
}

func unlabelledOn(ctx context.Context, client pb.StoreClient, store string, claim []string, ids []block.ID) ([]block.ID, error) {
	stream, err := client.Keep(ctx, &pb.KeepRequest{Ids: block.PackIDs(ids), Pins: claim, Store: store, Repair: true, Trusting: true, OnlyLook: true})
	if err != nil {
		return nil, err
	}
	var packed []byte
	if err := receive(stream, func(r *pb.BlockReply) error { packed = slices.Concat(packed, r.Missing, r.Gone, r.Failed); return nil }); err != nil {
		return nil, err
	}
	return block.UnpackIDs(packed)
}
