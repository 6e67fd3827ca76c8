package storm

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"

	"farsnap/internal/base/monitor"
	"farsnap/internal/lab/workload"
)

// member is a machine's end of the barrier.
type member struct {
	*conn
	releases chan release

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
	m := &member{conn: newConn(raw, o.Wait), releases: make(chan release, 2)}
	m.send(hello)
	go func() {
		for monitor.Sleep(ctx, heartbeat) {
			m.send(m.heartbeat())
		}
	}()
	go func() {
		for {
			var r release
			if err := m.decoder.Decode(&r); err != nil {
				fail(fmt.Errorf("lost the source's machine: %w", err))
				return
			} else if r.Error != "" {
				fail(errors.New(r.Error))
				return
			} else if r.Step != "" || r.Victims != nil {
				select {
				case m.releases <- r:
				case <-ctx.Done():
				}
			}
		}
	}()
	return m, nil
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
