package store

import (
	"context"

	"farsnap/internal/base/monitor"
	"farsnap/internal/base/strain"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/store/admit"
)

// admission is what a call must pass: the gate before it looks for blocks, and the waiting
// room before it waits for cold ones. Prefetch comes as the bank's credits allow.
type admission struct {
	strain  strain.Meter
	gate    *admit.Gate
	bank    *admit.Bank
	waiting waitingRoom
}

func (s *Store) openAdmission() {
	s.gate, s.bank = admit.NewGate(s.strain.Now), admit.NewBank(s.strain.Now)
	s.waiting.free, s.waiting.taken = maxWaiting, map[waiter]int64{}
}

func laneOf(request *pb.BlockRequest, withFrames, forwarded bool) admit.Lane {
	switch {
	case request.Class == pb.Class_CLASS_WAITED:
		return admit.Waited
	case request.Awaited && withFrames:
		return admit.Waited
	case forwarded && request.HydratedOnly:
		return admit.Begun
	case request.Class == pb.Class_CLASS_AHEAD && withFrames:
		return admit.Stream
	}
	return admit.Prefetch
}

// awaited reports whether a job waits for the call.
func (c *call) awaited() bool { return c.lane == admit.Waited || c.lane == admit.Stream }

// takeTurn waits at the gate. The store's own calls are few, and a hung disk may have kept every turn.
func (c *call) takeTurn(ctx context.Context) error {
	if c.own || c.s.disk.Hung() {
		return nil
	}
	err := c.s.gate.Enter(ctx, c.lane)
	c.hasTurn = err == nil
	return err
}

func (c *call) endTurn() {
	if c.hasTurn {
		c.hasTurn = false
		c.s.gate.Leave(c.lane)
	}
}

// watchWaiting is the one timer of all calls that wait. It wakes them if the store can no longer do its job.
func (s *Store) watchWaiting(ctx context.Context) {
	for monitor.Sleep(ctx, s.timing.tick) {
		if (&call{s: s}).unfit() != nil {
			s.flights.pokeAll()
		}
	}
}

func (fs *flights) pokeAll() {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, f := range fs.byID {
		for _, c := range f.waiters {
			c.poke()
		}
	}
	for c := range fs.windows.waiting() {
		c.poke()
	}
}
