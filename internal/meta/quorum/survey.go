package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/printable"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
)

const surveyTimeout = time.Second

// redial notices at once that a node has come back.
var redial = grpc.WithConnectParams(grpc.ConnectParams{
	Backoff: backoff.Config{BaseDelay: pollInterval, Multiplier: 1, MaxDelay: pollInterval}, MinConnectTimeout: stepTimeout,
})

// survey is what the catalog nodes said when this one asked. Every decision to
// found, join or stop is a function of one.
type survey struct {
	self    *pb.Standing
	listed  []string
	answers map[string]*pb.Standing // by address, self included; nil for no answer
	// strange are the addresses of daemons that have another release, or are no longer voters.
	strange []string
	late    []string // gave no answer in time
}

func (m *Member) standing() *pb.Standing {
	m.mu.Lock()
	if time.Since(m.lastFounding) > turnTime {
		m.failedFoundings = 0
	}
	e, held := m.etcd, m.saved
	s := &pb.Standing{
		Seat: m.seat, Phase: m.phase, GivenUp: m.givenUp, FailedFoundings: m.failedFoundings, FailedEpoch: m.failedEpoch, Resigned: m.resigned,
		Epoch: held.epoch, Roster: held.roster, Term: held.term, Index: held.index, Restored: held.restored,
	}
	if m.failure != nil {
		s.Failure = printable.Line(status.Convert(m.failure).Message())
	}
	m.mu.Unlock()
	if s.Phase >= pb.Standing_PHASE_RUNNING {
		s.Epoch, s.Term, s.MemberId, s.Leading = e.epoch, e.Term(), uint64(e.MemberID()), e.leading()
		s.OutOfTouch = s.Phase == pb.Standing_PHASE_SERVING && e.untouched() > touchLimit
		if e.stuckFor() > hangLimit { // Reading the roster would hang too.
			s.OutOfTouch = true
		} else if roster := e.roster(); len(roster.Seats) > 0 { // a new learner has none yet
			s.Roster = roster
		}
	}
	return s
}

// survey asks the listed nodes, and every node that an answer names. With
// leaderSuffices it doesn't wait for the rest once a leader has answered.
func (m *Member) survey(ctx context.Context, leaderSuffices bool) *survey {
	self := m.standing() // It may wait for the disk, which mustn't use up the others' time.
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	s := &survey{self: self, listed: m.listed, answers: map[string]*pb.Standing{m.seat.Address: self}}
	type answer struct {
		address  string
		standing *pb.Standing
		err      error
	}
	answers, pending := make(chan answer), 0
	ask := func(address string) {
		if _, asked := s.answers[address]; asked {
			return
		}
		s.answers[address] = nil
		pending++
		go func() {
			a := answer{address: address}
			if client, err := m.client(address); err == nil {
				a.standing, a.err = client.Survey(ctx, &pb.Empty{})
			}
			if status.Code(a.err) == codes.Unavailable {
				a.standing = m.askStore(ctx, address)
			}
			answers <- a
		}()
	}
	for _, address := range m.listed {
		ask(address)
	}
	for heard := self; ; pending-- {
		for _, seat := range heard.GetRoster().GetSeats() {
			ask(seat.Address)
		}
		if pending == 0 {
			s.dropStrangers()
			return s
		}
		a := <-answers
		if heard = a.standing; proto.Equal(heard.GetSeat(), m.seat) {
			heard = self // under another spelling of its address
		}
		s.answers[a.address] = heard
		if status.Code(a.err) == codes.Unimplemented {
			s.strange = append(s.strange, a.address)
		} else if status.Code(a.err) == codes.DeadlineExceeded {
			s.late = append(s.late, a.address)
		}
		if leaderSuffices && heard.GetLeading() {
			cancel()
		}
	}
}

func (m *Member) client(address string) (pb.QuorumClient, error) {
	return m.dial(route{address, pki.Catalog})
}

func (m *Member) dial(to route) (pb.QuorumClient, error) {
	conn, err := m.connect(to)
	if err != nil {
		return nil, err
	}
	return pb.NewQuorumClient(conn), nil
}

func (m *Member) connect(to route) (*grpc.ClientConn, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	conn := m.conns[to]
	if conn == nil {
		var err error
		if conn, err = m.id.Dial(to.address, to.role, redial); err != nil {
			return nil, err
		}
		m.conns[to] = conn
	}
	return conn, nil
}

// heard returns each node that answered, the newest log first.
func (s *survey) heard() []*pb.Standing {
	all := slices.DeleteFunc(slices.Collect(maps.Values(s.answers)), func(a *pb.Standing) bool { return a == nil })
	slices.SortFunc(all, func(a, b *pb.Standing) int {
		return cmp.Or(cmp.Compare(b.Epoch, a.Epoch), cmp.Compare(b.Term, a.Term), cmp.Compare(b.Index, a.Index),
			cmp.Compare(len(b.Roster.GetSeats()), len(a.Roster.GetSeats())), // Of equal logs, see withheld.
			cmp.Compare(a.Seat.GetName(), b.Seat.GetName()))
	})
	return slices.CompactFunc(all, func(a, b *pb.Standing) bool { return proto.Equal(a.Seat, b.Seat) })
}

// at returns the answer of the node that has a seat: the one of its name, which
// may have moved, or else the one that took over its address.
func (s *survey) at(seat *pb.Seat) *pb.Standing {
	for _, a := range s.heard() {
		if a.Seat.GetName() == seat.Name {
			return a
		}
	}
	return s.answers[seat.Address]
}

func (s *survey) checkNames() error {
	for _, a := range s.heard() {
		if a != s.self && a.Seat.GetName() == s.self.Seat.Name {
			return fmt.Errorf("the catalog node at %s is also named %q; give each its own node.name", a.Seat.GetAddress(), s.self.Seat.Name)
		}
	}
	return nil
}

// leader returns a node that believes it leads, in the newest epoch that has one.
func (s *survey) leader() *pb.Standing {
	for _, a := range s.heard() {
		if a.Leading {
			return a
		}
	}
	return nil
}

func (s *survey) givenUp(name string) bool {
	return slices.ContainsFunc(s.heard(), func(a *pb.Standing) bool { return slices.Contains(a.GivenUp, name) })
}

// roster returns the newest roster that anyone has, or nil if all are empty.
func (s *survey) roster() *pb.Roster {
	var newest *pb.Roster
	for _, a := range s.heard() {
		if a.Roster.GetRevision() > newest.GetRevision() {
			newest = a.Roster
		}
	}
	return newest
}

// expected returns the nodes that a founding must hear from: the roster's, and
// those that only the config lists, which have no name. A restored disk may have
// a roster from before they were added.
func (s *survey) expected(roster *pb.Roster) []*pb.Seat {
	seats := slices.Clone(roster.GetSeats())
	for _, address := range s.listed {
		known := func(seat *pb.Seat) bool {
			a := s.answers[address]
			return seat.Address == address || a != nil && seat.Name == a.Seat.GetName()
		}
		if !slices.ContainsFunc(seats, known) && !slices.ContainsFunc(roster.GetRetired(), known) {
			seats = append(seats, &pb.Seat{Address: address})
		}
	}
	return seats
}

// lists reports whether destination.catalogs has the node that gave an answer.
func (s *survey) lists(a *pb.Standing) bool {
	return slices.ContainsFunc(s.listed, func(address string) bool { return s.answers[address].GetSeat().GetName() == a.Seat.GetName() })
}

// eligible returns the nodes on whose logs a cluster may be founded, the newest first.
func (s *survey) eligible() []*pb.Standing {
	return slices.DeleteFunc(s.heard(), func(a *pb.Standing) bool {
		if a.Epoch == 0 {
			return !s.lists(a)
		}
		return withheld(a) || seated(a.Roster.GetRetired(), a.Seat.GetName()) != nil
	})
}

// founding returns the roster with which this node may found a cluster now, or
// nil. Everything ever confirmed is in the newest log, as long as one of the disks
// that confirmed it is intact; but only hearing from all shows which log that is.
func (s *survey) founding() *pb.Roster {
	heard := s.heard()
	if slices.ContainsFunc(heard, func(a *pb.Standing) bool { return a != s.self && a.Phase != pb.Standing_PHASE_STOPPED }) {
		return nil
	}
	eligible := s.eligible()
	if len(eligible) == 0 {
		return nil
	}
	best, old := eligible[0], eligible[0].Roster
	// A node's own disk may be too old to show that it was retired.
	eligible = slices.DeleteFunc(eligible, func(a *pb.Standing) bool { return a.Resigned || seated(old.GetRetired(), a.Seat.GetName()) != nil })
	if len(eligible) == 0 || slices.MinFunc(eligible, func(a, b *pb.Standing) int { return cmp.Compare(a.FailedFoundings, b.FailedFoundings) }) != s.self {
		return nil
	}
	roster := &pb.Roster{Retired: slices.Clone(old.GetRetired()), Shorthanded: old.GetShorthanded(), Restored: old.GetRestored(), Refounded: old != nil}
	seat(roster, s.self.Seat)
	intact, copies := 0, 0
	for _, expected := range s.expected(old) {
		switch a := s.at(expected); {
		case a != nil:
			if a.Resigned && !s.lists(a) { // Both its config and this node's have taken it out.
				retire(roster, a.Seat)
			} else {
				seat(roster, a.Seat)
			}
			if a.Epoch != 0 {
				intact++
			}
			if a.Restored {
				copies++
			}
		case s.givenUp(expected.Name):
			retire(roster, expected)
		default:
			return nil
		}
	}
	if old != nil && (intact < majority(len(old.Seats)) || withheld(heard[0])) {
		roster.Shorthanded = best.Epoch
	}
	// The few that have their own files may have been down since the others' backup.
	if best.Restored || copies > 0 && intact-copies < majority(len(old.GetSeats())) {
		roster.Restored = best.Epoch
	}
	return roster
}

// doomed says why a running member's cluster can never serve again, if that is
// so. Silence proves nothing; but a voter that has stopped is gone for good.
func (s *survey) doomed(epoch int64, voters map[string]uint64, roster *pb.Roster) error {
	for _, a := range s.heard() {
		if a.Epoch != epoch && a.Leading && a.Phase == pb.Standing_PHASE_SERVING {
			return errors.New("the others have founded another cluster")
		}
	}
	left := 0
	for name, id := range voters {
		a := s.at(cmp.Or(seated(roster.Seats, name), &pb.Seat{Name: name}))
		if a.GetMemberId() == id || a == nil && !s.givenUp(name) {
			left++
		}
	}
	if left < majority(len(voters)) {
		return errors.New("a majority of the voters have stopped")
	}
	return nil
}

// unjoinable reports whether so many nodes have failed to join a founder that the rest
// are no majority. While one is silent nobody else could found, so the founder stays.
func (s *survey) unjoinable(epoch int64, voters map[string]uint64, roster *pb.Roster) bool {
	hopeful, failed := 0, 0
	for _, seat := range s.expected(roster) {
		switch a := s.at(seat); {
		case a == nil && !s.givenUp(seat.Name):
			return false
		case a == nil || a.Resigned:
		case a.FailedEpoch == epoch && voters[seat.Name] == 0:
			failed++
		default:
			hopeful++
		}
	}
	return failed > 0 && hopeful < majority(len(roster.Seats))
}

func majority(of int) int { return of/2 + 1 }
