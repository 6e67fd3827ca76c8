// Package wan emulates a long, thin link as a TCP proxy. It knows nothing of
// what it carries. All connections share one rate and one queue each way, a new
// one costs a round trip, and each has at most 4 MiB unacknowledged. No byte is
// ever lost: where a router would drop, the sender waits.
package wan

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"farsnap/internal/base/monitor"
)

// Options describe a link.
type Options struct {
	RTT  time.Duration
	Rate int64 // bytes a second each way; zero: no limit
}

// Stats counts the bytes delivered. Targets are at the source, and whoever
// dials is at the destination.
type Stats struct {
	BytesToDestination int64 `json:"bytes_to_destination"`
	BytesToSource      int64 `json:"bytes_to_source"`
	Cut                bool  `json:"cut"`
}

// Link is a running emulated link.
type Link struct {
	rtt                     time.Duration
	toDestination, toSource direction
	addr                    string

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu       sync.Mutex
	healed   chan struct{} // non-nil while the link is cut
	healedAt time.Time
}

// Listen starts a link with one route, from listen to target.
func Listen(listen, target string, options Options) (*Link, error) {
	l := &Link{rtt: options.RTT}
	l.toDestination.Options, l.toSource.Options = options, options
	l.ctx, l.cancel = context.WithCancel(context.Background())
	var err error
	if l.addr, err = l.Route(listen, target); err != nil {
		l.cancel()
		return nil, err
	}
	return l, nil
}

// Route adds a route that shares the link, and returns the address it listens on.
func (l *Link) Route(listen, target string) (string, error) {
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return "", fmt.Errorf("emulated link: %w; choose another address", err)
	}
	context.AfterFunc(l.ctx, func() { _ = listener.Close() })
	l.running.Go(func() {
		defer listener.Close()
		// During a cut, new connections wait in the kernel's bounded backlog.
		for l.awaitHealed(l.ctx) {
			conn, err := listener.Accept()
			if err == nil {
				l.running.Go(func() { l.connect(conn.(*net.TCPConn), target) })
			} else if monitor.Sleep(l.ctx, 100*time.Millisecond) {
				slog.Warn("emulated link can't accept a connection", "error", err)
			}
		}
	})
	return listener.Addr().String(), nil
}

// Addr returns the address of the first route.
func (l *Link) Addr() string { return l.addr }

// Cut makes the link a black hole: nothing passes, and nothing is reset.
func (l *Link) Cut() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.healed == nil {
		l.healed = make(chan struct{})
	}
}

// Heal ends a cut. Connections that both ends still have go on where they were.
func (l *Link) Heal() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.healed != nil {
		close(l.healed)
		l.healed, l.healedAt = nil, time.Now()
	}
}

// Stats returns the counts so far.
func (l *Link) Stats() Stats {
	healed, _ := l.state()
	return Stats{
		BytesToDestination: l.toDestination.delivered.Load(),
		BytesToSource:      l.toSource.delivered.Load(),
		Cut:                healed != nil,
	}
}

// Close ends all routes and connections.
func (l *Link) Close() error {
	l.cancel()
	l.running.Wait()
	return nil
}

func (l *Link) state() (healed <-chan struct{}, healedAt time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.healed, l.healedAt
}

// awaitHealed waits out any cut, and reports whether ctx still lasts.
func (l *Link) awaitHealed(ctx context.Context) bool {
	for ctx.Err() == nil {
		healed, _ := l.state()
		if healed == nil {
			return true
		}
		select {
		case <-healed:
		case <-ctx.Done():
		}
	}
	return false
}

func (l *Link) connect(near *net.TCPConn, target string) {
	defer near.Close()
	if !l.awaitHealed(l.ctx) || !monitor.Sleep(l.ctx, l.rtt) || !l.awaitHealed(l.ctx) {
		return
	}
	conn, err := new(net.Dialer).DialContext(l.ctx, "tcp", target)
	if err != nil {
		return
	}
	far := conn.(*net.TCPConn)
	defer far.Close()
	var pipes sync.WaitGroup
	pipes.Go(func() { l.carry(&l.toSource, near, far) })
	// The target learns of a connection half a round trip after the dialler does.
	if monitor.Sleep(l.ctx, l.rtt/2) {
		l.carry(&l.toDestination, far, near)
	}
	pipes.Wait()
}
