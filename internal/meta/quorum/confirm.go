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
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan error, len(seats))
	for _, seat := range seats {
		go func() { answers <- m.askToConfirm(ctx, seat, voters[seat.Name]) }()
	}
	for range seats {
		if <-answers != nil {
			continue
		}
		if needed--; needed == 0 {
			e.confirmed.Store(&voters)
			return nil
		}
	}
	return errAgain
}

func (m *Member) askToConfirm(ctx context.Context, seat *pb.Seat, voter uint64) error {
	request := &pb.ConfirmRequest{MemberId: voter}
	switch {
	case voter == 0:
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
	return &pb.Empty{}, nil
}
