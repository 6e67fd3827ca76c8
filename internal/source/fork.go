package source

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/joblist"
	"farsnap/internal/source/recovery"
)

// A source that has lost its catalog and its shelter may go on without a destination that was ahead, and give its
// numbers again. The catalog can't take that destination's trees until the others have dropped theirs.
// Meanwhile it is apart: it is sent a later snapshot whole, and follows from there. While it uses
// those trees, the holds that the catalog doesn't know stay, and nothing is said to it about their numbers.

// forkedFromLocked names a destination whose trees keep a recovery from taking c's.
func (s *daemon) forkedFromLocked(c *contact, where recovery.Standing) (name string, forked bool) {
	if where != recovery.Behind {
		return "", false
	}
	for _, name := range slices.Sorted(maps.Keys(s.contacts)) {
		other := s.contacts[name]
		if other != c && (other.inStep && !other.apart || other.lends && other.calling()) && !recovery.Fit(c.Theirs, other.Theirs, s.held) {
			return name, true
		}
	}
	return "", false
}

// foreignTreesLocked returns those of a destination's trees that the catalog lacks.
func (s *daemon) foreignTreesLocked(t recovery.Theirs) tree.History {
	return slices.DeleteFunc(t.Catalog.With(t.Head), s.history.Has)
}

// hasPassedLocked reports whether the source's newest snapshot may follow whatever a destination has shown.
func (s *daemon) hasPassedLocked(t recovery.Theirs) bool {
	newest := s.history.Newest()
	if s.loop.recovering || !slices.ContainsFunc(s.held, driver.Is(newest.UUID)) {
		return false
	}
	return !slices.ContainsFunc(s.foreignTreesLocked(t), func(x tree.Snapshot) bool {
		return x.Number >= t.Head.Number && (x.Number > newest.Number || !recovery.InOrder(x, newest, s.held))
	})
}

// lostLocked reports whether a need of a destination that is apart may be for a tree that the catalog lacks.
func (s *daemon) lostLocked(need *pb.Need) bool {
	return len(need.Uuid) == 0 || !s.retentionLocked().Knows(s.retentionLocked().HoldOf(need))
}

func (s *daemon) usesLostTreesLocked(c *contact, needs []*pb.Need) bool {
	return c.apart && (!s.history.Has(c.Head) || slices.ContainsFunc(needs, s.lostLocked))
}

// servedLocked returns a destination's page without the snapshots for which it is apart.
func (s *daemon) servedLocked(d *pb.DestinationLedger, c *contact) *pb.DestinationLedger {
	if !c.apart || d == nil {
		return d
	}
	served := proto.CloneOf(d)
	served.Needs = slices.DeleteFunc(served.Needs, s.lostLocked)
	if !s.history.Has(d.Acknowledged.Tree()) {
		served.Acknowledged = nil
	}
	return served
}

func (s *daemon) forkProblemsLocked(name string) []*pb.Problem {
	var pins []*pb.Claim
	if c := s.contacts[name]; c != nil && c.apart {
		for _, need := range s.ledger.Destinations[name].GetNeeds() {
			if s.lostLocked(need) {
				pins = append(pins, need.Pins...)
			}
		}
	}
	if len(pins) == 0 {
		return nil
	}
	return []*pb.Problem{{
		What:   fmt.Sprintf("jobs %s of destination %q are on snapshots that the source's catalog has lost, so their cold reads of changed files wait", joblist.Quote(pins), name),
		Remedy: "run them on a new pin, or end the other destinations' pins from the time after source.dir was lost",
	}}
}
