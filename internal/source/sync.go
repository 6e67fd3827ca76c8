package source

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

const (
	pollLimit       = 5 * time.Second
	maxDestinations = 64
)

// contact is what the source has learnt of a destination since it started.
type contact struct {
	theirs                   // as last reported
	tunnels    chan net.Conn // from Lend to the recovery that dials
	lends      bool          // it is part of the recovery, or was and hasn't called since
	heard      time.Time
	inStep     bool
	since      time.Time // when its standing last changed
	confirmed  bool      // it has given a complete word since the last doubt
	incomplete bool      // its last word was not complete
	term       uint64    // of its last word
	conflict   *pb.Problem
	stuck      *pb.Problem // see pb.SyncRequest
	takeOver   bool        // the operator has said to continue its history
}

func (c *contact) calling() bool { return time.Since(c.heard) < stragglerTimeout }

// Sync implements pb.SourceServer.
func (s *daemon) Sync(ctx context.Context, req *pb.SyncRequest) (reply *pb.SyncReply, err error) {
	var c *contact
	began := time.Now()
	s.mu.Update(func() {
		if c = s.contacts[req.Destination]; c == nil && len(s.contacts) < maxDestinations {
			c = &contact{tunnels: make(chan net.Conn)}
			s.contacts[req.Destination] = c
		}
		if c != nil {
			c.heard, c.stuck = began, req.Stuck
		}
	})
	if c == nil {
		return nil, status.Errorf(codes.ResourceExhausted, "the source serves at most %d destinations; check destination.name", maxDestinations)
	}
	t := theirs{head: req.Head.Tree(), catalog: pb.History(req.Catalog)}
	t.recognized = s.recognize(t.catalog)
	s.mu.AwaitFor(ctx, pollLimit, func() bool {
		if reply != nil && c.heard.After(began) {
			return true // a later word has replaced this one
		}
		if reply, err = s.answerLocked(c, req, t); err == nil && !req.Checked {
			reply.NewestPin = s.ledger.Destinations[req.Destination].GetNewestPin()
		}
		return err != nil || !proto.Equal(reply, req.Last)
	})
	if reply == nil && err == nil {
		err = ctx.Err()
	}
	return reply, err
}

// answerLocked acts on a destination's word. Doing so twice changes nothing.
func (s *daemon) answerLocked(c *contact, req *pb.SyncRequest, t theirs) (*pb.SyncReply, error) {
	name := req.Destination
	c.theirs = t
	where, conflict := s.standingLocked(name, c)
	if where == diverged && c.takeOver {
		where, conflict = behind, nil
	}
	if c.inStep != (where == inStep) || c.lends != (where == behind) || !proto.Equal(c.conflict, conflict) {
		if conflict != nil {
			slog.Error("replication has stopped", "why", conflict.What, "remedy", conflict.Remedy)
		}
		c.inStep, c.lends, c.conflict, c.since = where == inStep, where == behind, conflict, time.Now()
		s.mu.NotifyLocked()
	}
	if where != behind && !s.loop.placed {
		s.loop.placed = true
		s.refreshLocked()
	}
	switch where {
	case diverged:
		return &pb.SyncReply{Conflict: conflict}, nil
	case behind:
		s.beginRecoveryLocked(name, c)
		return &pb.SyncReply{Lend: true}, nil
	}
	c.takeOver = false
	if err := s.hearLocked(c, req, t); err != nil {
		return nil, err
	}
	d := s.ledger.Destinations[name]
	evacuate, count := s.toEvacuateLocked(d)
	var rescue []uint64
	_, toRescue := s.unheldLocked(d)
	for _, need := range toRescue {
		rescue = append(rescue, need.Hold)
	}
	return &pb.SyncReply{
		Rescue:        rescue,
		Offer:         d.Offer,
		Path:          pb.FromHistory(s.pathLocked(d, req)),
		BaseUnknown:   !s.history.Has(t.catalog.Newest()),
		Acknowledged:  d.Acknowledged.GetNumber(),
		Evacuate:      evacuate,
		EvacuateCount: count,
	}, nil
}

func (s *daemon) standingLocked(name string, c *contact) (standing, *pb.Problem) {
	d, t, held := s.ledger.Destinations[name], c.theirs, s.heldSetLocked()
	if d.GetRetired() {
		return diverged, &pb.Problem{
			What:   fmt.Sprintf("destination %q was retired at the source", name),
			Remedy: fmt.Sprintf("shut it down, or run `farsnap takeover %s` at the source to replicate to it again", name),
		}
	}
	if s.loop.recovering && c.lends {
		return behind, nil
	}
	where, why := locate(ours{
		history: s.history, held: held,
		acknowledged: d.GetAcknowledged().Tree(), adopted: d.GetAdopted().Tree(),
		ancestor: !s.history.Has(t.head) && s.isAncestor(t.head),
	}, t)
	if where == inStep && s.loop.recovering {
		where = behind // The catalog is about to lose whatever no lender has.
	}
	for _, otherName := range slices.Sorted(maps.Keys(s.contacts)) {
		other := s.contacts[otherName]
		if where == behind && other != c && (other.inStep || other.lends && other.calling()) && !fit(t, other.theirs, held) {
			s.loop.forked = max(s.loop.forked, t.catalog.With(t.head).Newest().Number)
			return diverged, &pb.Problem{
				What: fmt.Sprintf("replication to %q has stopped: its history is not that of destination %q", name, otherName),
				Remedy: fmt.Sprintf("it resumes once %q has a new snapshot, and has no pin on one that it got while the source's catalog was old; "+
					"`farsnap takeover %s` at the source stops that destination instead", otherName, name),
			}
		}
	}
	if where != diverged {
		return where, nil
	}
	return diverged, &pb.Problem{
		What: fmt.Sprintf("replication to %q has stopped: %s", name, why),
		Remedy: fmt.Sprintf("check destination.source; if this is the right source, run `farsnap takeover %s` there, "+
			"which continues from that head with a full scan", name),
	}
}

// hearLocked records an acknowledgement and, if the last offer is finished, the
// next one.
func (s *daemon) hearLocked(c *contact, req *pb.SyncRequest, t theirs) error {
	// A Sync from below the last acknowledgement comes from a deposed leader or a
	// restored destination, and releases nothing.
	current := t.head.Number >= s.ledger.Destinations[req.Destination].GetAcknowledged().GetNumber()
	complete := current && req.Complete && !s.needsUnknownHoldLocked(req.Needs)
	if !complete && (!c.incomplete || c.term != req.Term) {
		// The pins that it has forgotten are on what is held now. Heads to come are
		// its own doing, so later calls do account for them.
		s.doubtLocked(s.held)
	}
	c.incomplete, c.term = !complete, req.Term
	if current {
		// Releasing doesn't wait for the disk, which may be full until it happens.
		s.useLocked(amend(s.ledger, req.Destination, func(d *pb.DestinationLedger) {
			d.Acknowledged, d.Needs = req.Head, req.Needs
			if req.Checked {
				d.NewestPin = req.NewestPin
			}
		}))
	}
	err := s.recordLocked(req.Destination, func(d *pb.DestinationLedger) {
		d.Offer = pb.FromSnapshot(chooseOffer(s.history, d.Offer.Tree(), d.Acknowledged.Tree(), t))
	})
	if complete {
		c.confirmed = true
		s.settleDoubtsLocked()
	}
	if err != nil {
		return err
	}
	return s.noteOfferLocked(s.ledger.Destinations[req.Destination].Offer.Tree())
}

// needsUnknownHoldLocked reports whether a need might mean a held snapshot whose
// number the source has forgotten.
func (s *daemon) needsUnknownHoldLocked(needs []*pb.Need) bool {
	return slices.ContainsFunc(needs, func(need *pb.Need) bool {
		_, known := s.history.Numbered(need.Hold)
		return !known && s.hasUnknownHoldsLocked()
	})
}

// chooseOffer never replaces an offer that may yet become the head, be it one that
// only the destination remembers.
func chooseOffer(history tree.History, offer, acknowledged tree.Snapshot, t theirs) tree.Snapshot {
	for _, s := range []tree.Snapshot{offer, t.catalog.Newest(), history.Newest()} {
		if s.Number > t.head.Number && s.Number >= acknowledged.Number && history.Has(s) {
			return s
		}
	}
	return tree.Snapshot{}
}

// pathLocked lists the snapshots that a destination has or had a use for. One
// that was restored passes through them, since its agents will reassert pins.
func (s *daemon) pathLocked(d *pb.DestinationLedger, req *pb.SyncRequest) tree.History {
	var path []tree.Snapshot
	for number := range numbersUsed(d, &pb.DestinationLedger{Acknowledged: req.Head, Needs: req.Needs}) {
		if snapshot, known := s.history.Numbered(number); known {
			path = append(path, snapshot)
		}
	}
	return tree.History(path).With()
}

// numbersUsed returns the snapshots whose trees those destinations may ask for.
func numbersUsed(destinations ...*pb.DestinationLedger) map[uint64]bool {
	used := map[uint64]bool{}
	for _, d := range destinations {
		used[d.Acknowledged.GetNumber()], used[d.Offer.GetNumber()] = true, true
		for _, need := range d.Needs {
			used[need.Hold] = true
			for _, pin := range need.Pins {
				used[pin.Snapshot] = true
			}
		}
	}
	return used
}
