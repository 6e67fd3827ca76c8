package quorum

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

const (
	rosterKey  = "roster"
	probeKey   = Quiet + "probe" // never exists; deleting it writes to the log
	maxRetired = 64
	// ableTimeout and a survey fit in the time that a caller allows its second attempt.
	ableTimeout = 2500 * time.Millisecond
)

// Roster returns the catalog nodes. Unlike etcd's own list, it keeps a node that
// is between two members.
func (tx *Tx) Roster() *pb.Roster {
	roster := &pb.Roster{}
	tx.Get(rosterKey, roster)
	return roster
}

func putRoster(tx *Tx, roster *pb.Roster) {
	roster.Revision = tx.Revision() + 1
	tx.Put(rosterKey, roster)
}

// roster is this member's own copy, which is empty at a learner's start.
func (e *etcd) roster() *pb.Roster {
	roster := &pb.Roster{}
	_, _ = e.view(func(tx *Tx) error { roster = tx.Roster(); return nil })
	return roster
}

// voters returns this member's own list of them: ids by name.
func (e *etcd) voters() map[string]uint64 {
	voters := map[string]uint64{}
	for _, member := range e.Cluster().Members() {
		if !member.IsLearner {
			voters[member.Name] = uint64(member.ID)
		}
	}
	return voters
}

func seated(seats []*pb.Seat, name string) *pb.Seat {
	if i := slices.IndexFunc(seats, func(s *pb.Seat) bool { return s.Name == name }); i >= 0 {
		return seats[i]
	}
	return nil
}

// seat puts a node in the roster, in place of any with its name or address, and
// reports whether that changed it.
func seat(roster *pb.Roster, node *pb.Seat) bool {
	if proto.Equal(seated(roster.Seats, node.Name), node) {
		return false
	}
	replaced := func(s *pb.Seat) bool { return s.Name == node.Name || s.Address == node.Address }
	roster.Retired = slices.DeleteFunc(roster.Retired, replaced)
	roster.Seats = append(slices.DeleteFunc(roster.Seats, replaced), node)
	slices.SortFunc(roster.Seats, func(a, b *pb.Seat) int { return cmp.Compare(a.Name, b.Name) })
	return true
}

func retire(roster *pb.Roster, node *pb.Seat) {
	roster.Seats = slices.DeleteFunc(roster.Seats, func(s *pb.Seat) bool { return s.Name == node.Name })
	roster.Retired = append(roster.Retired[max(0, len(roster.Retired)+1-maxRetired):], node)
}

// Retire takes a catalog node out, if the rest can do without it. In the same
// transaction it runs also, which is told whether the name is or was a catalog
// node's. With lost, the caller vouches that the node's disk is gone for good: if
// there is no majority Retire still fails, but a founding no longer waits for
// that node. This node runs also once such a founding has taken the seat.
func (m *Member) Retire(ctx context.Context, name string, lost bool, also func(tx *Tx, known bool) error) (err error) {
	s := m.survey(ctx, false)
	node := seated(s.roster().GetSeats(), name)
	if lost && node != nil && s.at(node).GetSeat().GetName() == name {
		return status.Errorf(codes.FailedPrecondition, "catalog node %q answers, so it isn't dead; leave out --dead, or stop it first", name)
	}
	if lost && node != nil && s.at(node) == nil {
		m.mu.Lock()
		if !slices.Contains(m.givenUp, name) {
			m.givenUp = append(slices.Clip(m.givenUp), name)
		}
		m.unfinished[name] = also
		m.mu.Unlock()
	}
	var able map[string]bool
	if node != nil {
		if able, err = m.able(ctx, s, name); err != nil {
			return err
		}
	}
	for voting := true; voting && err == nil; {
		err = m.Do(ctx, func(tx *Tx) error {
			roster := tx.Roster()
			node := seated(roster.Seats, name)
			voting = tx.e.voters()[name] != 0
			if node == nil {
				return also(tx, seated(roster.Retired, name) != nil)
			}
			if able == nil {
				return ErrUnavailable // It has taken its seat since the survey.
			}
			retire(roster, node)
			putRoster(tx, roster)
			if err := checkRemaining(roster, name, able); err != nil {
				return err
			}
			return also(tx, true)
		})
		if voting && err == nil {
			monitor.Sleep(ctx, pollInterval)
		}
	}
	if err == nil {
		m.finished(name)
	}
	return err
}

// finishRetirements completes what a founding has begun, and forgets the rest. Long after the
// founding it does nothing, since the name may have gone to another node.
func (m *Member) finishRetirements(ctx context.Context) {
	m.mu.Lock()
	m.givenUp = nil
	unfinished := maps.Clone(m.unfinished)
	m.mu.Unlock()
	for name, also := range unfinished {
		err := m.Do(ctx, func(tx *Tx) error {
			if seated(tx.Roster().Retired, name) == nil || time.Since(tx.Founded()) > turnTime {
				return nil
			}
			return also(tx, true)
		})
		if ctx.Err() == nil && !errors.Is(err, ErrUnavailable) {
			m.finished(name)
		}
	}
}

func (m *Member) finished(name string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.unfinished, name)
}

// able returns the nodes, other than the one that leaves, that have just logged a write.
// A node that is cut off, or whose disk hangs, still says that it serves.
func (m *Member) able(ctx context.Context, s *survey, leaving string) (map[string]bool, error) {
	var voters map[string]uint64
	if err := m.Do(ctx, func(tx *Tx) error { voters = tx.e.voters(); tx.Delete(probeKey); return nil }); err != nil {
		return nil, err
	}
	limited, cancel := context.WithTimeout(ctx, ableTimeout)
	defer cancel()
	rest := slices.DeleteFunc(slices.Clone(s.roster().GetSeats()), func(seat *pb.Seat) bool { return seat.Name == leaving })
	needed := majority(len(rest))
	rest = slices.DeleteFunc(rest, func(seat *pb.Seat) bool {
		a := s.at(seat) // One that missed the survey may only be busy, and is asked again.
		return a != nil && (a.Phase != pb.Standing_PHASE_SERVING || a.OutOfTouch)
	})
	able := m.confirmers(limited, rest, voters, needed, false)
	hopeful := slices.DeleteFunc(rest, func(seat *pb.Seat) bool { return s.at(seat) == nil && !able[seat.Name] })
	if len(able) < needed && (len(hopeful) >= needed || ctx.Err() != nil) {
		return nil, ErrUnavailable // One that isn't only slow will soon say that it is out of touch.
	}
	return able, nil
}

func checkRemaining(roster *pb.Roster, retired string, able map[string]bool) error {
	serving := 0
	for _, seat := range roster.Seats {
		if able[seat.Name] {
			serving++
		}
	}
	if serving < majority(len(roster.Seats)) {
		return status.Errorf(codes.FailedPrecondition,
			"without %q only %d of %d catalog nodes would be serving, which is no majority; start or add another, or retire the dead ones first",
			retired, serving, len(roster.Seats))
	}
	return nil
}

// dropRetired has the leader take the votes of nodes without a seat. The roster
// must have been read after the voters, since a seat comes before its vote.
func (m *Member) dropRetired(e *etcd, voters map[string]uint64, roster *pb.Roster) {
	for name, id := range voters {
		if seated(roster.Seats, name) != nil || len(roster.Seats) == 0 {
			continue
		}
		err := m.reconfigure(e.ctx, func(ctx context.Context, e *etcd) error {
			if id == uint64(e.MemberID()) {
				return e.TryTransferLeadershipOnShutdown() // the next leader removes this one
			}
			_, err := e.RemoveMember(ctx, id)
			return err
		})
		if err != nil && !errors.Is(err, ErrUnavailable) {
			slog.Debug("could not yet remove a retired catalog node", "node", name, "error", err)
		}
	}
}

// Retired reports whether the others have refused this node as retired.
func (m *Member) Retired() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return status.Code(m.failure) == codes.FailedPrecondition
}
