package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/block"
	"farsnap/internal/model/place"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store/disk"
)

// repairTimeout stops a few blocks that can't be had just now from holding up
// the repair of the rest.
const repairTimeout = time.Minute

// releaseTries lets a claim be judged again at once if a late call has labelled more for it: a pin may be waiting for its room.
const releaseTries = 3

var errUnheard = errors.New("some blocks may be only on a store that others can't reach")

var errPassedOver = errors.New("the other blocks must be sought again")

var errOneRack = errors.New("some blocks have both copies in one rack, since the stores in the others are down or full")

var errPinsUnknown = errors.New("some blocks are gone, and the catalog nodes can't yet say whether their pins have ended")

// evacuation is a store's end of it: it labels blocks, sees to their two copies, and frees them when no pin needs them.
type evacuation struct {
	*commons
	hydrator  hydrator
	repair    *repair
	auditor   *auditor
	reclaimer *reclaimer

	checkDue     atomic.Bool
	regroupMoves atomic.Int64           // rises when regroup has given evacuated frames to their stores
	checkedState atomic.Pointer[string] // the state that repairEvacuated has checked
	scrubbed     atomic.Int64           // the disk's count of doubts when all evacuated frames were last read, or -1
	shedding     atomic.Pointer[surplus]
	trimmed      sync.Map // the claims that have lost some blocks since repairEvacuated last looked, and so the order of their labels
}

// keep hydrates and labels blocks on this store. It labels them as they come, so that a few which
// may be only on a silent store don't hold up the rest. A repair then lists those as failed.
func (e *evacuation) keep(ctx context.Context, claim disk.Claim, terms disk.Terms, holder string, ids []block.ID, send func(*pb.Reply) error) error {
	repair := terms.PastUserShare
	ids, err := e.label(claim, ids, terms)
	if repair && len(ids) > 0 && e.unlinked.Load() { // What eviction would take can't be fetched again.
		_, _ = e.repair.thin(ctx, int64(len(ids))*int64(block.HeaderSize+slices.MaxFunc(ids, byLength).Len()))
	}
	if err == nil && holder != "" && holder != e.address && len(ids) > 0 && e.disk.WriteFailure() == nil {
		if err = e.copyFrom(ctx, holder, ids, send); err == nil {
			ids, err = e.label(claim, ids, terms) // What the holder lacks is then sought like any block.
		}
	}
	for err == nil && len(ids) > 0 {
		var lacking []block.ID
		ids, lacking, err = e.obtainLabelling(ctx, claim, terms, ids, send)
		if errors.Is(err, errUnheard) {
			return send(&pb.Reply{Rest: &pb.BlockReply{Failed: block.PackIDs(ids)}})
		} else if err == nil {
			sought := len(ids)
			ids, err = e.label(claim, ids, terms)
			if err == nil && len(ids) == sought && len(lacking) == 0 { // A disk that takes writes and fails reads would be given them for ever.
				err = e.disk.Stats().ReadFailure
			}
		} else if !repair && e.disk.WriteFailure() != nil && e.disk.ShareSpent() {
			return disk.ErrDiskShare // Or the move would wait for this store, and keep the room that it lacks.
		}
	}
	return err
}

// obtainLabelling obtains blocks, and labels some as they come. It returns the others, apart from those that
// can't be had. A repair that gets nowhere ends with errUnheard: soon if somebody can't be asked, and otherwise only before its caller would give up.
// A first copy can't wait for a silent store either, and lists as failed the blocks that only such a store may have.
func (e *evacuation) obtainLabelling(ctx context.Context, claim disk.Claim, terms disk.Terms, ids []block.ID, send func(*pb.Reply) error) (left, lacking []block.ID, err error) {
	left, judged := slices.Clone(ids), map[block.ID]bool{}
	isJudged := func(id block.ID) bool { return judged[id] }
	labelled, advanced, blindSpots := time.Now(), time.Now(), e.blindSpots.Load()
	lacking, err = e.hydrator.obtain(ctx, ids, func(r *pb.Reply) (err error) {
		verdicts, _ := block.UnpackIDs(slices.Concat(r.Rest.GetGone(), r.Rest.GetFailed())) // This store has packed them.
		for _, id := range verdicts {
			judged[id] = true
		}
		if err := send(r); err != nil || time.Since(labelled) < e.timing.evacuatedLost {
			return err
		}
		sought := len(left)
		left, err = e.label(claim, slices.DeleteFunc(left, isJudged), terms)
		if labelled = time.Now(); err != nil || len(left) < sought {
			advanced = labelled
		} else if terms.PastUserShare && (e.blindSpots.Load() != blindSpots || time.Since(advanced) > repairTimeout/2) {
			return errUnheard
		}
		if stuck := e.hydrator.undenied(left); err == nil && claim.IsFirstCopy() && len(stuck) > 0 {
			for _, id := range stuck {
				judged[id] = true
			}
			return cmp.Or(send(&pb.Reply{Rest: &pb.BlockReply{Failed: block.PackIDs(stuck)}}), errPassedOver)
		}
		return err
	})
	if errors.Is(err, errPassedOver) {
		err = nil
	}
	return slices.DeleteFunc(left, isJudged), lacking, err
}

// copyFrom takes blocks from the store that asks for their repair. That may not be among their likely
// holders, or this store may have yet to hear of it, and they would then cross the link again.
func (e *evacuation) copyFrom(ctx context.Context, holder string, ids []block.ID, send func(*pb.Reply) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(peerTimeout, cancel)
	defer silence.Stop()
	stream, err := e.site.Store(holder).Read(ctx, &pb.BlockRequest{Ids: block.PackIDs(ids), HydratedOnly: true}, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	return receive(stream, func(reply *pb.BlockReply) error {
		silence.Stop()
		defer silence.Reset(peerTimeout)
		return cmp.Or(e.hydrator.put(&pb.StoreFrames{Frames: reply.Frames, Unchecked: reply.Unchecked}, disk.Bulk), send(&pb.Reply{}))
	})
}

func byLength(a, b block.ID) int { return cmp.Compare(a.Len(), b.Len()) }

// label returns the blocks that it lacks.
func (e *evacuation) label(claim disk.Claim, ids []block.ID, terms disk.Terms) (missing []block.ID, err error) {
	terms.HandOver = slices.ContainsFunc(e.roster.Load().members, func(m member) bool { return m.peer != nil && m.retiring && !m.lost(0) })
	missing, err = e.disk.Label(claim, ids, terms)
	// Checked after labelling: a hand-over that starts later sees these labels.
	if e.roster.Load().retiring {
		return nil, e.errRetiring()
	}
	return missing, err
}

// checkedClaim is what the last repair of a claim found.
type checkedClaim struct {
	labels, lost int
	oldestLost   uint64  // the snapshot in which the oldest of those versions appeared
	seated       *layout // if the blocks of those labels all had their copies where this has them
}

// repairEvacuated sees that this store's evacuated blocks have their two copies, after any
// store has come, gone or restarted, and after damage here. What a claim has gained
// is checked once it is quiet, since the other copy may have been lost just before
// this one was made. A retiring store leaves that to its hand-over, and only ends the reports that no longer hold.
func (e *evacuation) repairEvacuated(ctx context.Context) {
	var earlier map[disk.Claim]int
	checked, quiet, doubts := map[disk.Claim]checkedClaim{}, time.Now(), int64(0)
	for rest, began := e.timing.tick, time.Now(); monitor.Sleep(ctx, rest); {
		r := e.roster.Load()
		if !r.known() || time.Since(began) < e.timing.copiesLost && e.repair.awaitsUpgrades(r) {
			continue
		}
		l := r.layout(e.timing.evacuatedLost)
		state, now := *e.checkedState.Load(), e.copiesState(l)
		if now == state && time.Since(quiet) < e.timing.evacuatedLost {
			continue
		}
		if now != state && !r.retiring {
			before := doubts
			doubts = e.disk.Stats().Doubts
			maps.DeleteFunc(checked, func(_ disk.Claim, c checkedClaim) bool { return c.seated == nil || doubts != before })
		}
		for claim := range e.trimmed.Range {
			e.trimmed.Delete(claim)
			delete(checked, claim.(disk.Claim))
		}
		claims := e.disk.Claims()
		maps.DeleteFunc(claims, func(claim disk.Claim, _ int) bool { return claim.IsFirstCopy() }) // Their moves are still being tried.
		var failure, loss error
		for claim, labels := range claims {
			if !r.retiring && (now != state || labels != checked[claim].labels && labels == earlier[claim]) {
				e.checkDue.Store(true)
				found, err := e.keepAgain(ctx, l, claim, checked[claim], now == state)
				if found.lost > 0 || err != nil {
					switch need := e.needs(ctx, claim)[claim]; {
					case need.unknown:
						found.lost, err = 0, cmp.Or(err, errPinsUnknown)
					case need == unneeded:
						found.lost, err = 0, nil // The other stores were only quicker to free its blocks.
					case found.oldestLost > need.newest:
						found.lost = 0
					}
				}
				if last := checked[claim]; last.labels > 0 && last.lost > 0 {
					found.lost += last.lost
					found.oldestLost = min(cmp.Or(found.oldestLost, last.oldestLost), last.oldestLost)
				}
				checked[claim] = found
				if err != nil {
					failure = err
				}
			}
			if checked[claim].lost > 0 && loss == nil {
				loss = fmt.Errorf("both copies of %d blocks are lost, for the pins %q", checked[claim].lost, e.pinsWithin(ctx, claim, checked[claim].oldestLost))
			}
		}
		maps.DeleteFunc(checked, func(claim disk.Claim, _ checkedClaim) bool { return claims[claim] == 0 })
		e.setTrouble(ctx, "find all evacuated data", "restart those jobs on new pins", loss)
		e.setTrouble(ctx, "restore the second copy of evacuated data", "start the stores that are down, or add one on another machine", failure)
		e.checkDue.Store(failure != nil)
		earlier, quiet, rest = claims, time.Now(), e.timing.tick
		if failure != nil {
			now, rest = "", e.timing.evacuatedLost
		}
		e.checkedState.Store(&now)
	}
}

// owesRepair reports whether repairEvacuated has work, begun or not.
func (e *evacuation) owesRepair(r *roster) bool {
	if !e.disk.HasClaims() {
		return false
	}
	return e.scrubbed.Load() != e.disk.Stats().Doubts || e.isUnchecked(r) || e.checkDue.Load()
}

// isUnchecked reports whether the stores have changed since the blocks evacuated here were last found to have their copies.
func (e *evacuation) isUnchecked(r *roster) bool {
	return r.known() && !r.retiring && e.copiesState(r.layout(e.timing.evacuatedLost)) != *e.checkedState.Load()
}

// copiesState changes whenever an evacuated block may have lost a copy.
func (e *evacuation) copiesState(l *layout) string {
	return fmt.Sprint(l.placement(), l.runs, e.disk.Stats().Doubts, e.repair.regrouping(l), e.regroupMoves.Load())
}

// keepAgain repeats Keep for what is labelled here with a claim, and counts the blocks that exist nowhere. Of the
// labels that the last repair checked, it takes only the blocks whose stores have changed, or none if quiet.
// Blocks that two better placed stores have just read lose their label here, so that a third copy takes
// none of the share. If labels have changed, or a store that isn't lost was passed over, none counts as checked.
func (e *evacuation) keepAgain(ctx context.Context, l *layout, claim disk.Claim, last checkedClaim, quiet bool) (found checkedClaim, failure error) {
	r, regrouping := l.roster, e.repair.regrouping(l)
	k := newPlacer(e.site, r.site, claim.Lines())
	k.repair, k.self, k.holder, k.selfChecked = true, e.name, e.address, quiet
	var takes []bool // by the placer's numbers
	restarting := map[int]*peer{}
	mayShed := !r.retiring
	for i, m := range r.members {
		if m.retiring {
			continue
		} else if m.peer != nil && (m.lost(0) || !l.takes[i]) {
			if k.silence[len(takes)] = errors.New("it doesn't answer"); l.takes[i] {
				restarting[len(takes)] = m.peer
			}
		} else if m.peer != nil && !m.isHeard() {
			mayShed = false // It has other holders in mind, and may be dropping its own copy on this store's word.
		}
		takes = append(takes, l.takes[i])
	}
	again, astray := false, regrouping || last.labels > 0 && last.seated == nil
	if quiet {
		found.labels = last.labels
	}
	if !r.retiring { // A retiring store has no surplus, and its hand-over may run beside a repair.
		defer e.shedding.Store(nil)
	}
	unchanged := l.sameAs(last.seated)
	var shed []block.ID // by the last label
	defer func() { e.repair.dropMoved(shed) }()
	err := e.disk.Trim(claim, found.labels, func(ids []block.ID) ([]block.ID, error) {
		if len(shed) > 0 {
			e.shedding.Store(nil) // Or two stores could each wait here for the other's word.
			e.repair.dropMoved(shed)
		}
		attempt, cancel := context.WithTimeout(ctx, repairTimeout)
		defer cancel()
		if found.labels++; found.labels <= last.labels {
			ids = slices.DeleteFunc(ids, func(id block.ID) bool { return unchanged(place.GroupOf(id)) })
		}
		if regrouping {
			moved, waiting := l.splitMoved(attempt, ids)
			ids = append(moved, e.repair.notLabelledAsBefore(attempt, l, claim, waiting)...)
			for i, p := range restarting {
				if !p.lost(0) { // It has been waited for, and needs no stand-in.
					delete(k.silence, i)
					delete(restarting, i)
					again = true
				}
			}
		}
		e.counts.add(offeredBlocks, len(ids))
		placed, err := k.keep(attempt, ids, !r.retiring)
		astray = astray || placed.astray || len(placed.surplus) > 0
		if len(placed.failed) > 0 {
			err = cmp.Or(err, errUnheard)
		}
		for _, id := range placed.gone {
			if e.disk.Lacks(id) {
				found.lost++
				found.oldestLost = min(cmp.Or(found.oldestLost, math.MaxUint64), id.Stub.Version.Number)
			} else {
				err = cmp.Or(err, errUnheard)
			}
		}
		if failure = cmp.Or(err, failure); r.retiring {
			return nil, ctx.Err()
		} else if placed.oneRack {
			failure = cmp.Or(failure, errOneRack)
		}
		if !mayShed {
			return nil, ctx.Err()
		}
		e.shedding.Store(newSurplus(claim, placed.surplus))
		proven, err := k.keep(attempt, placed.surplus, false)
		failure, again = cmp.Or(failure, err), again || len(proven.surplus) > 0
		shed = proven.surplus
		return shed, ctx.Err()
	})
	for i := range k.silence {
		again = again || takes[i]
	}
	if failure = cmp.Or(err, failure); again {
		found.labels = 0
	} else if !astray && failure == nil && found.lost == 0 {
		found.seated = l
	}
	return found, failure
}

// releaseEvacuated ends the claims that no pin needs. Reclaim then drops what no other pin can reach.
func (e *evacuation) releaseEvacuated(ctx context.Context) {
	for looks := 0; monitor.Sleep(ctx, e.timing.release); {
		if looks > 0 {
			looks--
			signal(e.reclaimer.released)
		}
		if e.releaseUnneeded(ctx) {
			looks = 2 // The catalog nodes may have the pins' trees for a little longer.
		}
	}
}

func (e *evacuation) releaseUnneeded(ctx context.Context) (released bool) {
	claims := slices.Collect(maps.Keys(e.disk.Claims()))
	var failure error
	var judgedAny bool
	for try := 0; try < releaseTries && len(claims) > 0; try++ {
		judged := disk.Now() // The claims are older than the answer, and so are their pins.
		needs := e.needs(ctx, claims...)
		claims = nil
		for claim, need := range needs {
			if need.unknown {
				continue
			}
			freed, err := e.release(claim, need, judged)
			released, judgedAny = released || freed, true
			if errors.Is(err, disk.ErrAskedAgain) {
				claims = append(claims, claim)
			} else {
				failure = cmp.Or(failure, err)
			}
		}
	}
	if judgedAny {
		e.setTrouble(ctx, "free evacuated data", "check this store's disk", failure)
	}
	return released
}

// release reports whether it has freed anything.
func (e *evacuation) release(claim disk.Claim, need need, judged disk.Moment) (bool, error) {
	var freed suspects
	err := e.disk.Free(claim, need.newest, judged, func(ids []block.ID) { freed.note(ids...) })
	inodes := freed.take()
	if len(inodes) == 0 {
		return false, err
	}
	for _, ino := range inodes {
		e.reclaimer.suspects.note(block.ID{Stub: tree.Stub{Ino: ino}})
	}
	if need.newest > 0 {
		e.trimmed.Store(claim, true)
	}
	signal(e.reclaimer.released)
	return true, err
}

// scrubEvacuated finds damage to an evacuated frame before its other copy is damaged too. It reads them all
// after a start, when the disk may be another or an older one, after other damage, and daily.
func (e *evacuation) scrubEvacuated(ctx context.Context) {
	for last, recoveries := time.Now(), int64(0); monitor.Sleep(ctx, e.timing.tick); {
		if now := e.disk.Stats().Recoveries; now != recoveries { // A label that had stalled may have landed beside its stand-in.
			recoveries = now
			e.disk.DropTwins(ctx)
		}
		if e.scrubbed.Load() == e.disk.Stats().Doubts && time.Since(last) <= e.timing.scrub {
			continue
		}
		doubts := e.disk.Stats().Doubts // What comes up during the pass may be behind it.
		e.disk.DropTwins(ctx)
		if e.auditor.verify(ctx, e.disk.WalkLabelled, nil, func(*pb.StoreAudit) error { return nil }) == nil {
			e.scrubbed.Store(doubts)
			last = time.Now()
		} else {
			monitor.Sleep(ctx, e.timing.evacuatedLost)
		}
	}
}
