package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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

// pinsTimeout is how long a store waits for the list of pins.
const pinsTimeout = 10 * time.Second

var errUnheard = errors.New("some blocks may be only on a store that others can't reach")

var errPassedOver = errors.New("the other blocks must be sought again")

var errOneRack = errors.New("some blocks have both copies in one rack, since the stores in the others are down or full")

var errPinsUnknown = errors.New("some blocks are gone, and the catalog nodes can't yet say whether their pins have ended")

func (s *Store) errRetiring() error {
	return status.Errorf(codes.Unavailable, "store %q is retiring", s.name)
}

// keep hydrates and labels blocks on this store. It labels them as they come, so that a few which
// may be only on a silent store don't hold up the rest. A repair then lists those as failed.
func (s *Store) keep(ctx context.Context, claim disk.Claim, terms disk.Terms, holder string, ids []block.ID, send func(*pb.Reply) error) error {
	repair := terms.PastUserShare
	ids, err := s.label(claim, ids, terms)
	if repair && len(ids) > 0 && s.unlinked.Load() { // What eviction would take can't be fetched again.
		_, _ = s.thin(ctx, int64(len(ids))*int64(block.HeaderSize+slices.MaxFunc(ids, byLength).Len()))
	}
	if err == nil && holder != "" && holder != s.address && len(ids) > 0 && s.disk.WriteFailure() == nil {
		if err = s.copyFrom(ctx, holder, ids, send); err == nil {
			ids, err = s.label(claim, ids, terms) // What the holder lacks is then sought like any block.
		}
	}
	for err == nil && len(ids) > 0 {
		var lacking []block.ID
		ids, lacking, err = s.obtainLabelling(ctx, claim, terms, ids, send)
		if errors.Is(err, errUnheard) {
			return send(&pb.Reply{Rest: &pb.BlockReply{Failed: block.PackIDs(ids)}})
		} else if err == nil {
			sought := len(ids)
			ids, err = s.label(claim, ids, terms)
			if err == nil && len(ids) == sought && len(lacking) == 0 { // A disk that takes writes and fails reads would be given them for ever.
				err = s.disk.Stats().ReadFailure
			}
		} else if !repair && s.disk.WriteFailure() != nil && s.disk.ShareSpent() {
			return disk.ErrKeptShare // Or the move would wait for this store, and keep the room that it lacks.
		}
	}
	return err
}

// obtainLabelling obtains blocks, and labels some as they come. It returns the others, apart from those that
// can't be had. A repair that gets nowhere ends with errUnheard: soon if somebody can't be asked, and otherwise only before its caller would give up.
// A first copy can't wait for a silent store either, and lists as failed the blocks that only such a store may have.
func (s *Store) obtainLabelling(ctx context.Context, claim disk.Claim, terms disk.Terms, ids []block.ID, send func(*pb.Reply) error) (left, lacking []block.ID, err error) {
	left, judged := slices.Clone(ids), map[block.ID]bool{}
	isJudged := func(id block.ID) bool { return judged[id] }
	labelled, advanced, blindSpots := time.Now(), time.Now(), s.blindSpots.Load()
	lacking, err = s.obtain(ctx, ids, func(r *pb.Reply) (err error) {
		verdicts, _ := block.UnpackIDs(slices.Concat(r.Rest.GetGone(), r.Rest.GetFailed())) // This store has packed them.
		for _, id := range verdicts {
			judged[id] = true
		}
		if err := send(r); err != nil || time.Since(labelled) < s.timing.keptLost {
			return err
		}
		sought := len(left)
		left, err = s.label(claim, slices.DeleteFunc(left, isJudged), terms)
		if labelled = time.Now(); err != nil || len(left) < sought {
			advanced = labelled
		} else if terms.PastUserShare && (s.blindSpots.Load() != blindSpots || time.Since(advanced) > repairTimeout/2) {
			return errUnheard
		}
		if stuck := s.flights.undenied(left); err == nil && claim.IsFirstCopy() && len(stuck) > 0 {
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
func (s *Store) copyFrom(ctx context.Context, holder string, ids []block.ID, send func(*pb.Reply) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(peerTimeout, cancel)
	defer silence.Stop()
	stream, err := s.site.Store(holder).Read(ctx, &pb.BlockRequest{Ids: block.PackIDs(ids), HydratedOnly: true}, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	return receive(stream, func(reply *pb.BlockReply) error {
		silence.Stop()
		defer silence.Reset(peerTimeout)
		return cmp.Or(service{s: s}.put(&pb.StoreFrames{Frames: reply.Frames, Unchecked: reply.Unchecked}, disk.Bulk), send(&pb.Reply{}))
	})
}

func byLength(a, b block.ID) int { return cmp.Compare(a.Len(), b.Len()) }

// label returns the blocks that it lacks.
func (s *Store) label(claim disk.Claim, ids []block.ID, terms disk.Terms) (missing []block.ID, err error) {
	terms.HandOver = slices.ContainsFunc(s.roster.Load().members, func(m member) bool { return m.peer != nil && m.retiring && !m.lost(0) })
	missing, err = s.disk.Label(claim, ids, terms)
	// Checked after labelling: a hand-over that starts later sees these labels.
	if s.roster.Load().retiring {
		return nil, s.errRetiring()
	}
	return missing, err
}

// checkedClaim is what the last repair of a claim found.
type checkedClaim struct {
	labels, lost int
	seated       *layout // if the blocks of those labels all had their copies where this has them
}

// repairKept sees that this store's kept blocks have their two copies, after any
// store has come, gone or restarted, and after damage here. What a claim has gained
// is checked once it is quiet, since the other copy may have been lost just before
// this one was made. A retiring store leaves that to its hand-over, and only ends the reports that no longer hold.
func (s *Store) repairKept(ctx context.Context) {
	var earlier map[disk.Claim]int
	checked, quiet, doubts := map[disk.Claim]checkedClaim{}, time.Now(), int64(0)
	for rest, began := s.timing.tick, time.Now(); monitor.Sleep(ctx, rest); {
		r := s.roster.Load()
		if !r.known() || time.Since(began) < s.timing.copiesLost && s.awaitsUpgrades(r) {
			continue
		}
		l := r.layout(s.timing.keptLost)
		state, now := *s.keptChecked.Load(), s.keptState(l)
		if now == state && time.Since(quiet) < s.timing.keptLost {
			continue
		}
		if now != state && !r.retiring {
			before := doubts
			doubts = s.disk.Stats().Doubts
			maps.DeleteFunc(checked, func(_ disk.Claim, c checkedClaim) bool { return c.seated == nil || doubts != before })
		}
		claims := s.disk.Claims()
		maps.DeleteFunc(claims, func(claim disk.Claim, _ int) bool { return claim.IsFirstCopy() }) // Their moves are still being tried.
		var failure, loss error
		for claim, labels := range claims {
			if !r.retiring && (now != state || labels != checked[claim].labels && labels == earlier[claim]) {
				s.keptDue.Store(true)
				found, err := s.keepAgain(ctx, l, claim, checked[claim], now == state)
				if found.lost > 0 || err != nil {
					if need := s.livePins(ctx, claim).need(claim); need == unneeded {
						found.lost, err = 0, nil // The other stores were only quicker to free its blocks.
					} else if need == unknown {
						found.lost, err = 0, cmp.Or(err, errPinsUnknown)
					}
				}
				if checked[claim].labels > 0 {
					found.lost += checked[claim].lost
				}
				checked[claim] = found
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
		s.setTrouble(ctx, "restore the second copy of evacuated data", "start the stores that are down, or add one on another machine", failure)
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
	if len(s.disk.Claims()) == 0 {
		return false
	}
	return s.scrubbed.Load() != s.disk.Stats().Doubts || s.keptUnchecked(r) || s.keptDue.Load()
}

// keptUnchecked reports whether the stores have changed since the blocks kept here were last found to have their copies.
func (s *Store) keptUnchecked(r *roster) bool {
	return r.known() && !r.retiring && s.keptState(r.layout(s.timing.keptLost)) != *s.keptChecked.Load()
}

// keptState changes whenever a kept block may have lost a copy.
func (s *Store) keptState(l *layout) string {
	return fmt.Sprint(l.placement(), l.runs, s.disk.Stats().Doubts, s.regrouping(l), s.keptMoves.Load())
}

// keepAgain repeats Keep for what is labelled here with a claim, and counts the blocks that exist nowhere. Of the
// labels that the last repair checked, it takes only the blocks whose stores have changed, or none if quiet.
// Blocks that two better placed stores have just read lose their label here, so that a third copy takes
// none of the share. If labels have changed, or a store that isn't lost was passed over, none counts as checked.
func (s *Store) keepAgain(ctx context.Context, l *layout, claim disk.Claim, last checkedClaim, quiet bool) (found checkedClaim, failure error) {
	r, regrouping := l.roster, s.regrouping(l)
	k := newPlacer(s.site, r.site, claim.Lines())
	k.repair, k.self, k.holder = true, s.name, s.address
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
		} else if m.peer != nil && !m.groups.Load() {
			mayShed = false // It has other holders in mind, and may be dropping its own copy on this store's word.
		}
		takes = append(takes, l.takes[i])
	}
	again, astray := false, regrouping || last.labels > 0 && last.seated == nil
	if quiet {
		found.labels = last.labels
	}
	if !r.retiring { // A retiring store has no surplus, and its hand-over may run beside a repair.
		defer s.shedding.Store(nil)
	}
	unchanged := l.sameAs(last.seated)
	var shed []block.ID // by the last label
	defer func() { s.dropMoved(shed) }()
	err := s.disk.Trim(claim, found.labels, func(ids []block.ID) ([]block.ID, error) {
		if len(shed) > 0 {
			s.shedding.Store(nil) // Or two stores could each wait here for the other's word.
			s.dropMoved(shed)
		}
		attempt, cancel := context.WithTimeout(ctx, repairTimeout)
		defer cancel()
		if found.labels++; found.labels <= last.labels {
			ids = slices.DeleteFunc(ids, func(id block.ID) bool { return unchanged(place.GroupOf(id)) })
		}
		if regrouping {
			moved, waiting := l.splitMoved(attempt, ids)
			ids = append(moved, s.notKeptAsBefore(attempt, l, claim, waiting)...)
			for i, p := range restarting {
				if !p.lost(0) { // It has been waited for, and needs no stand-in.
					delete(k.silence, i)
					delete(restarting, i)
					again = true
				}
			}
		}
		s.counts.add(offeredBlocks, len(ids))
		placed, err := k.keep(attempt, ids, !r.retiring)
		astray = astray || placed.astray || len(placed.surplus) > 0
		if len(placed.failed) > 0 {
			err = cmp.Or(err, errUnheard)
		}
		for _, id := range placed.gone {
			if s.disk.Lacks(id) {
				found.lost++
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
		s.shedding.Store(newSurplus(claim, placed.surplus))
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

// releaseKept ends the claims that no pin needs. Reclaim then drops what no other pin can reach.
func (s *Store) releaseKept(ctx context.Context) {
	for looks := 0; monitor.Sleep(ctx, s.timing.release); {
		if looks > 0 {
			looks--
			signal(s.released)
		}
		if s.releaseUnneeded(ctx) {
			looks = 2 // The catalog nodes may have the pins' trees for a little longer.
		}
	}
}

func (s *Store) releaseUnneeded(ctx context.Context) (released bool) {
	// These claims are older than the read below, and so are their pins.
	claims := s.disk.Claims()
	if len(claims) == 0 {
		return false
	}
	live := s.livePins(ctx, slices.Collect(maps.Keys(claims))...)
	var err error
	for claim := range claims {
		if live.need(claim) == unneeded {
			var freed suspects
			failure := s.disk.Trim(claim, 0, func(ids []block.ID) ([]block.ID, error) { freed.note(ids...); return ids, nil })
			for _, ino := range freed.take() {
				s.suspects.note(block.ID{Stub: tree.Stub{Ino: ino}})
			}
			err, released = errors.Join(err, failure), true
			signal(s.released)
		}
	}
	if released || live.complete {
		s.setTrouble(ctx, "free evacuated data", "check this store's disk", err)
	}
	return released
}

// pinSet is the pins that the catalog nodes have.
type pinSet struct {
	allStores bool // see pb.PinsReply
	byID      map[string]*pb.Pin
	inherited map[string]bool // the ids, live or not, whose blocks other pins rely on
	complete  bool            // that proves the others to have ended
}

type need int

const (
	unneeded need = iota // each of a claim's pins has ended, has abandoned its move, or has outgrown its first copy
	unknown
	needed
)

func (set pinSet) need(claim disk.Claim) need {
	move, first, verdict := claim.Move(), claim.IsFirstCopy(), unneeded
	relies := func(pin *pb.Pin) bool { return first && pin.NeedsFirstCopy(move) || !first && !pin.HasAbandoned(move) }
	for _, id := range claim.Pins() {
		if pin := set.byID[id]; pin != nil && relies(pin) || set.inherited[id] && !freesHeirs(pin) {
			return needed
		} else if pin == nil && !set.complete {
			verdict = unknown
		}
	}
	return verdict
}

// freesHeirs reports whether the heirs of a pin, which is nil if it has ended, can do without the moves that it has abandoned.
// They can if those followed its last arrival, or if it is on its own snapshot, which the source had whole when it gave them up.
func freesHeirs(model *pb.Pin) bool {
	return model != nil && (model.Abandoned.GetAfter() != 0 || model.Hold == model.Snapshot.GetNumber())
}

// livePins asks only for the pins of those claims.
func (s *Store) livePins(ctx context.Context, claims ...disk.Claim) pinSet {
	var ids []string
	for _, claim := range claims {
		ids = append(ids, claim.Pins()...)
	}
	ctx, cancel := context.WithTimeout(ctx, pinsTimeout)
	defer cancel()
	reply, _ := pb.FindPins(ctx, s.site.Control().Pins, ids)
	return pinSetOf(reply)
}

func (s *Store) allPins(ctx context.Context) pinSet {
	ctx, cancel := context.WithTimeout(ctx, pinsTimeout)
	defer cancel()
	reply, _ := pb.ListPins(ctx, s.site.Control().Pins)
	return pinSetOf(reply)
}

func pinSetOf(reply *pb.PinsReply) pinSet {
	// Wiped catalog nodes look like a new site without pins, until the source gives them a head.
	live := pinSet{byID: map[string]*pb.Pin{}, complete: reply.GetComplete() && reply.Head.GetNumber() != 0, allStores: reply.GetAllStores()}
	live.inherited = map[string]bool{}
	for _, id := range reply.GetInherited() {
		live.inherited[id] = true
	}
	for _, pin := range reply.GetPins() {
		live.byID[pin.Id] = pin
	}
	return live
}

// scrubKept finds damage to a kept frame before its other copy is damaged too. It reads them all
// after a start, when the disk may be another or an older one, after other damage, and daily.
func (s *Store) scrubKept(ctx context.Context) {
	for last, recoveries := time.Now(), int64(0); monitor.Sleep(ctx, s.timing.tick); {
		if now := s.disk.Stats().Recoveries; now != recoveries { // A label that had stalled may have landed beside its stand-in.
			recoveries = now
			s.disk.DropTwins(ctx)
		}
		if s.scrubbed.Load() == s.disk.Stats().Doubts && time.Since(last) <= s.timing.scrub {
			continue
		}
		doubts := s.disk.Stats().Doubts // What comes up during the pass may be behind it.
		s.disk.DropTwins(ctx)
		if s.verify(ctx, s.disk.WalkKept, nil, func(*pb.StoreAudit) error { return nil }) == nil {
			s.scrubbed.Store(doubts)
			last = time.Now()
		} else {
			monitor.Sleep(ctx, s.timing.keptLost)
		}
	}
}
