package quorum

import (
	"context"
	"maps"

	"farsnap/internal/rpc/pb"
)

// confirm returns nil once a majority of the seats have logged all that e has applied.
// etcd promises only a majority of its voters, and a node that is rejoining has a seat
// but no vote: with two of five rejoining, two disks would do.
func (m *Member) confirm(ctx context.Context, e *etcd) error {
	voters, seats := e.voters(), e.roster().Seats
	needed := majority(len(seats))
	// After any change of voters, what was committed before it may still be on too few.
	if last := e.confirmed.Load(); last != nil && maps.Equal(*last, voters) && majority(len(voters)) >= needed {
		return nil
	}
	if len(m.confirmers(ctx, seats, voters, needed, false)) < needed {
		return errAgain
	}
	e.confirmed.Store(&voters)
	return nil
}

// confirmers returns the names of seats that have logged all that is committed, and marked it if that
// is asked for, as soon as there are enough of them, or all have answered.
func (m *Member) confirmers(ctx context.Context, seats []*pb.Seat, voters map[string]uint64, enough int, marked bool) map[string]bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan *pb.Seat, len(seats))
	for _, seat := range seats {
		go func() {
			if m.askToConfirm(ctx, seat, &pb.ConfirmRequest{MemberId: voters[seat.Name], Marked: marked}) != nil {
				seat = nil
			}
			answers <- seat
		}()
	}
	names := map[string]bool{}
	for waiting := len(seats); waiting > 0 && len(names) < enough; waiting-- {
		if seat := <-answers; seat != nil {
			names[seat.Name] = true
		}
	}
	return names
}

// HandOver gives the lead to another node, once that has shown that it keeps up. It reads nothing
// from this node's database, which may hang.
func (m *Member) HandOver(ctx context.Context, to string) error {
	e, phase := m.current()
	if phase < pb.Standing_PHASE_RUNNING || !e.leading() {
		return ErrUnavailable
	}
	voter, seat := e.voters()[to], seated(e.lastRoster.Load().GetSeats(), to)
	if seat == nil {
		return ErrUnavailable
	}
	ctx, cancel := context.WithTimeout(ctx, 2*CallTimeout)
	defer cancel()
	if err := m.askToConfirm(ctx, seat, &pb.ConfirmRequest{MemberId: voter}); err != nil {
		return err
	}
	return e.MoveLeader(ctx, uint64(e.MemberID()), voter)
}

func (m *Member) askToConfirm(ctx context.Context, seat *pb.Seat, request *pb.ConfirmRequest) error {
	switch {
	case request.MemberId == 0:
		return ErrUnavailable
	case seat.Name == m.seat.Name:
		_, err := service{m: m}.Confirm(ctx, request)
		return err
	}
	client, err := m.client(seat.Address)
	if err == nil {
		_, err = client.Confirm(ctx, request)
	}
	return err
}

func (s service) Confirm(ctx context.Context, request *pb.ConfirmRequest) (*pb.Empty, error) {
	e, _ := s.m.current()
	if e == nil || uint64(e.MemberID()) != request.MemberId {
		return nil, ErrUnavailable
	}
	for range 2 { // once to apply, and once to log
		if e.LinearizableReadNotify(ctx) != nil {
			return nil, ErrUnavailable
		}
	}
	if request.Marked && !e.awaitMark(ctx) {
		return nil, ErrUnavailable
	}
	return &pb.Empty{}, nil
}
