package sim

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
)

// tick is the grain of the model's clock. What happens within one runs in parallel.
const tick = 250 * time.Microsecond

func onTick(t time.Time) time.Duration { return time.Until(t.Add(tick - 1).Truncate(tick)) }

func sleepUntil(ctx context.Context, t time.Time) bool { return monitor.Sleep(ctx, onTick(t)) }

func seconds(s float64) time.Duration { return time.Duration(math.Ceil(s * float64(time.Second))) }

// line serves work in order of arrival, at a fixed rate.
type line struct {
	mu   sync.Mutex
	rate float64
	free time.Time
}

// join returns when the work will be done.
func (l *line) join(work float64) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.free = later(l.free, time.Now()).Add(seconds(work / l.rate))
	return l.free
}

// leave takes back work that won't be done.
func (l *line) leave(work float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.free = l.free.Add(-seconds(work / l.rate))
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// task is one thread's work.
type task struct {
	left         float64 // CPU-seconds
	weight, most float64 // most is in cores
	rate         float64
	done         chan struct{}
}

// cores shares a machine among its tasks by weight, as an ideal kernel would.
type cores struct {
	mu      sync.Mutex
	count   float64
	tasks   []*task
	at      time.Time
	due     time.Time // the next update
	surplus float64   // what tasks were given between their end and the next tick
}

func (c *cores) start(work, weight, most float64) <-chan struct{} {
	t := &task{left: work, weight: weight, most: most, done: make(chan struct{})}
	c.update(t)
	return t.done
}

// stop ends a task early.
func (c *cores) stop(done <-chan struct{}) {
	c.mu.Lock()
	if i := slices.IndexFunc(c.tasks, func(t *task) bool { return t.done == done }); i >= 0 {
		c.tasks = slices.Delete(c.tasks, i, i+1)
	}
	c.mu.Unlock()
	c.update(nil)
}

func (c *cores) update(added *task) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	elapsed := now.Sub(c.at).Seconds()
	c.at = now
	if added != nil {
		c.tasks, added.left, c.surplus = append(c.tasks, added), added.left-c.surplus, 0
	}
	c.tasks = slices.DeleteFunc(c.tasks, func(t *task) bool {
		if t.left -= t.rate * elapsed; t.left > 0 {
			return false
		}
		c.surplus -= t.left
		close(t.done)
		return true
	})
	if len(c.tasks) == 0 {
		return
	}
	next, perWeight := math.Inf(1), c.perWeightLocked()
	for _, t := range c.tasks {
		t.rate = min(t.most, t.weight*perWeight)
		next = min(next, t.left/t.rate)
	}
	// A Reset would have the runtime go through all the bubble's timers.
	if due := now.Add(onTick(now.Add(seconds(next)))); !c.due.After(now) || due.Before(c.due) {
		c.due = due
		time.AfterFunc(due.Sub(now), func() { c.update(nil) })
	}
}

// perWeightLocked returns the cores that a weight of 1 gets. What one task can't use goes to the others.
func (c *cores) perWeightLocked() (level float64) {
	for {
		spare, weights := c.count, 0.0
		for _, t := range c.tasks {
			if t.weight*level >= t.most {
				spare -= t.most
			} else {
				weights += t.weight
			}
		}
		if weights == 0 || spare/weights <= level {
			return level
		}
		level = spare / weights
	}
}

// machine has processes.
type machine struct {
	cpu        cores
	nic        line    // bytes, in and out together
	cpuPerByte float64 // sent or received
	calls      line    // CPU-seconds of a catalog node
}

// Load is what one process has handled.
type Load struct {
	Served, Made int64 // calls
	Peers        int64 // processes that it has called, or been called by
	In, Out      int64 // bytes
}

type health int

const (
	well health = iota
	crawling
	paused
	dead
)

// A crawling process runs for crawlRun in each crawlPeriod.
const crawlRun, crawlPeriod = 10 * time.Millisecond, 100 * time.Millisecond

var errRefused = status.Error(codes.Unavailable, "connection refused")

// process is an agent, a store or a catalog node.
type process struct {
	*machine
	ctx  context.Context // ends when it dies
	kill context.CancelFunc

	mu     sync.Mutex
	health health
	struck time.Time
	load   Load
	peers  map[*process]struct{}
}

func newProcess(ctx context.Context, m *machine) *process {
	p := &process{machine: m, peers: map[*process]struct{}{}}
	p.ctx, p.kill = context.WithCancel(ctx)
	return p
}

func (p *process) strike(h health) {
	p.mu.Lock()
	p.health, p.struck = h, time.Now()
	p.mu.Unlock()
	if h == dead {
		p.kill()
	}
}

func (p *process) state() (health, time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.health, p.struck
}

func (p *process) is(h health) bool {
	now, _ := p.state()
	return now == h
}

// awake waits until the process runs.
func (p *process) awake(ctx context.Context) error {
	switch h, since := p.state(); h {
	case dead:
		return errRefused
	case paused:
		<-ctx.Done()
	case crawling:
		if phase := time.Since(since) % crawlPeriod; phase >= crawlRun {
			monitor.Sleep(ctx, crawlPeriod-phase)
		}
	}
	return ctx.Err()
}

// work starts a thread on so many CPU-seconds.
func (p *process) work(cpu float64) <-chan struct{} { return p.workOn(1, cpu, 1) }

// workOn is work that up to so many cores can share.
func (p *process) workOn(cores, cpu, weight float64) <-chan struct{} {
	share := 1.0
	if p.is(crawling) {
		share = float64(crawlRun) / float64(crawlPeriod)
	}
	return p.cpu.start(cpu, weight*share, cores*share)
}

func (p *process) count(peer *process, add Load) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.peers[peer] = struct{}{}
	l := &p.load
	l.Served, l.Made, l.In, l.Out, l.Peers = l.Served+add.Served, l.Made+add.Made, l.In+add.In, l.Out+add.Out, int64(len(p.peers))
}

// call carries a request to a server. Requests and other short messages queue behind nothing.
func (p *process) call(ctx context.Context, server *process) error {
	if err := p.awake(ctx); err != nil {
		return err
	}
	p.count(server, Load{Made: 1})
	server.count(p, Load{Served: 1})
	sleepUntil(ctx, time.Now().Add(lanRoundTrip))
	return server.awake(ctx)
}

// send carries a reply, for which both ends' cores and networks work at once. It calls heard
// while bytes arrive.
func (p *process) send(ctx context.Context, to *process, bytes int64, heard func()) error {
	if err := p.awake(ctx); err != nil {
		return err
	}
	p.count(to, Load{Out: bytes})
	to.count(p, Load{In: bytes})
	n := float64(bytes)
	sent, received := p.work(cpuPerCall+n*p.cpuPerByte), to.work(cpuPerCall+n*to.cpuPerByte)
	started, arrival := time.Now(), later(p.nic.join(n), to.nic.join(n))
	if bytes <= shortMessage {
		arrival = time.Now()
	}
	beat := time.NewTicker(piecePeriod)
	defer beat.Stop()
	for _, done := range []<-chan struct{}{sent, received} {
		for done != nil && ctx.Err() == nil {
			select {
			case <-done:
				done = nil
			case <-ctx.Done():
			case <-beat.C:
				p.show(heard)
			}
		}
	}
	for time.Until(arrival) > piecePeriod && monitor.Sleep(ctx, piecePeriod) {
		p.show(heard)
	}
	if !sleepUntil(ctx, arrival) {
		p.cpu.stop(sent)
		to.cpu.stop(received)
		if left := time.Until(arrival); left > 0 { // Connections share a network, so part has been sent.
			unsent := n * float64(left) / float64(arrival.Sub(started))
			p.nic.leave(unsent)
			to.nic.leave(unsent)
		}
	}
	if err := p.awake(ctx); err != nil {
		return err
	}
	return to.awake(ctx)
}

// show gives a sign of life, if there is any.
func (p *process) show(heard func()) {
	if h, _ := p.state(); h < paused {
		heard()
	}
}
