package quorum

import (
	"cmp"
	"context"
	"fmt"

	"google.golang.org/grpc/status"

	"farsnap/internal/rpc/pb"
)

// Report asks every catalog node how it is. It needs no majority, and takes up to
// a second.
func (m *Member) Report(ctx context.Context) *pb.ControlReport {
	s := m.survey(ctx, false)
	report := &pb.ControlReport{Leader: s.leader().GetSeat().GetName()}
	problem := func(what, remedy string) {
		report.Problems = append(report.Problems, &pb.Problem{What: what, Remedy: remedy})
	}
	for _, seat := range s.expected(s.roster()) {
		a := s.at(seat)
		seat = cmp.Or(a.GetSeat(), seat)
		report.Catalogs = append(report.Catalogs, &pb.CatalogHealth{Name: seat.Name, Address: seat.Address, State: health(a)})
		switch {
		case a != nil:
		case seat.Name == "":
			problem(fmt.Sprintf("no catalog node answers at %s, and the others can't start afresh without it", seat.Address),
				"start it, or remove the address from destination.catalogs on the catalog nodes")
		case report.Leader == "":
			problem(fmt.Sprintf("no new job can start until catalog node %q at %s answers", seat.Name, seat.Address),
				fmt.Sprintf("start it, with an empty disk if need be; if its disk is lost for good, run `farsnap retire --dead %s`", seat.Name))
		default:
			problem(fmt.Sprintf("catalog node %q at %s doesn't answer", seat.Name, seat.Address),
				fmt.Sprintf("start it, or run `farsnap retire --dead %s` and add another", seat.Name))
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.failure != nil {
		problem(fmt.Sprintf("catalog node %q can't join the others: %s", m.seat.Name, status.Convert(m.failure).Message()),
			"it keeps trying; mend the cause if this lasts")
	}
	return report
}

func health(a *pb.Standing) string {
	switch {
	case a == nil:
		return "unreachable"
	case a.Phase == pb.Standing_PHASE_STOPPED:
		return "waiting"
	case a.Phase != pb.Standing_PHASE_SERVING:
		return "joining"
	case a.Leading:
		return "leader"
	}
	return "follower"
}
