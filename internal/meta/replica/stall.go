package replica

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/catalog/transfer"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
)

// The way to the source may pass small replies and stall large ones, as with a wrong MTU.
// Silence alone doesn't show whose fault that is, since the source may be busy, or held to
// any rate. So a leader that gets nothing tells the others what it waits for. They ask the
// source for the same, and only one that gets it can lead in its place.
const (
	stallAfter = 10 * time.Second
	// stallProblemAfter outlasts a change of leader.
	stallProblemAfter = 30 * time.Second
	// movingBytes is more than the handshakes and pings of all connections.
	movingBytes = 64 << 10
	// A trial has reportTimeout at first, and then twice as long each time, up to longestTrial.
	longestTrial = 40 * time.Second
)

// arrivals counts the bytes that have arrived on the current socket of one connection.
type arrivals struct{ count atomic.Pointer[func() uint64] }

func (a *arrivals) dial(ctx context.Context, address string) (net.Conn, error) {
	conn, count, err := site.DialTCP(ctx, address)
	if err == nil {
		a.count.Store(&count)
	}
	return conn, err
}

// arrived sums the sockets for transfers. It falls when one is closed.
func (r *remote) arrived() (bytes uint64) {
	for _, a := range r.arrivals[1:] {
		if count := a.count.Load(); count != nil {
			bytes += (*count)()
		}
	}
	return bytes
}

// stallClock times how long a transfer has been without progress.
type stallClock struct {
	quiet time.Duration
	// When it last moved:
	got      int64
	bytes    uint64
	failures int
}

// tick adds a heartbeat. Bytes are progress too, so that a slow link isn't made to carry
// trials; but not if one attempt after another fails for all that.
func (c *stallClock) tick(missing transfer.Missing, bytes uint64, failures int) {
	c.bytes = min(c.bytes, bytes)
	switch {
	case len(missing.Requests) == 0 || missing.Got != c.got:
		*c = stallClock{got: missing.Got, bytes: bytes, failures: failures}
	case bytes-c.bytes >= movingBytes && failures-c.failures < triesInTurn:
		c.quiet, c.bytes = 0, bytes
	case !missing.Busy:
		c.quiet += heartbeat
	}
}

// watchStall is the leader's side.
func (r *Replica) watchStall(ctx context.Context) {
	task := fmt.Sprintf("get the tree from the source on catalog node %q", r.cfg.Node.Name)
	const remedy = "check that large packets cross the link, as a wrong MTU stops them; then the source's disk, and its limit for the link"
	defer r.failures.Note(task, remedy, nil)
	defer r.mu.Update(func() { r.stalled = nil })
	for clock := (stallClock{}); monitor.Sleep(ctx, heartbeat); {
		missing, bytes := r.receiver.Missing(), r.source.arrived()
		r.mu.Update(func() {
			if !r.reachesSource || !r.lastSync.path().Has(r.askedSource) || r.history.Has(r.askedSource) {
				missing.Requests = nil
			}
			if clock.tick(missing, bytes, r.senderFailures[""]); clock.quiet < stallAfter {
				r.stalled = nil
			} else if r.stalled == nil {
				r.stalled = missing.Requests
			}
		})
		var err error
		if clock.quiet >= stallProblemAfter {
			err = errors.New("the source answers small calls, but the transfer doesn't move")
		}
		r.failures.Note(task, remedy, err)
	}
}

// leadersStallLocked returns what another node, as the leader, waits for in vain.
func (r *Replica) leadersStallLocked() []*pb.SegmentRequest {
	for _, n := range r.neighbours {
		if n.up && len(n.stalled) > 0 {
			return n.stalled
		}
	}
	return nil
}

// tryStalled is the other voters' side.
func (r *Replica) tryStalled(ctx context.Context) {
	var requests []*pb.SegmentRequest
	turn := 0 // A connection that has stalled stays so for a while.
	for r.mu.Await(ctx, func() bool { requests = r.leadersStallLocked(); return requests != nil }) {
		stall, end := r.until(ctx, func() bool { return r.leadersStallLocked() == nil })
		for limit := reportTimeout; stall.Err() == nil; limit = min(2*limit, longestTrial) {
			trial, cancel := context.WithTimeout(stall, limit)
			turn++
			err := transfer.Try(trial, r.source.bulk()[turn%sourceConnections], requests)
			cancel()
			r.mu.Update(func() { r.gotStalled = err == nil })
			if err == nil {
				<-stall.Done()
			}
			monitor.Sleep(stall, 2*limit)
		}
		end()
		r.mu.Update(func() { r.gotStalled = false })
	}
}
