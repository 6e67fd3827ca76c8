package quorum

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// KnowSlow gives Report the addresses that answer, though maybe not in time for it.
func (m *Member) KnowSlow(addresses func() []string) { m.slow.Store(&addresses) }

func (m *Member) isSlow(address string) bool {
	slow := m.slow.Load()
	return slow != nil && slices.Contains((*slow)(), address)
}

// Report asks every catalog node how it is. It needs no majority, and takes little more than a second.
func (m *Member) Report(ctx context.Context) *pb.ControlReport {
	s := m.survey(ctx, false)
	s.late = m.pingable(ctx, s.late)
	return m.reportOn(s)
}

// pingable returns those of the nodes that answer a call which needs no disk.
func (m *Member) pingable(ctx context.Context, addresses []string) []string {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout/4)
	defer cancel()
	answered := make([]string, len(addresses))
	var calls sync.WaitGroup
	for i, address := range addresses {
		calls.Go(func() {
			if conn, err := m.connect(route{address, pki.Catalog}); err == nil && wire.Ping(ctx, conn) == nil {
				answered[i] = address
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(answered, func(address string) bool { return address == "" })
}

func (m *Member) reportOn(s *survey) *pb.ControlReport {
	report := &pb.ControlReport{Leader: s.leader().GetSeat().GetName()}
	problem := func(what, remedy string) {
		report.Problems = append(report.Problems, &pb.Problem{What: what, Remedy: remedy})
	}
	cantJoin := func(a *pb.Standing) {
		problem(fmt.Sprintf("catalog node %q can't join the others: %s", a.Seat.GetName(), a.Failure), "it keeps trying; mend the cause if this lasts")
	}
	for _, seat := range s.expected(s.roster()) {
		a := s.at(seat)
		seat = cmp.Or(a.GetSeat(), seat)
		node := &pb.CatalogHealth{Name: seat.Name, Address: seat.Address, State: health(a)}
		report.Catalogs = append(report.Catalogs, node)
		switch {
		case a.GetResigned():
			problem(fmt.Sprintf("%q still counts as a catalog node that votes, but runs without that role", seat.Name),
				fmt.Sprintf("give it the role back, and restart it; or run `farsnap retire %s`, which takes a majority", seat.Name))
		case a.GetOutOfTouch() && s.mostHaveStopped():
			problem(fmt.Sprintf("no new job can start: the others have restarted, and wait for the state of catalog node %q, whose disk may hang", seat.Name),
				fmt.Sprintf("mend its disk; if that is lost for good, kill its process and run `farsnap retire --dead %s`", seat.Name))
		case a.GetOutOfTouch() && report.Leader != "" && !s.leader().OutOfTouch:
			problem(fmt.Sprintf("catalog node %q answers, but takes no part in the majority", seat.Name),
				"check its disk, and that it and the others reach each other's node.catalog.peer_advertise")
		case a.GetFailure() != "" && a != s.self:
			cantJoin(a)
		case a != nil:
		case slices.Contains(s.strange, seat.Address):
			problem(fmt.Sprintf("the daemon at %s should be a catalog node that votes, but has another release or role", seat.Address),
				"upgrade it, or give it its [node.catalog] section back, and restart it; to drop the role, `farsnap retire` the node first")
		case m.isSlow(seat.Address) || slices.Contains(s.late, seat.Address):
			node.State = "slow"
			problem(fmt.Sprintf("catalog node %q at %s answers, but slowly", seat.Name, seat.Address), "check its load, its disk and its network")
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
	for _, a := range s.heard() {
		if a != s.self && a.Failure != "" && s.lists(a) && seated(s.roster().GetRetired(), a.Seat.GetName()) != nil {
			problem(fmt.Sprintf("catalog node %q has been retired, and runs without a vote", a.Seat.GetName()),
				"stop it, or empty its node.dir and restart it to add it again")
		}
	}
	if s.self.Failure != "" {
		cantJoin(s.self)
	}
	return report
}

// mostHaveStopped reports whether those that run a member are too few, even with the silent.
func (s *survey) mostHaveStopped() bool {
	seats := s.roster().GetSeats()
	running := slices.DeleteFunc(slices.Clone(seats), func(seat *pb.Seat) bool {
		a := s.at(seat)
		return a != nil && a.Phase < pb.Standing_PHASE_RUNNING
	})
	return len(running) < majority(len(seats))
}

func health(a *pb.Standing) string {
	switch {
	case a == nil || a.OutOfTouch || a.Resigned:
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
