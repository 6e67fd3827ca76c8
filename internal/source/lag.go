package source

import (
	"fmt"
	"time"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

const (
	// lagLimit is how long a destination may take to apply a snapshot, beside the time for sending it. It outlasts a change of leader.
	lagLimit = 30 * time.Second
	// seedLag is added for each entry of the first tree, which the destination must index and check whole.
	seedLag = 10 * time.Microsecond
)

// lag times how long a destination has been behind without applying anything. The source measures
// this itself, since a destination whose leader hangs can't tell it.
type lag struct {
	applied  uint64        // its head at the start
	since    time.Time     // zero while it has the newest snapshot
	treeTime time.Duration // the link's TreeTime at the start
}

// problem takes the state at this moment, and says whether snapshots have stopped.
func (l *lag) problem(name string, applied, newest tree.Snapshot, now time.Time, treeTime time.Duration) []*pb.Problem {
	if newest.Number <= applied.Number {
		*l = lag{}
		return nil
	} else if l.since.IsZero() || l.applied != applied.Number {
		*l = lag{applied.Number, now, treeTime}
	}
	limit := lagLimit + treeTime - l.treeTime
	if applied.Number == 0 {
		limit += time.Duration(newest.Entries) * seedLag
	}
	if now.Sub(l.since) <= limit {
		return nil
	}
	return []*pb.Problem{{
		What:   fmt.Sprintf("destination %q hasn't applied snapshot %d after %s, so new jobs there don't see it", name, newest.Number, now.Sub(l.since).Round(time.Second)),
		Remedy: "check the link, and run `farsnap status` at that site",
	}}
}

func (s *daemon) lagProblemsLocked(name string, c *contact) []*pb.Problem {
	if !c.inStep { // The report gives the reason for that.
		c.lag = lag{}
		return nil
	}
	return c.lag.problem(name, s.ledger.Destinations[name].GetAcknowledged().Tree(), s.history.Newest(), time.Now(), s.link.TreeTime())
}
