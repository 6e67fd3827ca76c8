package quorum

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

const (
	// stepTimeout bounds one step of founding or joining.
	stepTimeout = 10 * time.Second
	// A part of the saved state has up to partKeys keys, and partBytes unless it is one key.
	partKeys, partBytes = 500, 1 << 20
	// turnTime is how long a node that has failed to found leaves it to the others.
	turnTime = time.Minute
	// joinTime is how long a founder bears with nodes that fail to join it. It doubles at
	// each of its turns, so that a join that is only slow ends too.
	joinTime = 10 * time.Second
)

// takeTurn founds the cluster that the survey allows this node to.
func (m *Member) takeTurn(ctx context.Context, s *survey, held *saved) (e *etcd, err error) {
	defer func() {
		if err != nil {
			m.passTurn()
		}
	}()
	if best := s.eligible()[0]; best != s.self {
		if held, err = m.borrow(ctx, best); err != nil {
			return nil, fmt.Errorf("copy the saved state of %q: %s", best.Seat.GetName(), status.Convert(err).Message())
		}
	}
	var other string
	if i := slices.IndexFunc(s.heard(), func(a *pb.Standing) bool { return a != s.self }); i >= 0 {
		other = s.heard()[i].Seat.GetAddress()
	}
	roster := s.founding()
	if len(held.values) == 1 && !held.roster.Refounded && !withheld(s.heard()[0]) {
		// The first founder wrote nothing but its roster, so the empty disks have lost nothing.
		roster.Refounded, roster.Shorthanded = false, 0
	}
	if e, err = m.found(ctx, held, roster, m.reachedAt(ctx, other)); err == nil {
		e.joinBy = time.Now().Add(joinTime << min(s.self.FailedFoundings, 2))
	}
	return e, err
}

// passTurn lets the others try to found before this node does again.
func (m *Member) passTurn() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.failedFoundings, m.lastFounding = m.failedFoundings+1, time.Now()
}

// borrow fetches the state of a node that has the newest log, but can't found.
func (m *Member) borrow(ctx context.Context, from *pb.Standing) (*saved, error) {
	held := &saved{epoch: from.Epoch, term: from.Term, index: from.Index, values: map[string][]byte{}}
	if from.Epoch == 0 {
		return held, nil
	}
	client, err := m.client(from.Seat.GetAddress())
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	stream, err := client.Saved(ctx, from)
	for err == nil {
		var part *pb.SavedValues
		part, err = stream.Recv()
		maps.Copy(held.values, part.GetValues())
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	return held, held.check()
}

func (s service) Saved(was *pb.Standing, stream grpc.ServerStreamingServer[pb.SavedValues]) error {
	s.m.mu.Lock()
	held, phase := s.m.saved, s.m.phase
	s.m.mu.Unlock()
	if phase != pb.Standing_PHASE_STOPPED || held.epoch != was.Epoch || held.term != was.Term || held.index != was.Index {
		return status.Error(codes.Aborted, "its state has changed")
	}
	for part := range held.parts() {
		if err := stream.Send(&pb.SavedValues{Values: part}); err != nil {
			return err
		}
	}
	return nil
}

// parts cuts the values up, so that each part fits in a transaction and in a message.
func (s *saved) parts() iter.Seq[map[string][]byte] {
	return func(yield func(map[string][]byte) bool) {
		part, size := map[string][]byte{}, 0
		for key, value := range s.values {
			if len(part) == partKeys || len(part) > 0 && size+len(key)+len(value) > partBytes {
				if !yield(part) {
					return
				}
				part, size = map[string][]byte{}, 0
			}
			part[key], size = value, size+len(key)+len(value)
		}
		yield(part)
	}
}

// found starts a cluster of one on the saved state. The old directory counts
// until the new one has all of it.
func (m *Member) found(ctx context.Context, held *saved, roster *pb.Roster, peerURL string) (*etcd, error) {
	// An epoch is also the base of its revisions. A log entry adds at most one to
	// them, so they rise across a founding whatever the clock says. The clock makes
	// them rise across a restore too.
	epoch := max(held.epoch+int64(held.index)+2, time.Now().UnixMicro())
	e, err := m.startEtcd(ctx, epoch, map[string]string{m.seat.Name: peerURL})
	if err != nil {
		return nil, err
	}
	e.campaign()
	write := func(fn func(*Tx)) error {
		ctx, cancel := context.WithTimeout(e.ctx, stepTimeout)
		defer cancel()
		return e.do(ctx, func(tx *Tx) error { fn(tx); return nil })
	}
	for part := range held.parts() {
		if err := write(func(tx *Tx) { maps.Copy(tx.written, part) }); err != nil {
			return e, fmt.Errorf("copy the saved state into %s: %w", e.Cfg.DataDir, err)
		}
	}
	if err := write(func(tx *Tx) { putRoster(tx, roster) }); err != nil {
		return e, fmt.Errorf("write the roster into %s: %w", e.Cfg.DataDir, err)
	}
	if err := m.disk.adopt(e, false); err != nil {
		return e, err
	}
	if roster.Shorthanded != held.roster.GetShorthanded() {
		slog.Warn("most catalog nodes have lost their disks; going on from this node's", "node", m.seat.Name)
	}
	m.enter(pb.Standing_PHASE_RUNNING, e)
	return e, nil
}

// campaign spares a lone member the wait for its election timer.
func (e *etcd) campaign() {
	for !e.leading() && monitor.Sleep(e.ctx, retryDelay) {
		_ = e.callElection()
	}
}

// callElection sends e the message by which a leader hands over.
func (e *etcd) callElection() error {
	self := uint64(e.MemberID())
	return e.Process(e.ctx, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &self, To: &self})
}
