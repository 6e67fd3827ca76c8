package quorum

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

const (
	pollInterval  = 100 * time.Millisecond
	settleTime    = 5 * time.Second // see Tx.Fresh
	failurePause  = time.Second
	touchLimit    = 10 * time.Second // outlasts two elections
	quietFailures = 3                // in a row; races between nodes cause a few
)

var errUnjoined = errors.New("they could not join the cluster that it founded; check that they reach its node.catalog.peer_advertise")

// run takes the node through one etcd member after another.
func (m *Member) run(ctx context.Context) {
	for failures := 0; ctx.Err() == nil; {
		err := m.runOnce(ctx)
		m.setFailure(err)
		if err == nil || ctx.Err() != nil {
			failures = 0
			continue
		}
		if failures++; failures == quietFailures {
			slog.Warn("this catalog node can't join the others, and keeps trying", "error", err)
		}
		slog.Debug("catalog node did not join", "node", m.seat.Name, "error", err)
		monitor.Sleep(ctx, min(time.Duration(failures)*pollInterval, failurePause))
	}
}

// runOnce reads the disk, waits for a way into a cluster, and runs one member
// until it has to stop. It fails only if the member never got its vote, or founded in vain.
func (m *Member) runOnce(ctx context.Context) error {
	held, err := m.disk.read()
	if err != nil {
		return err
	}
	m.mu.Lock()
	m.saved = held
	m.mu.Unlock()
	m.enter(pb.Standing_PHASE_STOPPED, nil)

	e, err := m.await(ctx, held)
	if err == nil {
		m.mu.Lock()
		m.failure, m.failedEpoch = nil, 0
		m.mu.Unlock()
		err = m.serve(e)
	}
	if e == nil {
		m.enter(pb.Standing_PHASE_STOPPED, nil)
		return err
	}
	m.enter(pb.Standing_PHASE_STARTING, e) // not stopped until the disk has been read again
	e.stop()
	m.enter(pb.Standing_PHASE_STARTING, nil)
	m.disk.discard(e.Cfg.DataDir)
	return err
}

func (m *Member) setFailure(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.failure = err
}

// await joins or founds a cluster as soon as either is allowed. It returns the
// member that it started, if any, even with an error.
func (m *Member) await(ctx context.Context, held *saved) (*etcd, error) {
	for ; ctx.Err() == nil; monitor.Sleep(ctx, pollInterval) {
		// A deposed leader may not know it, so after a failure the others are heard too.
		s := m.survey(ctx, m.standing().Failure == "")
		if err := s.checkNames(); err != nil {
			return nil, err
		}
		if leader := s.leader(); leader != nil {
			m.enter(pb.Standing_PHASE_STARTING, nil)
			e, err := m.join(ctx, leader.Seat, held)
			if err != nil {
				m.mu.Lock()
				m.failedEpoch = leader.Epoch
				m.mu.Unlock()
			}
			return e, err
		}
		if s.founding() == nil {
			continue
		}
		// Two nodes could each find itself the founder, in surveys taken at different
		// times. Each says so before it looks again, so at least one sees the other.
		m.enter(pb.Standing_PHASE_STARTING, nil)
		if s = m.survey(ctx, false); s.founding() != nil {
			return m.takeTurn(ctx, s, held)
		}
		m.enter(pb.Standing_PHASE_STOPPED, nil)
	}
	return nil, ctx.Err()
}

// serve keeps a voting member at work until it has to stop, or fails with errUnjoined.
func (m *Member) serve(e *etcd) error {
	e.GoAttach(func() { m.watch(e) })
	e.GoAttach(e.keepSum)
	e.GoAttach(e.keepMark)
	e.GoAttach(e.keepInTouch)
	e.GoAttach(e.watchDatabase)
	for serving, lead := false, e.Lead(); e.ctx.Err() == nil; monitor.Sleep(e.ctx, pollInterval) {
		if now := e.Lead(); now != lead {
			lead = now
			m.notify()
		}
		voters, roster := e.voters(), e.roster()
		// A founder alone would confirm writes that only one disk has.
		if !serving && len(voters) >= majority(len(roster.Seats)) && voters[m.seat.Name] != 0 {
			serving = true
			m.mu.Lock()
			m.failedFoundings = 0
			m.mu.Unlock()
			m.enter(pb.Standing_PHASE_SERVING, e)
			time.AfterFunc(settleTime, func() { e.settled.Store(true); m.notify() })
		}
		if e.leading() {
			m.dropRetired(e, voters, roster)
		}
		if serving && lead != 0 {
			m.finishRetirements(e.ctx)
			continue
		}
		s := m.survey(e.ctx, false)
		if reason := s.doomed(e.epoch, voters, roster); reason != nil {
			e.abandon(reason)
		} else if !serving && !e.joinBy.IsZero() && time.Now().After(e.joinBy) && s.unjoinable(e.epoch, voters, roster) {
			// To the others this is a restart: the next founder waits until this node has
			// stopped, and starts from its log.
			m.passTurn()
			return errUnjoined
		}
	}
	if reason := context.Cause(e.ctx); !errors.Is(reason, context.Canceled) {
		slog.Info("this catalog node starts a new etcd member", "node", m.seat.Name, "reason", reason)
	}
	return nil
}

// keepInTouch notes when a majority last answered, until the member stops.
func (e *etcd) keepInTouch() {
	for ok := true; ok; ok = monitor.Sleep(e.ctx, time.Second) {
		ctx, cancel := context.WithTimeout(e.ctx, touchLimit)
		if e.LinearizableReadNotify(ctx) == nil {
			e.touch()
		}
		cancel()
	}
}
