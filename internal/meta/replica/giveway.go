package replica

import (
	"context"
	"log/slog"
	"time"

	"farsnap/internal/base/monitor"
)

// Only the leader takes offers from the source, so one that can't gives the lead to a node
// that can. Where all have the same fault, as when the link is cut, it stays where it is.
const (
	// giveWayAfter outlasts the gap between two nodes' noticing that the link is down, or up.
	giveWayAfter = 2 * reportTimeout
	// diskDoubt is how long a node whose disk failed its transfers is passed over, unless one
	// succeeds. It can't try again before a leader has the snapshot.
	diskDoubt = 5 * time.Minute
)

// canLeadLocked reports whether the node has all that publishing a snapshot takes.
func (r *Replica) canLeadLocked() bool {
	live, known := r.liveLocked()
	reachesNodes := known && 2*(len(live)+1) > len(r.state.Catalogs) && time.Since(r.askedAt) < neighbourTimeout
	getsTree := r.stalled == nil && (r.gotStalled || r.leadersStallLocked() == nil)
	return r.reachesSource && getsTree && r.reachesStores && reachesNodes && (r.diskFailures < triesInTurn || time.Since(r.diskFailed) > diskDoubt)
}

// successorsLocked returns the voters that should lead in this node's place, if any should.
func (r *Replica) successorsLocked() (names []string) {
	if !r.leading || r.canLeadLocked() {
		return nil
	}
	live, _ := r.liveLocked()
	for _, n := range live {
		if n.canLead {
			names = append(names, n.name)
		}
	}
	return names
}

func (r *Replica) giveWay(ctx context.Context) {
	for turn, content := 0, time.Now(); monitor.Sleep(ctx, heartbeat); {
		r.mu.Lock()
		successors := r.successorsLocked()
		r.mu.Unlock()
		if len(successors) == 0 {
			content = time.Now()
		} else if time.Since(content) > giveWayAfter {
			to := successors[turn%len(successors)]
			turn++
			err := r.control.HandOver(ctx, to)
			slog.Warn("this catalog node can't publish snapshots, and gives up the lead", "to", to, "error", err)
		}
	}
}
