package quorum

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// A voter may be restarted as a store or a mirror without having been retired. It still has
// its seat, and its disk may have the only copy of a write, so every founding must hear from
// it. So each node without a vote answers as one that has stopped, and never joins or founds.

// Resign serves those answers from dir, which most such nodes lack. The caller runs the result.
func Resign(dir string, cfg *config.Node, server *wire.Server) func(context.Context) error {
	m := &Member{
		seat: &pb.Seat{Name: cfg.Name, Address: cfg.Advertise}, resigned: true,
		phase: pb.Standing_PHASE_STARTING, saved: &saved{},
	}
	server.Register(&pb.Quorum_ServiceDesc, service{m: m}, wire.Access{"Survey": {pki.Catalog}, "Saved": {pki.Catalog}})
	return func(ctx context.Context) error {
		held, err := readLeft(dir)
		if err != nil {
			slog.Warn("can't read the control state that this node had as a voter, and keeps trying", "error", err)
		}
		for err != nil && monitor.Sleep(ctx, failurePause) {
			held, err = readLeft(dir)
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		if err == nil {
			m.saved, m.phase = held, pb.Standing_PHASE_STOPPED
		}
		return nil
	}
}

func readLeft(dir string) (*saved, error) {
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return &saved{}, nil
	}
	d, err := openDisk(dir)
	if err != nil {
		return nil, err
	}
	return d.read()
}

// askStore surveys a node that has only a store's certificate left. That is trusted to say
// where its own log ends, and no more: a lie can then do only what a lost disk does.
func (m *Member) askStore(ctx context.Context, address string) *pb.Standing {
	client, err := m.dial(route{address, pki.Store})
	if err != nil {
		return nil
	}
	var store peer.Peer
	a, err := client.Survey(ctx, &pb.Empty{}, grpc.Peer(&store))
	if err != nil || !a.Resigned || wire.Caller(peer.NewContext(ctx, &store)).Subject.CommonName != a.Seat.GetName() {
		return nil
	}
	return &pb.Standing{
		Seat: &pb.Seat{Name: a.Seat.GetName(), Address: address}, Resigned: true,
		Phase: min(a.Phase, pb.Standing_PHASE_STARTING), Epoch: a.Epoch, Term: a.Term, Index: a.Index,
	}
}

// withheld reports whether a node has a log that it can't lend, since askStore heard it. If that
// is the newest, a founding goes on as after lost disks, and the witnesses bring back what was confirmed.
func withheld(a *pb.Standing) bool { return a.Resigned && a.Epoch != 0 && a.Roster == nil }

// dropStrangers keeps the answers of resigned nodes only if some roster seats them. Any
// other is a mistake in destination.catalogs, or has taken over a catalog node's address.
func (s *survey) dropStrangers() {
	heard := s.heard()
	for address, a := range s.answers {
		seats := func(other *pb.Standing) bool { return seated(other.Roster.GetSeats(), a.Seat.GetName()) != nil }
		if a.GetResigned() && !slices.ContainsFunc(heard, seats) {
			s.answers[address], s.strange = nil, append(s.strange, address)
		}
	}
}
