package source

import (
	"context"
	"errors"
	"fmt"
	"time"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/fresh"
)

// Freshen implements pb.SourceServer.
func (s *daemon) Freshen(_ context.Context, req *pb.FreshenRequest) (*pb.Freshness, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	wasDue := s.fresh.Due()
	reply := &pb.Freshness{Next: s.fresh.Next(), Taken: s.fresh.Taken(), WhyNotApplied: "the snapshot is taken, and its changes are on their way"}
	name, _ := s.findLocked(req.Destination, req.Site)
	c := s.contacts[name]
	if c == nil || !c.inStep || !s.placedLocked() || s.reusedLocked() { // Its numbers may not be the source's.
		reply.WhyNotApplied = "the source and this site have yet to agree on their history; `farsnap status` may say why"
		reply.WhyNotTaken = reply.WhyNotApplied
		return reply, nil
	}
	if !s.pause.on() {
		s.fresh.Ask(time.Now(), req.Latest, req.Newcomers)
	}
	if s.fresh.Due() && !wasDue {
		s.mu.NotifyLocked()
	}
	if head := s.ledger.Destinations[name].GetAcknowledged().Tree(); s.history.Has(head) {
		reply.Applied, reply.Snapshot = s.fresh.ServedBy(head.Number)
	}
	reply.WhyNotTaken = s.whyNoSnapshotLocked()
	return reply, nil
}

// whyNoSnapshotLocked is for any user, so it quotes no error: one may name a file.
func (s *daemon) whyNoSnapshotLocked() string {
	switch {
	case s.pause.on():
		return "the operator has paused replication"
	case s.loop.err != nil && !errors.Is(s.loop.err, errPaused) || s.loop.activity == waiting:
		return "the source can't take a snapshot now; `farsnap status` says why"
	case s.loop.activity == scanning:
		return "the source is scanning the whole tree"
	case s.loop.activity == folding || s.fresh.Kind() == fresh.Own && (s.loop.activity != idle || s.fresh.Due()):
		return "the source is reading a snapshot's changes"
	case s.fresh.Kind() == fresh.Copied:
		return "the source adopts the site's copies of the tree, and waits for the one after next, since the next may have begun already"
	case s.fresh.Kind() == fresh.Adopted:
		return "the source adopts the site's own snapshots, and waits for the next"
	}
	return fmt.Sprintf("the source takes one for jobs at most every %v", s.cfg.FreshInterval)
}
