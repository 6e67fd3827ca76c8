package link

import (
	"cmp"
	"context"
	"encoding/binary"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/grpc"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/fair"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// A source may have several machines, any of which can send any block. A fetch is with one of them at
// a time. It moves on if that one is down, or can't tell whether it has the block.

const (
	// stripe is how many blocks in a row go to one machine, whose file system can then read ahead.
	stripe = 16
	// A machine is passed over while it has twice the fetches of another, and so many more.
	spillMargin = 8 * stripe

	pingInterval = 200 * time.Millisecond
	// A machine is down once it has neither answered a ping nor sent a block for silence, or for four round
	// trips if that is more. One that is merely busy does both, so overload moves nothing.
	silence = 800 * time.Millisecond
	// A fetch that all have doubted goes round again every pingsPerRound pings.
	pingsPerRound = 10
)

// machine is a store's session with one of the source's machines.
type machine struct {
	*Client
	address string
	seed    uint64

	conn    *grpc.ClientConn // for requests
	direct  *wire.Direct     // for the lanes
	stop    context.CancelFunc
	wake    chan struct{}
	resized chan struct{}
	batches atomic.Int64 // rises while any arrive
	choked  atomic.Bool  // see watchWay
	crowded atomic.Bool  // see openLanes

	// Client.mu guards the rest.
	down    bool
	pushes  int
	fetches int // unasked or asked
	// A fetch waits here, by class, user and job, for one of its class's slots. So the
	// source's queue is bounded, and none of those can shut another out of it.
	unasked   [pb.BlockClasses]*fair.Flow[*Fetch]
	slots     [pb.BlockClasses]int
	asked     map[uint64]*Fetch
	promoted  []*Fetch
	shared    []sharing
	cancelled []uint64
	doubts    []*Fetch // that all machines have doubted
	overdue   overdue
	hang      error // see Client.Hang

	toldBacklog int64
}

func (c *Client) newMachine(address string) *machine {
	m := &machine{
		Client: c, address: address, seed: xxh3.HashString(address), down: true,
		wake: make(chan struct{}, 1), resized: make(chan struct{}, 1), asked: map[uint64]*Fetch{},
	}
	for class := range m.unasked {
		m.unasked[class] = fair.New[*Fetch](maxBatch, maxBatch)
	}
	return m
}

// SetMachines replaces the addresses of the source's machines, of which there is at least one.
func (c *Client) SetMachines(addresses []string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, address := range addresses {
		if slices.ContainsFunc(c.machines, func(m *machine) bool { return m.address == address }) {
			continue
		}
		conn, err := c.id.Dial(address, pki.Source)
		if err != nil {
			return err
		}
		m := c.newMachine(address)
		ctx, stop := context.WithCancel(c.ctx)
		m.conn, m.direct, m.stop = conn, c.id.Direct(address, pki.Source), stop
		m.direct.Flowing = func() { m.batches.Add(1); c.heard.Store(new(time.Now())) } // On a slow link a batch takes many seconds.
		c.machines = append(c.machines, m)
		c.running.Go(func() { m.watch(ctx) })
		c.running.Go(func() { m.watchWay(ctx) })
		c.running.Go(func() {
			defer conn.Close()
			m.run(ctx)
		})
	}
	all := c.machines
	c.machines = slices.DeleteFunc(slices.Clone(all), func(m *machine) bool { return !slices.Contains(addresses, m.address) })
	for _, m := range all {
		if !slices.Contains(c.machines, m) {
			m.stop()
			m.emptyLocked()
		}
	}
	return nil
}

// chooseLocked returns the machine that is up, and has yet to try the block, with the best rank for it. Copies of
// a file rank them alike, so that one machine sees that they are the same. It returns nil if there is none.
func (c *Client) chooseLocked(f *Fetch) *machine {
	var key [16]byte
	binary.LittleEndian.PutUint64(key[:], uint64(f.id.Stub.Size))
	binary.LittleEndian.PutUint64(key[8:], uint64(f.id.Index/stripe))
	var best, idlest *machine
	var bestRank uint64
	for _, m := range c.machines {
		if m.down || slices.Contains(f.tried, m) {
			continue
		}
		if rank := xxh3.HashSeed(key[:], m.seed); rank >= bestRank {
			best, bestRank = m, rank
		}
		if idlest == nil || m.fetches < idlest.fetches {
			idlest = m
		}
	}
	if best != nil && best.fetches > 2*idlest.fetches+spillMargin {
		return idlest
	}
	return best
}

// placeLocked gives a fetch that has none a machine. While all are down, it waits with any.
func (c *Client) placeLocked(f *Fetch) {
	f.tried = nil
	cmp.Or(c.chooseLocked(f), c.machines[0]).enqueueLocked(f)
}

// passOnLocked moves a fetch to a machine that has yet to try it, and reports whether there was one.
func (m *machine) passOnLocked(f *Fetch) bool {
	if !slices.Contains(f.tried, m) {
		f.tried = append(f.tried, m)
	}
	next := m.chooseLocked(f)
	if next != nil {
		m.withdrawLocked(f)
		next.enqueueLocked(f)
		fetchesMoved.Inc()
	}
	return next != nil
}

// emptyLocked moves all fetches, in their order. The machine must be one that placeLocked won't choose.
func (m *machine) emptyLocked() {
	move := func(f *Fetch) {
		m.withdrawLocked(f)
		m.placeLocked(f)
		fetchesMoved.Inc()
	}
	for _, ticket := range slices.Sorted(maps.Keys(m.asked)) {
		move(m.asked[ticket])
	}
	for _, queue := range m.unasked {
		for f, ok := queue.Next(); ok; f, ok = queue.Next() {
			move(f)
		}
	}
}

// setDown leaves no fetch with a machine that is down, unless all are.
func (m *machine) setDown(down bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.down = down; m.ctx.Err() != nil || !slices.ContainsFunc(m.machines, func(other *machine) bool { return !other.down }) {
		return
	}
	for _, other := range m.machines {
		if other.down && other.fetches > 0 {
			slog.Info("a machine of the source doesn't answer, so the others get its reads", "address", other.address, "blocks", other.fetches)
			other.emptyLocked()
		}
	}
}

// watch tells whether the machine is down, while there is any other to turn to.
func (m *machine) watch(ctx context.Context) {
	var trip time.Duration
	for turn := 1; ctx.Err() == nil; turn++ {
		m.mu.Lock()
		alone := len(m.machines) == 1
		if turn%pingsPerRound == 0 {
			m.circulateLocked()
		}
		m.mu.Unlock()
		if began := time.Now(); !alone {
			m.ping(ctx, max(silence, 4*trip))
			trip = time.Since(began)
		}
		monitor.Sleep(ctx, pingInterval)
	}
}

// ping waits for as long as the connection lasts, so that it learns the round trip of even a very slow link.
func (m *machine) ping(ctx context.Context, patience time.Duration) {
	answer := make(chan error, 1)
	go func() { answer <- wire.Ping(ctx, m.conn) }()
	const looks = 8 // for blocks, in that time
	ticks := time.Tick(patience / looks)
	for quiet, batches := 0, m.batches.Load(); ; {
		select {
		case err := <-answer:
			m.setDown(err != nil || m.choked.Load())
			return
		case <-ticks:
		}
		if now := m.batches.Load(); now != batches {
			quiet, batches = 0, now
		} else if quiet++; quiet == looks {
			m.setDown(true)
		}
	}
}

// circulateLocked has the others try again, since the one that can say that a block is gone may have been down or unsure.
func (m *machine) circulateLocked() {
	m.doubts = slices.DeleteFunc(m.doubts, func(f *Fetch) bool {
		if !m.hasAsked(f) {
			return true
		}
		f.tried = nil
		return m.passOnLocked(f)
	})
}

func (m *machine) hasAsked(f *Fetch) bool { return f.state == asked && f.machine == m }

func (c *Client) wakeAllLocked(due func(*machine) bool) {
	for _, m := range c.machines {
		if due(m) {
			monitor.Signal(m.wake)
		}
	}
}
