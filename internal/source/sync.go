package source

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/ledger"
	"farsnap/internal/source/recovery"
)

const pollLimit = 5 * time.Second

var errRestoring = status.Error(codes.Unavailable, "the source is getting back the trees of pins that both sites had lost")

// contact is what the source has learnt of a destination since it started.
type contact struct {
	recovery.Theirs        // as last reported
	calls           string // itself
	site            []byte
	answered        bool
	needs           []*pb.Need    // by its last word, if it was in step and not apart then
	unvouched       bool          // see pb.SyncRequest
	unwitnessed     bool          // likewise
	tunnels         chan net.Conn // from Lend to the recovery that dials
	lends           bool          // it is part of the recovery, or was and hasn't called since
	met, heard      time.Time     // its first call since the daemon started, and its last
	open            int           // its calls that are under way
	left            time.Time     // when the last one ended
	rival           uint64        // the term of the last caller without an id that has its name
	rivalSince      time.Time
	inStep          bool
	apart           bool      // in step, but for trees that the catalog can't take
	since           time.Time // when its standing last changed
	confirmed       bool      // it has given a complete word since the last doubt
	forked          bool      // by that word, it uses trees that the catalog lacks
	incomplete      bool      // its last word was not complete
	term            uint64    // of its last word
	terms           terms
	lag             lag
	catalogSet      *pb.CatalogSet // of its last call
	conflict        *pb.Problem
	stuck           *pb.Problem // see pb.SyncRequest
	takeOver        bool        // the operator has said to continue its history
}

func (c *contact) calling() bool { return time.Since(c.heard) < stragglerTimeout }

func (s *daemon) sync(ctx context.Context, req *pb.SyncRequest) (reply *pb.SyncReply, err error) {
	if len(req.Site) == 0 && req.Unvouched {
		s.awaitNamesake(ctx, req)
		s.mu.AwaitFor(ctx, pollLimit, func() bool {
			reply = s.greetLocked(req)
			return !proto.Equal(reply, req.Last)
		})
		return reply, ctx.Err()
	}
	var c *contact
	var name string
	began := time.Now()
	s.mu.Update(func() {
		name = s.nameLocked(req)
		if c = s.contacts[name]; c == nil && len(s.contacts) < ledger.MaxDestinations {
			c = &contact{met: time.Now(), tunnels: make(chan net.Conn)}
			s.contacts[name] = c
		}
		if c != nil {
			c.heard, c.stuck, c.calls, c.unvouched = began, req.Stuck, req.Destination, req.Unvouched
			c.unwitnessed = req.Unwitnessed
			c.open++
			s.hearTermLocked(name, c, req, began)
			if len(req.Site) > 0 {
				c.site = req.Site
			}
		}
	})
	if c == nil {
		return nil, status.Errorf(codes.ResourceExhausted, "the source serves at most %d destinations; check destination.name", ledger.MaxDestinations)
	}
	defer s.mu.Update(func() { c.open, c.left = c.open-1, time.Now() })
	t := recovery.Theirs{Head: req.Head.Tree(), Catalog: pb.History(req.Catalog), Used: ledger.NumbersUsed(&pb.DestinationLedger{Needs: req.Needs}), Seen: req.Seen}
	if err := s.findMissedHolds(ctx, t, req.Needs); err != nil {
		return nil, status.Errorf(codes.Unavailable, "the source can't take back its earlier holds: %v", err)
	}
	s.noteServed(ctx, name)
	t.Recognized = s.recognize(t.Catalog)
	s.mu.AwaitFor(ctx, pollLimit, func() bool {
		if reply != nil && c.heard.After(began) {
			return true // a later word has replaced this one
		}
		if s.loop.restoring { // Its trees would be found missing, and a recovery would interrupt the work.
			reply, err = nil, errRestoring
			return false
		}
		reply, err = s.answerLocked(name, c, req, t), nil
		reply.Name, reply.Roll, c.answered = name, s.rollForLocked(name, c), true
		reply.Claimed, reply.Given = s.claimedLocked(name), s.givenToLocked(name)
		if !req.Checked {
			reply.NewestPin = s.ledger.Destinations[s.predecessorLocked(name, c)].GetNewestPin()
		}
		return !proto.Equal(reply, req.Last)
	})
	if reply == nil && err == nil {
		err = ctx.Err()
	}
	return reply, err
}

// NameJobs implements pb.SourceServer.
func (s *daemon) NameJobs(_ context.Context, change *pb.JobNames) (*pb.Empty, error) {
	s.mu.Lock()
	known := s.contacts[change.Name] != nil
	s.mu.Unlock()
	if !known {
		return nil, status.Errorf(codes.Aborted, "destination %.80q has yet to call", change.Name)
	}
	return &pb.Empty{}, s.jobs.Change(change)
}

// answerLocked acts on a destination's word. Doing so twice changes nothing.
func (s *daemon) answerLocked(name string, c *contact, req *pb.SyncRequest, t recovery.Theirs) *pb.SyncReply {
	c.Theirs = t
	where, conflict := s.standingLocked(name, c)
	if !s.justAdoptedLocked(name, c) && s.hearRollLocked(name, c, req.Roll, where == recovery.Diverged) {
		where, conflict = s.standingLocked(name, c)
	}
	if where == recovery.Diverged && c.takeOver {
		where, conflict = recovery.Behind, nil
	}
	if c.needs = nil; where == recovery.InStep {
		c.needs = req.Needs
	}
	if c.apart = where == recovery.Apart; c.apart {
		where = recovery.InStep
	}
	if c.inStep != (where == recovery.InStep) || c.lends != (where == recovery.Behind) || !proto.Equal(c.conflict, conflict) {
		if conflict != nil {
			slog.Error("replication has stopped", "why", conflict.What, "remedy", conflict.Remedy)
		}
		c.inStep, c.lends, c.conflict, c.since = where == recovery.InStep, where == recovery.Behind, conflict, time.Now()
		s.mu.NotifyLocked()
	}
	if where == recovery.InStep && !s.loop.placed {
		s.loop.placed = true
		s.refreshLocked()
	}
	switch where {
	case recovery.Diverged:
		return &pb.SyncReply{Conflict: conflict}
	case recovery.Behind:
		s.beginRecoveryLocked(name, c)
		return &pb.SyncReply{Lend: true}
	}
	s.hearSeenLocked(req)
	s.noteYoungLocked(req)
	s.hearLocked(name, c, req, t)
	d := cmp.Or(s.ledger.Destinations[name], &pb.DestinationLedger{})
	if s.noteOfferLocked(d.Offer.Tree()) != nil { // The status shows that, and the next call tries again.
		d = proto.CloneOf(d)
		d.Offer = nil
	}
	if c.takeOver {
		s.noteTakeOverLocked(d)
	}
	c.takeOver = false
	d = s.servedLocked(d, c)
	evacuate, count := s.budgetLocked().ToEvacuate(d)
	var rescue []uint64
	_, toRescue := s.retentionLocked().Unheld(d)
	for _, need := range toRescue {
		rescue = append(rescue, need.Hold)
	}
	intact, broken := s.retentionLocked().Verdicts(d, time.Since(s.sight.at) < patience)
	return &pb.SyncReply{
		Intact:        intact,
		Broken:        broken,
		PartlyGone:    s.retentionLocked().PartlyGone(),
		Rescue:        rescue,
		Expiring:      s.budgetLocked().Expiring(d),
		Offer:         d.Offer,
		Path:          pb.FromHistory(s.shortOfGapsLocked(s.pathLocked(d, req))),
		BaseUnknown:   !s.history.Has(t.Catalog.Newest()),
		Acknowledged:  s.ledger.Destinations[s.predecessorLocked(name, c)].GetAcknowledged().GetNumber(),
		Evacuate:      evacuate,
		EvacuateCount: count,
	}
}

func (s *daemon) standingLocked(name string, c *contact) (recovery.Standing, *pb.Problem) {
	d, t, held := s.ledger.Destinations[name], c.Theirs, driver.SetOf(s.held)
	if d.GetRetired() {
		return recovery.Diverged, &pb.Problem{
			What:   fmt.Sprintf("destination %q was retired at the source", name),
			Remedy: fmt.Sprintf("shut it down, or run `farsnap takeover %s` at the source to replicate to it again", name),
		}
	}
	if s.loop.recovering && c.lends {
		return recovery.Behind, nil
	}
	where, why := recovery.Locate(recovery.Ours{
		History: s.history, Held: held,
		Acknowledged: d.GetAcknowledged().Tree(), Offer: d.GetOffer().Tree(), Adopted: d.GetAdopted().Tree(),
		Highest: cmp.Or(d.GetHighestAtRestore(), s.highestBefore), Given: s.givenBefore,
		Ancestor: func(old tree.Snapshot) bool { return recovery.IsAncestor(s.cfg.Dir, old) },
		SameSite: len(c.site) > 0 && bytes.Equal(c.site, d.GetSite()),
	}, t)
	if where == recovery.InStep && s.loop.recovering {
		where = recovery.Behind // The catalog is about to lose whatever no lender has.
	}
	if other, forked := s.forkedFromLocked(c, where); forked {
		s.loop.taken = max(s.loop.taken, t.Catalog.With(t.Head).Newest().Number)
		if s.hasPassedLocked(t) {
			return recovery.Apart, nil
		}
		return recovery.Diverged, &pb.Problem{
			What: fmt.Sprintf("replication to %q has stopped: its history is not that of destination %q", name, other),
			Remedy: fmt.Sprintf("it resumes once the source has a snapshot that is newer than both heads; "+
				"`farsnap takeover %s` at the source stops the other destination instead", name),
		}
	}
	if where != recovery.Diverged {
		return where, nil
	}
	return recovery.Diverged, &pb.Problem{
		What: fmt.Sprintf("replication to %q has stopped: %s", name, why),
		Remedy: fmt.Sprintf("check destination.source; if this is the right source, run `farsnap takeover %s` there, "+
			"which continues from that head with a full scan", name),
	}
}

// hearLocked records an acknowledgement and, if the last offer is finished, the
// next one. A failure to write stops only that, since evacuation may be what makes room.
func (s *daemon) hearLocked(name string, c *contact, req *pb.SyncRequest, t recovery.Theirs) {
	// A Sync from below the last acknowledgement comes from a deposed leader or a
	// restored destination, and releases nothing.
	current := t.Head.Number >= s.ledger.Destinations[name].GetAcknowledged().GetNumber()
	contested := c.terms.contested(time.Now()) || superseded(s.ledger.Destinations[name], req.CatalogSet)
	complete := current && req.Complete && !contested && !s.needsUnknownHoldLocked(req.Needs)
	undoubted := func(h driver.Snapshot) bool { return !s.doubted[h.UUID] }
	if !complete && (!c.incomplete || c.term != req.Term) || contested && slices.ContainsFunc(s.held, undoubted) {
		// The pins that it has forgotten are on what is held now. Heads to come are its own
		// doing, so later calls do account for them, unless another leader makes pins too.
		s.doubtLocked(s.held)
	}
	c.incomplete, c.term = !complete, req.Term
	if current {
		// Releasing doesn't wait for the disk, which may be full until it happens.
		s.useLocked(ledger.Amend(s.ledger, name, func(d *pb.DestinationLedger) {
			d.Acknowledged, d.Needs, d.HighestAtRestore = req.Head, req.Needs, 0
			if req.Checked {
				d.NewestPin = req.NewestPin
			}
			if contested && d.NewestPin != nil { // The other leader would take itself for restored.
				d.NewestPin = proto.CloneOf(d.NewestPin)
				d.NewestPin.Confirmed = 0
			}
		}))
		s.ledger = s.retentionLocked().Spare()
	}
	s.hearGapsLocked()
	_ = s.recordLocked(name, func(d *pb.DestinationLedger) { // The status shows a failure.
		if d.Unserved = false; len(c.site) > 0 {
			d.Site = c.site
		}
		d.HasNamesake = d.HasNamesake || s.hasNamesakeLocked(c)
		if !req.Unvouched && !superseded(d, req.CatalogSet) {
			followSet(d, req.CatalogSet)
		}
		if s.mayOfferLocked(c) {
			d.Offer = pb.FromSnapshot(chooseOffer(s.history, d.Offer.Tree(), d.Acknowledged.Tree(), t))
		}
	})
	if complete {
		c.confirmed, c.forked = true, s.usesLostTreesLocked(c, req.Needs)
		s.settleDoubtsLocked()
	}
}

// needsUnknownHoldLocked reports whether a need might mean a held snapshot whose
// number the source has forgotten.
func (s *daemon) needsUnknownHoldLocked(needs []*pb.Need) bool {
	return slices.ContainsFunc(needs, func(need *pb.Need) bool {
		_, known := s.history.Numbered(need.Hold)
		return !known && len(need.Uuid) == 0 && s.unknownHolds
	})
}

// chooseOffer never replaces an offer that may yet become the head, be it one that
// only the destination remembers.
func chooseOffer(history tree.History, offer, acknowledged tree.Snapshot, t recovery.Theirs) tree.Snapshot {
	for _, s := range []tree.Snapshot{offer, t.Catalog.Newest(), history.Newest()} {
		if s.Number > t.Head.Number && s.Number >= max(acknowledged.Number, t.Seen) && history.Has(s) {
			return s
		}
	}
	return tree.Snapshot{}
}

// pathLocked lists the snapshots that a destination has or had a use for. One
// that was restored passes through them, since its agents will reassert pins.
func (s *daemon) pathLocked(d *pb.DestinationLedger, req *pb.SyncRequest) tree.History {
	return s.treesLocked(d, &pb.DestinationLedger{Acknowledged: req.Head, Needs: req.Needs})
}

// treesLocked returns the catalog's snapshots that have the numbers which those destinations use.
func (s *daemon) treesLocked(destinations ...*pb.DestinationLedger) tree.History {
	var trees []tree.Snapshot
	for number := range ledger.NumbersUsed(destinations...) {
		if snapshot, known := s.history.Numbered(number); known {
			trees = append(trees, snapshot)
		}
	}
	return tree.History(trees).With()
}
