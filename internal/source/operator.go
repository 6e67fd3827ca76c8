package source

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/joblist"
	"farsnap/internal/source/ledger"
	"farsnap/internal/source/retain"
)

// Take implements pb.SourceServer.
func (s *daemon) Take(ctx context.Context, req *pb.TakeRequest) (*pb.TakeReply, error) {
	s.mu.Lock()
	err := s.checkAwaitableLocked(req.Destination)
	s.mu.Unlock()
	if err != nil {
		return nil, err
	}
	for {
		if req.AllowOlder {
			slog.Warn("the operator allowed an older snapshot", "by", wire.Asker(ctx))
		}
		snapshot, err := s.requestRound(ctx, req.AllowOlder)
		if err == nil && req.Wait {
			err = s.awaitApplied(ctx, snapshot, req.Destination)
		} else if err == nil {
			err = s.awaitNumber(ctx)
		}
		if err != nil {
			return nil, err
		}
		s.mu.Lock()
		stands := s.history.Has(snapshot) && !s.loop.recovering && !s.reusedLocked()
		s.mu.Unlock()
		if stands { // unless a recovery has replaced the history that it was in
			return &pb.TakeReply{Snapshot: pb.FromSnapshot(snapshot)}, nil
		}
	}
}

// requestRound returns the newest snapshot after a round that began after the call.
func (s *daemon) requestRound(ctx context.Context, allowOlder bool) (newest tree.Snapshot, err error) {
	var round uint64
	s.mu.Update(func() {
		round, s.loop.requested = s.loop.begun+1, true
		s.loop.owed = round
		s.loop.olderRequested = s.loop.olderRequested || allowOlder
	})
	if !s.mu.Await(ctx, func() bool {
		if newest, err = s.history.Newest(), s.loop.err; err == nil && s.loop.refusal != nil {
			err = s.loop.refusal
		}
		return s.loop.ended >= round
	}) {
		return newest, ctx.Err()
	}
	if errors.Is(err, driver.ErrOlder) {
		return newest, status.Errorf(codes.FailedPrecondition, "take a snapshot: %v; %s", err, olderRemedy)
	} else if err != nil {
		return newest, status.Errorf(codes.FailedPrecondition, "take a snapshot: %v", err)
	}
	if newest.Number == 0 {
		return newest, status.Error(codes.FailedPrecondition, "the site has no snapshot to follow yet; take one, or check the follow pattern")
	}
	return newest, nil
}

// awaitNumber keeps a script from getting a number that a destination has for another snapshot.
func (s *daemon) awaitNumber(ctx context.Context) error {
	if s.mu.AwaitFor(ctx, 2*stragglerTimeout, func() bool { return s.placedLocked() || s.loop.recovering || s.reusedLocked() }) {
		return nil
	}
	return status.Error(codes.FailedPrecondition, "the snapshot was taken, but it has no number until a destination has called, "+
		"since source.dir may be an old copy; start the destination or mend the link")
}

// checkAwaitableLocked passes the empty name, which stands for all destinations.
func (s *daemon) checkAwaitableLocked(name string) error {
	switch {
	case name == "":
	case s.ledger.Destinations[name].GetRetired():
		return status.Errorf(codes.FailedPrecondition, "destination %q is retired; run `farsnap takeover` with its name, or wait for another", name)
	case !slices.Contains(s.knownNamesLocked(), name):
		return s.unknownDestinationLocked(name)
	}
	return nil
}

func (s *daemon) lagsLocked(name string, snapshot tree.Snapshot) bool {
	c := s.contacts[name] // Only a call tells whether its stores know of what it has acknowledged.
	return s.ledger.Destinations[name].GetAcknowledged().GetNumber() < snapshot.Number || c == nil || c.unwitnessed
}

// isAwaitedLocked reports whether a wait for all destinations goes on for this one.
func (s *daemon) isAwaitedLocked(name string, snapshot tree.Snapshot) bool {
	return slices.Contains(s.destinationsLocked(), name) && s.lagsLocked(name, snapshot) && !s.replacedLocked(name)
}

// awaitApplied waits for only one destination, if that is named. It also returns when the snapshot has left the history.
func (s *daemon) awaitApplied(ctx context.Context, snapshot tree.Snapshot, only string) (err error) {
	if !s.mu.Await(ctx, func() bool {
		if err = s.checkAwaitableLocked(only); err != nil {
			return true
		}
		for _, name := range s.knownNamesLocked() {
			if only != "" && name != only {
				continue
			}
			if c := s.contacts[name]; c != nil && c.conflict != nil && !c.takeOver && !s.ledger.Destinations[name].GetRetired() {
				err = status.Errorf(codes.FailedPrecondition, "%s; %s", c.conflict.What, c.conflict.Remedy)
				return true
			}
		}
		if s.allRetiredLocked() {
			err = status.Error(codes.FailedPrecondition, "the snapshot was taken, but every destination is retired; "+
				"run `farsnap takeover NAME`, or leave out --wait")
			return true
		}
		if !s.history.Has(snapshot) {
			return true
		} else if only != "" {
			return !s.lagsLocked(only, snapshot)
		}
		names := s.destinationsLocked()
		return len(names) > 0 && !slices.ContainsFunc(names, func(name string) bool { return s.isAwaitedLocked(name, snapshot) })
	}) {
		return ctx.Err()
	}
	return err
}

// Holds implements pb.SourceServer. It first brings the figures up to date.
func (s *daemon) Holds(ctx context.Context, _ *pb.Empty) (*pb.HoldsReply, error) {
	if s.mu.AwaitFor(ctx, callTimeout, func() bool { return s.loop.activity != taking }) { // A walk may take hours.
		_ = s.tidy(ctx) // the retention loop reports its failures, which mustn't stop this
	}
	s.mu.Lock()
	holds := s.retentionLocked().Holds()
	s.mu.Unlock()
	return &pb.HoldsReply{Holds: s.jobs.Name(holds)}, nil
}

// Break implements pb.SourceServer.
func (s *daemon) Break(ctx context.Context, req *pb.BreakRequest) (*pb.HoldsReply, error) {
	_ = s.tidy(ctx) // the retention loop reports its failures, which mustn't stop this
	reply := &pb.HoldsReply{}
	broken, err := s.release(driver.AsBreak(ctx), func(holds []*pb.Hold) (_ []*pb.Hold, err error) {
		reply.Holds, err = retain.ChooseBreak(holds, req)
		s.retentionLocked().NameStranded(reply.Holds)
		if req.DryRun {
			return nil, err
		}
		return reply.Holds, err
	})
	for _, h := range broken {
		slog.Warn("the operator broke a hold", "snapshot", h.Number, "uuid", h.Uuid, "jobs", joblist.Quote(h.Pins), "by", wire.Asker(ctx))
	}
	reply.Holds = s.jobs.Name(reply.Holds)
	return reply, err
}

// Forget implements pb.SourceServer.
func (s *daemon) Forget(ctx context.Context, req *pb.DestinationRequest) (*pb.HoldsReply, error) {
	freed, err := s.release(ctx, func(before []*pb.Hold) ([]*pb.Hold, error) {
		if s.ledger.Destinations[req.Name] == nil && s.contacts[req.Name] == nil {
			return nil, s.unknownDestinationLocked(req.Name)
		}
		if err := s.decideLocked(req.Name, true); err != nil {
			return nil, err
		}
		s.dismissLocked(req.Name)
		s.settleDoubtsLocked()
		var freed []*pb.Hold
		for i, h := range s.retentionLocked().Holds() {
			if retain.Unwanted(h) {
				freed = append(freed, before[i])
			}
		}
		return freed, nil
	})
	if err == nil {
		_ = s.syncShelter(ctx) // A refusal ends the daemon.
		slog.Warn("the operator retired a destination", "destination", req.Name, "holds", len(freed), "by", wire.Asker(ctx))
	}
	return &pb.HoldsReply{Holds: s.jobs.Name(freed)}, err
}

// decideLocked retires a destination, or takes it back. The clock orders this after
// a decision that was lost with the ledger, and that a destination may yet bring back.
func (s *daemon) decideLocked(name string, retired bool) error {
	return s.recordLocked(name, func(d *pb.DestinationLedger) {
		ledger.SetRetired(d, retired, max(d.Decided+1, uint64(max(time.Now().Unix(), 0))))
	})
}

// dismissLocked stops counting on a destination that has been retired.
func (s *daemon) dismissLocked(name string) {
	if c := s.contacts[name]; c != nil {
		c.inStep, c.lends = false, false
	}
	s.loop.recovering = s.loop.recovering && len(s.lendersLocked()) > 0
}

// TakeOver implements pb.SourceServer.
func (s *daemon) TakeOver(ctx context.Context, req *pb.DestinationRequest) (_ *pb.Empty, err error) {
	var c *contact
	s.mu.Update(func() {
		if c = s.contacts[req.Name]; c == nil {
			err = s.unknownDestinationLocked(req.Name)
		} else if s.ledger.Destinations[req.Name].GetRetired() {
			err = s.decideLocked(req.Name, false)
			c.inStep = false
		} else if c.inStep {
			err = s.chooseCallerLocked(req.Name, c, time.Now())
		}
		if err == nil {
			c.takeOver = !c.inStep
		}
	})
	if err == nil {
		_ = s.syncShelter(ctx) // A refusal ends the daemon.
		slog.Warn("the operator took over a destination", "destination", req.Name, "by", wire.Asker(ctx))
	}
	if err == nil && !s.mu.Await(ctx, func() bool { return c.inStep }) {
		err = ctx.Err()
	}
	return &pb.Empty{}, err
}

func (s *daemon) unknownDestinationLocked(name string) error {
	return status.Errorf(codes.NotFound, "no destination named %q has called this source; it knows of %q", name, s.knownNamesLocked())
}
