package quorum

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

const (
	// stepTimeout bounds one step of founding or joining.
	stepTimeout = 10 * time.Second
	importBatch = 500 // keys in one transaction
)

// found starts a cluster of one on the saved state. The old directory counts
// until the new one has all of it.
func (m *Member) found(ctx context.Context, held *saved, roster *pb.Roster) (*etcd, error) {
	// An epoch is also the base of its revisions. A log entry adds at most one to
	// them, so they rise across a founding whatever the clock says. The clock makes
	// them rise across a restore too.
	epoch := max(held.epoch+int64(held.index)+2, time.Now().UnixMicro())
	e, err := m.startEtcd(ctx, epoch, map[string]string{m.seat.Name: m.peerURL.String()})
	if err != nil {
		return nil, err
	}
	e.campaign()
	write := func(fn func(*Tx)) error {
		ctx, cancel := context.WithTimeout(e.ctx, stepTimeout)
		defer cancel()
		return e.do(ctx, func(tx *Tx) error { fn(tx); return nil })
	}
	for keys := range slices.Chunk(slices.Collect(maps.Keys(held.values)), importBatch) {
		if err := write(func(tx *Tx) {
			for _, key := range keys {
				tx.written[key] = held.values[key]
			}
		}); err != nil {
			return e, fmt.Errorf("copy the saved state into %s: %w", e.Cfg.DataDir, err)
		}
	}
	if err := write(func(tx *Tx) { putRoster(tx, roster) }); err != nil {
		return e, fmt.Errorf("write the roster into %s: %w", e.Cfg.DataDir, err)
	}
	if err := m.disk.adopt(e); err != nil {
		return e, err
	}
	if roster.Shorthanded != held.roster.GetShorthanded() {
		slog.Warn("most catalog nodes have lost their disks; going on from this node's", "node", m.seat.Name)
	}
	m.enter(pb.Standing_PHASE_RUNNING, e)
	return e, nil
}

// campaign spares a lone member the wait for its election timer, with the message
// by which a leader hands over.
func (e *etcd) campaign() {
	self := uint64(e.MemberID())
	for !e.leading() && monitor.Sleep(e.ctx, retryDelay) {
		_ = e.Process(e.ctx, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &self, To: &self})
	}
}
