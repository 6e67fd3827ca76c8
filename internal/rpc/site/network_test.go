package site

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"farsnap/internal/base/testenv"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/rpc/wire/wiretest"
)

// network joins sites and servers in memory. Under synctest only a script makes a reply late,
// however busy the machine is.
type network struct {
	t  *testing.T
	ca *wiretest.Site

	mu    sync.Mutex
	hosts []*host
}

// host is one server's end of a network.
type host struct {
	*bufconn.Listener
	address string
	running atomic.Pointer[chan struct{}] // closed unless the host is paused
	lag     atomic.Int64                  // of each read of what it sends
	reads   atomic.Int64
	dials   atomic.Int64
}

// simulate runs a test on a network and a clock of its own.
func simulate(t *testing.T, test func(*testing.T, *network)) {
	testenv.Synctest(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(2 * tick) }) // A detector outlasts its calls, and the clock stops with the test.
		test(t, &network{t: t, ca: wiretest.NewSite(t)})
	})
}

// serve runs a server until the test ends.
func (n *network) serve(server *wire.Server) *host {
	n.mu.Lock()
	defer n.mu.Unlock()
	h := &host{Listener: bufconn.Listen(1 << 20), address: fmt.Sprint("host-", len(n.hosts))}
	h.pause()()
	n.hosts = append(n.hosts, h)
	var serving sync.WaitGroup
	serving.Go(func() { assert.NoError(n.t, server.Serve(n.t.Context(), h)) })
	n.t.Cleanup(serving.Wait)
	return h
}

// connect returns a worker's site, which lasts for the test.
func (n *network) connect(catalogs ...string) *Site {
	s, err := connect(n.ca.Identity(pki.Worker), catalogs, n.dial)
	require.NoError(n.t, err)
	n.t.Cleanup(s.Close)
	return s
}

func (n *network) dial(ctx context.Context, address string) (net.Conn, func() uint64, error) {
	n.mu.Lock()
	hosts := n.hosts
	n.mu.Unlock()
	for _, h := range hosts {
		if h.address == address {
			h.dials.Add(1)
			conn, err := h.DialContext(ctx)
			c := &nearEnd{Conn: conn, host: h, closed: make(chan struct{})}
			c.close = sync.OnceFunc(func() { close(c.closed) })
			return c, c.received.Load, err
		}
	}
	return nil, nil, syscall.ECONNREFUSED
}

// pause holds back what the host sends, as if its process were stopped.
func (h *host) pause() (resume func()) {
	running := make(chan struct{})
	h.running.Store(&running)
	return func() { close(running) }
}

// nearEnd is a site's end of a connection.
type nearEnd struct {
	net.Conn
	host     *host
	received atomic.Uint64
	closed   chan struct{}
	close    func()
}

func (c *nearEnd) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.host.reads.Add(1)
	if lag := time.Duration(c.host.lag.Load()); lag > 0 {
		select {
		case <-time.After(lag):
		case <-c.closed:
		}
	}
	select {
	case <-*c.host.running.Load():
		c.received.Add(uint64(n))
		return n, err
	case <-c.closed:
		return 0, net.ErrClosed
	}
}

func (c *nearEnd) Close() error {
	c.close()
	return c.Conn.Close()
}
