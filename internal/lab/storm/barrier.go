package storm

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/lab/burst"
	"farsnap/internal/lab/workload"
)

// heartbeat is how often a machine says that it lives, and how far its workers are.
const heartbeat = 200 * time.Millisecond

// step is something that every machine does before any goes on.
type step string

// The steps, in order. Those from stopped to reported repeat for each round.
const (
	arrived    step = "arriving"
	seeded     step = "seeding"
	saved      step = "saving the seed"
	stopped    step = "resetting"
	nodesUp    step = "starting the nodes"
	siteServes step = "waiting for the site"
	prepared   step = "getting ready"
	running    step = "the burst" // The coordinator ends it.
	reported   step = "reporting"
	down       step = "stopping"
	measured   step = "measuring the network"
)

// standing is sent in place of arrived, by a machine without a role.
const standing step = "standing by"

// arrival is what a machine sends. Without a Step or an Error it is a heartbeat.
type arrival struct {
	Step  step   `json:",omitempty"`
	Error string `json:",omitempty"`

	Progress *workload.Progress `json:",omitempty"`

	Machine int    `json:",omitempty"` // arrived
	Options string `json:",omitempty"` // arrived: their hash
	SavedID string `json:",omitempty"` // arrived

	Leader string `json:",omitempty"` // siteServes
	Head   uint64 `json:",omitempty"` // siteServes

	Result *result  `json:",omitempty"` // reported
	Files  []attach `json:",omitempty"` // down
	Rate   float64  `json:",omitempty"` // measured: bytes a second received
}

// release is what the coordinator sends to all. Without a Step or an Error it is a
// heartbeat, which may tell of the faults.
type release struct {
	Step  step   `json:",omitempty"`
	Error string `json:",omitempty"`

	Present Machines `json:",omitempty"`
	SeedID  string   `json:",omitempty"` // arrived: set if there is to be a seed
	Head    uint64   `json:",omitempty"` // siteServes
	// Start is the burst's, and Now is the coordinator's clock.
	Start, Now time.Time `json:",omitzero"`
	Floor      bool      `json:",omitempty"` // down

	Victims *burst.Victims `json:",omitempty"`
	// Over is the last word. Every machine waits for it, so that none goes on to a next run too early.
	Over bool `json:",omitempty"`
}

// conn carries JSON values, and fails when the other end has been silent for too long.
type conn struct {
	net.Conn
	silence time.Duration
	decoder *json.Decoder
	sending sync.Mutex
}

func newConn(raw net.Conn, silence time.Duration) *conn {
	c := &conn{Conn: raw, silence: silence}
	c.decoder = json.NewDecoder(c)
	return c
}

func (c *conn) Read(p []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(c.silence)) // On a closed one, the read fails too.
	return c.Conn.Read(p)
}

// send ignores errors: the end that receives notices the silence.
func (c *conn) send(value any) {
	c.sending.Lock()
	defer c.sending.Unlock()
	_ = c.SetWriteDeadline(time.Now().Add(c.silence))
	_ = json.NewEncoder(c.Conn).Encode(value)
}

// event is an arrival, with the connection that brought it.
type event struct {
	arrival
	machine int
	conn    *conn
}

// barrier is the coordinator's end of all connections. One goroutine uses it.
type barrier struct {
	*Options
	listener net.Listener
	events   chan event
	closed   context.Context
	stop     func()

	present map[int]*conn
	// gone says why a machine takes no further part.
	gone     map[int]string
	progress map[int]workload.Progress
}

func listenBarrier(o *Options) (*barrier, error) {
	listener, err := net.Listen("tcp", o.listen(barrierPort))
	if err != nil {
		return nil, fmt.Errorf("%w; wait for the last run to end, or choose another --port", err)
	}
	b := &barrier{
		Options: o, listener: listener, events: make(chan event),
		present: map[int]*conn{}, gone: map[int]string{}, progress: map[int]workload.Progress{},
	}
	b.closed, b.stop = context.WithCancel(context.Background())
	go func() {
		for {
			raw, err := listener.Accept()
			if err != nil {
				return
			}
			go b.serve(newConn(raw, o.Wait))
		}
	}()
	return b, nil
}

func (b *barrier) serve(c *conn) {
	defer c.Close()
	var first arrival
	if c.decoder.Decode(&first) != nil || first.Step != arrived && first.Step != standing {
		return
	} else if first.Step == standing && first.Options != b.hash() { // Its own run has ended, and this is the next.
		return
	}
	ctx, stop := context.WithCancel(b.closed)
	defer stop()
	go func() {
		for monitor.Sleep(ctx, b.Wait/4) {
			c.send(release{})
		}
		c.send(release{Over: true})
	}()
	// It reads to the end even after the barrier has closed. Closing with bytes unread
	// would reset the connection, and the machine could miss the last word.
	for a, ended := first, false; ; {
		select {
		case b.events <- event{a, first.Machine, c}:
		case <-ctx.Done():
		}
		a = (arrival{})
		if ended {
			return
		} else if err := c.decoder.Decode(&a); err != nil {
			a.Error, ended = "it went away or fell silent: "+err.Error(), true
		}
	}
}

// take notes an event, and reports whether it comes from a machine that takes part.
func (b *barrier) take(e event) bool {
	if role, _ := b.roleOf(e.machine); e.Step == arrived {
		if role == "" || b.present[e.machine] != nil || b.gone[e.machine] != "" {
			e.conn.send(release{Error: fmt.Sprintf("machine %d has no role, came too late or came twice; check --index", e.machine)})
			return false
		}
		b.present[e.machine] = e.conn
	}
	if b.present[e.machine] != e.conn {
		return false
	} else if e.Error != "" {
		b.drop(e.machine, e.Error)
		return false
	} else if e.Progress != nil {
		b.progress[e.machine] = *e.Progress
	}
	return true
}

func (b *barrier) drop(machine int, why string) {
	if c := b.present[machine]; c != nil {
		go c.send(release{Error: "left out of the run: " + why})
	}
	delete(b.present, machine)
	b.gone[machine] = why
}

// gather returns once every machine has reached a step or is gone. A machine that takes
// longer than limit is gone. With strict, it fails as soon as the burst can't start.
func (b *barrier) gather(ctx context.Context, s step, limit time.Duration, strict bool) (map[int]arrival, error) {
	arrivals, timeout := map[int]arrival{}, time.After(limit)
	awaited := slices.DeleteFunc(b.all(), func(machine int) bool { return b.gone[machine] != "" })
	for {
		if err := b.tooFew(); strict && err != nil {
			return nil, fmt.Errorf("while %s: %w", s, err)
		} else if len(awaited) == 0 {
			return arrivals, nil
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-timeout:
			for _, machine := range awaited {
				b.drop(machine, fmt.Sprintf("not done %s after %v", s, limit))
			}
		case e := <-b.events:
			if b.take(e) && e.Step == s {
				arrivals[e.machine] = e.arrival
			} else if e.Error == "" {
				continue
			}
		}
		awaited = slices.DeleteFunc(awaited, func(machine int) bool { return arrivals[machine].Step == s || b.gone[machine] != "" })
	}
}

// tooFew names the machines that are gone, if the burst can't do without them.
func (b *barrier) tooFew() error {
	fatal := len(b.gone) > b.Tolerate
	for machine := range b.gone {
		role, _ := b.roleOf(machine)
		fatal = fatal || hasTree(role)
	}
	if fatal {
		return b.missing()
	}
	return nil
}

// missing names the machines that are gone, with the first one's reason.
func (b *barrier) missing() error {
	gone := Machines(slices.Sorted(maps.Keys(b.gone)))
	if len(gone) == 0 {
		return nil
	}
	return fmt.Errorf("%s: %s; missing: machines %v", b.host(gone[0]), b.gone[gone[0]], gone)
}

func (b *barrier) machines() Machines { return slices.Sorted(maps.Keys(b.present)) }

// tell doesn't wait for a slow machine: all that a run sends fits a socket's buffer.
func (b *barrier) tell(r release) {
	for _, c := range b.present {
		c.send(r)
	}
}

// close ends every machine's part, with the reason if the run failed.
func (b *barrier) close(err error) {
	if err != nil {
		b.tell(release{Error: err.Error()})
	}
	b.listener.Close()
	b.stop()
}

// member is a machine's end of the barrier.
type member struct {
	*conn
	releases chan release
	left     chan struct{}   // is closed once nothing takes those
	over     context.Context // ends with the run, or the connection

	mu       sync.Mutex
	progress func() workload.Progress
}

// join reaches the coordinator and arrives. It calls fail if the run is over for this
// machine.
func join(ctx context.Context, o *Options, hello arrival, fail func(error)) (*member, error) {
	dialing, cancel := context.WithTimeout(ctx, o.Wait)
	defer cancel()
	address := o.address(o.Source, barrierPort)
	var raw net.Conn
	for {
		var err error
		if raw, err = new(net.Dialer).DialContext(dialing, "tcp", address); err == nil {
			break
		} else if !monitor.Sleep(dialing, heartbeat) {
			return nil, fmt.Errorf("the source's machine didn't answer at %s in %v: %w", address, o.Wait, err)
		}
	}
	// The coordinator sends at most the faults and one release unasked.
	m := &member{conn: newConn(raw, o.Wait), releases: make(chan release, 2), left: make(chan struct{})}
	over, end := context.WithCancel(ctx)
	m.over = over
	m.send(hello)
	go func() {
		for monitor.Sleep(over, heartbeat) {
			m.send(m.heartbeat())
		}
	}()
	go func() {
		defer end()
		for failed := false; ; {
			var r release
			if err := m.decoder.Decode(&r); err != nil {
				fail(fmt.Errorf("lost the source's machine: %w", err))
				return
			} else if r.Over {
				fail(errors.New("the run is over"))
				return
			} else if r.Error != "" {
				fail(errors.New(r.Error))
				failed = true
			} else if !failed && (r.Step != "" || r.Victims != nil) {
				select {
				case m.releases <- r:
				case <-m.left:
				}
			}
		}
	}()
	return m, nil
}

// leave returns when the run is over for all machines.
func (m *member) leave() {
	close(m.left)
	<-m.over.Done()
	m.Close()
}

func (m *member) heartbeat() (a arrival) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.progress != nil {
		a.Progress = new(m.progress())
	}
	return a
}

// show has the heartbeats carry the workers' progress, or with nil no longer.
func (m *member) show(progress func() workload.Progress) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.progress = progress
}

// next returns the coordinator's next word. One that it sent before it went still counts.
func (m *member) next(ctx context.Context) (release, error) {
	select {
	case r := <-m.releases:
		return r, nil
	case <-ctx.Done():
	}
	select {
	case r := <-m.releases:
		return r, nil
	default:
		return release{}, context.Cause(ctx)
	}
}

// pass arrives at a step, and returns when all have.
func (m *member) pass(ctx context.Context, a arrival) (release, error) {
	m.send(a)
	return m.next(ctx)
}
