package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/base/pace"
)

// Only the leader takes offers from the source, so one that can't gives the lead to a node
// that can. Where all have the same fault, as when the link is cut, it stays where it is.
const (
	// giveWayAfter outlasts the gap between two nodes' noticing that the link is down, or up.
	giveWayAfter = 2 * reportTimeout
	// diskDoubt is how long a node whose disk failed its transfers is passed over, unless one
	// succeeds. It can't try again before a leader has the snapshot.
	diskDoubt = 5 * time.Minute
	// A disk hangs once a single operation has taken hangLimit.
	hangLimit = 8 * time.Second
	// longestPatience is the most that giveWayAfter grows to.
	longestPatience = 5 * time.Minute
)

// canLeadLocked reports whether the node has all that publishing a snapshot takes.
func (r *Replica) canLeadLocked() bool {
	live, known := r.liveLocked()
	live = slices.DeleteFunc(live, func(n holdings) bool { return n.starvedBy == r.cfg.Node.Name })
	reachesNodes := known && 2*(len(live)+1) > len(r.state.Catalogs) && time.Since(r.askedAt) < neighbourTimeout
	getsTree := r.stalled == nil && (r.gotStalled || r.leadersStallLocked() == nil)
	diskWorks := !r.hung && (r.diskFailures < triesInTurn || time.Since(r.diskFailed) > diskDoubt)
	return r.reachesSource && getsTree && r.reachesStores && reachesNodes && diskWorks
}

// noteSupply names a sender that has a whole snapshot and answers small calls, but gets none of it through.
func (r *Replica) noteSupply(s step, silence time.Duration, arriving bool) {
	r.mu.Update(func() {
		if n := r.neighbours[s.sender]; silence > hangLimit && n != nil && n.snapshots.Has(s.fetch) {
			r.starvedBy = s.sender
		} else if arriving {
			r.starvedBy = ""
		}
	})
}

// watchDisk looks for a hang under the catalog, its transfers or the control state.
func (r *Replica) watchDisk(ctx context.Context) {
	watchStuck(ctx, r.noteDisk, func() time.Duration {
		if r.mirrored != nil {
			return r.files.StuckFor()
		}
		return max(r.files.StuckFor(), r.control.StuckFor())
	})
}

// watchStuck notes the lesser of two looks in a row, since a pause of the whole process looks like a hang to the first after it.
func watchStuck(ctx context.Context, note func(time.Duration), look func() time.Duration) {
	for last := time.Duration(0); monitor.Sleep(ctx, heartbeat); {
		stuck := look()
		note(min(stuck, last+heartbeat))
		last = stuck
	}
}

func (r *Replica) noteDisk(stuck time.Duration) {
	var err error
	if stuck > hangLimit {
		err = errors.New("it hangs")
	}
	r.failures.Note(fmt.Sprintf("use the disk of catalog node %q", r.cfg.Node.Name), "mend the disk of its node.dir, or run `farsnap retire "+r.cfg.Node.Name+"`", err)
	r.mu.Update(func() { r.hung = err != nil })
}

// successorsLocked returns the voters that should lead in this node's place, if any should.
// One with a slow disk is better only than one that can't lead at all.
func (r *Replica) successorsLocked() []string {
	able := r.canLeadLocked()
	if !r.leading || able && r.slowDisk == nil {
		return nil
	}
	var sound, slow []string
	live, _ := r.liveLocked()
	for _, n := range live {
		if n.canLead && n.slowDisk {
			slow = append(slow, n.name)
		} else if n.canLead {
			sound = append(sound, n.name)
		}
	}
	if able || len(sound) > 0 {
		return sound
	}
	return slow
}

// giveWay bears a fault for longer each time. Otherwise one that comes of leading, such as overload, would
// pass the lead round and round. The verdict on a slow disk has a patience of its own, and needs no more.
func (r *Replica) giveWay(ctx context.Context) {
	var patience pace.Patience
	for turn, content := 0, time.Now(); monitor.Sleep(ctx, heartbeat); {
		r.mu.Lock()
		successors, slow := r.successorsLocked(), r.slowDisk != nil
		r.mu.Unlock()
		if len(successors) == 0 {
			content = time.Now()
		} else if slow || time.Since(content) > patience.At(time.Now(), giveWayAfter) {
			to := successors[turn%len(successors)]
			turn++
			err := r.control.HandOver(ctx, to)
			slog.Warn("this catalog node can't publish snapshots as well as another, and gives up the lead", "to", to, "slow_disk", slow, "error", err)
			if err == nil {
				content = time.Now()
				patience.Double(content, giveWayAfter, longestPatience)
			}
		}
	}
}
