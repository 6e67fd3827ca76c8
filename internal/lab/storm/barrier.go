package storm

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/lab/workload"
)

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
	if c.decoder.Decode(&first) != nil || first.Step != arrived {
		return
	}
	ctx, stop := context.WithCancel(b.closed)
	defer stop()
	go func() {
		for monitor.Sleep(ctx, b.Wait/4) {
			c.send(release{})
		}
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
