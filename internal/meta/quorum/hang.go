package quorum

import (
	"time"

	"farsnap/internal/base/monitor"
)

// hangLimit is how long a member's database may be stuck before the other nodes are told.
const hangLimit = 5 * time.Second

// watchDatabase notes when the member's database last worked, until the member stops.
//
// A leader whose log hangs sends no heartbeats, so raft replaces it. One whose database hangs goes on
// sending them, though it can't read, or can't apply. Neither test needs another node, so the fault is
// this one's. A member that is only behind applies something each second, and passes.
func (e *etcd) watchDatabase() {
	e.worked.Store(new(time.Now()))
	for last := uint64(0); e.ctx.Err() == nil; monitor.Sleep(e.ctx, time.Second) {
		e.lastRoster.Store(e.roster()) // A read waits for any commit that is under way.
		committed, applied := e.CommittedIndex(), e.AppliedIndex()
		if applied >= committed || applied != last {
			e.worked.Store(new(time.Now()))
		}
		last = applied
	}
}

func (e *etcd) stuckFor() time.Duration {
	if worked := e.worked.Load(); worked != nil {
		return time.Since(*worked)
	}
	return 0
}

// StuckFor returns the time since this node's database was last seen to work, which is normally
// up to a second. It doesn't wait for the disk.
func (m *Member) StuckFor() time.Duration {
	if e, _ := m.current(); e != nil {
		return e.stuckFor()
	}
	return 0
}
