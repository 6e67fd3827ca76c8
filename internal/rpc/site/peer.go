package site

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// The failure detector. A node is down from when it refuses a connection, or sends no byte for
// silenceTimeout while calls wait for it, until it answers a ping.
//
// Bytes are counted at the socket, so a node that is busy, or waits for the link, is up however
// long a reply takes. Time is counted in ticks, so a stall of this process isn't held against it.
// A request for blocks is never given up for silence: a wrong verdict costs one more request, and the
// first answer counts. So the timeout grows with the site's lag only half as much as others do.
const (
	tick = 100 * time.Millisecond
	// pingAfter spares the pings of calls that have heartbeats.
	pingAfter      = pb.Heartbeat + 2*tick
	silenceTimeout = 3 * pb.Heartbeat
	// suspectTimeout is for the ping of a node that another process has already waited for.
	suspectTimeout = 2 * tick
	maxSlack       = 10 * time.Second
)

type peerKey struct {
	address string
	role    pki.Role
}

// Peer is the connection to one role of one node, and what this process knows of its health.
type Peer struct {
	site      *Site
	address   string
	role      pki.Role
	conn      *grpc.ClientConn
	counter   atomic.Pointer[func() uint64] // of the latest socket under conn
	downSince atomic.Pointer[time.Time]     // nil while it is up
	pinging   atomic.Bool
	suspected atomic.Bool // until it next answers a ping

	lag     lag
	latency average      // of its replies that didn't wait for the link
	reading atomic.Int32 // calls for frames under way

	relayFailed atomic.Pointer[time.Time] // when it last failed to pass pages on

	lanes   lanes
	streams streams

	// These belong to the detector's goroutine.
	received uint64
	silence  time.Duration
	doubted  time.Duration // the part of that since it was suspected
}

// StorePeer returns the store at an address.
func (s *Site) StorePeer(address string) *Peer { return s.peer(address, pki.Store) }

func (s *Site) peer(address string, role pki.Role) *Peer {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := peerKey{address, role}
	p := s.peers[key]
	if p == nil {
		p = &Peer{site: s, address: address, role: role}
		p.streams.init(s, address, role)
		var err error
		if p.conn, err = s.id.Dial(address, role, grpc.WithContextDialer(p.dial), wire.Patient, grpc.WithIdleTimeout(s.idleTime(role))); err != nil {
			panic(err) // Dial fails only on its options, which are constants here.
		}
		s.peers[key] = p
	}
	return p
}

// storeIdleTime is how long a worker keeps a connection to a store without a call. A stream takes 4 MiB
// from one store at a time, so a store's connections follow what it can send in that time, and not the workers.
const storeIdleTime = 20 * time.Second

// idleTime is zero for connections that stay: those between nodes, and those to the few catalog nodes.
func (s *Site) idleTime(server pki.Role) time.Duration {
	if server != pki.Store || pki.HasRole(s.id.Certificate(), pki.Store, pki.Catalog) {
		return 0
	}
	return storeIdleTime
}

func (p *Peer) dial(ctx context.Context, _ string) (net.Conn, error) {
	conn, received, err := p.site.dial(ctx, p.address)
	if err == nil {
		p.counter.Store(&received)
	}
	return conn, err
}

// dialer returns a connection, and a function that counts the bytes that have arrived on it.
type dialer func(ctx context.Context, address string) (conn net.Conn, received func() uint64, err error)

// DialTCP is the dialer of real sockets. The count is zero once the connection is closed.
func DialTCP(ctx context.Context, address string) (net.Conn, func() uint64, error) {
	conn, err := (&net.Dialer{Timeout: wire.ConnectTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, nil, err
	}
	return conn, func() (bytes uint64) {
		if raw, err := conn.(*net.TCPConn).SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) {
				if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
					bytes = info.Bytes_received
				}
			})
		}
		return bytes
	}, nil
}

func (p *Peer) up() bool { return p.downSince.Load() == nil }

// DownFor reports whether the node has been down for at least that long.
func (p *Peer) DownFor(d time.Duration) bool {
	since := p.downSince.Load()
	return since != nil && time.Since(*since) >= d
}

// WhileUp returns the context for a call to the node, which ends once the node is down. The
// detector listens to the node until done is called.
func (p *Peer) WhileUp(ctx context.Context) (_ context.Context, done func()) {
	ctx, cancel := context.WithCancel(ctx)
	if !p.up() {
		cancel()
		return ctx, cancel
	}
	w := p.watch(func() {
		if !p.up() {
			cancel()
		}
	})
	return ctx, func() {
		w.stop()
		cancel()
	}
}

// Suspect takes another process's word that the node is down. If the node doesn't answer a ping
// at once, this process agrees without waiting for its own timeout.
func (p *Peer) Suspect() {
	if p.up() {
		p.suspected.Store(true)
		p.ping()
	}
}

func (p *Peer) markDown() {
	p.downSince.CompareAndSwap(nil, new(time.Now()))
	p.ping()
}

// ping keeps one ping under way until the node answers. It doesn't wait.
func (p *Peer) ping() {
	if !p.pinging.CompareAndSwap(false, true) {
		return
	}
	go func() {
		started := time.Now()
		for wire.Ping(p.site.ctx, p.conn, grpc.WaitForReady(true)) != nil {
			if !monitor.Sleep(p.site.ctx, retryPause) {
				return
			}
		}
		p.took(time.Since(started))
		// In this order, a markDown in between either starts another ping or is undone.
		p.pinging.Store(false)
		p.suspected.Store(false)
		p.downSince.Store(nil)
	}()
}

// listen accounts for one tick in which some call has waited for the node.
func (p *Peer) listen() {
	p.silence += tick
	if received := p.bytesReceived(); received != p.received && received != 0 {
		p.received, p.silence = received, 0
	}
	if p.doubted += tick; p.silence == 0 || !p.suspected.Load() {
		p.doubted = 0
	}
	silence := p.silence - p.slack()
	if silence >= p.site.stretchSilence(silenceTimeout) || p.doubted > p.site.Stretch(suspectTimeout) {
		p.markDown()
	} else if silence >= p.site.stretchSilence(pingAfter) {
		p.ping()
	}
}

// slack counts a tick, and returns the further silence that a catalog node is allowed.
// They send no heartbeats, and a waiting crowd's pings alone would fill their cores.
// So the longer none has answered, the fewer pings they get.
func (p *Peer) slack() time.Duration {
	if p.role != pki.Catalog {
		return 0
	}
	waited := time.Duration(p.site.unanswered.Add(int64(tick)))
	return min(max(waited-catalogTimeout, 0)/2, maxSlack)
}

// alsoAwaited returns all catalog nodes once one is down and none has answered for a while. Any of them would do
// for a call to p, whose attempts grow longer, and may give the last node its turn only after a minute.
func (p *Peer) alsoAwaited() []*Peer {
	if p.role != pki.Catalog || time.Duration(p.site.unanswered.Load()) <= catalogTimeout {
		return nil
	}
	all := p.site.layout.Load().catalogs
	if !slices.ContainsFunc(all, func(p *Peer) bool { return !p.up() }) {
		return nil
	}
	return all
}

func (s *Site) stretchSilence(d time.Duration) time.Duration { return max(d, s.Stretch(d)/2) }

func (p *Peer) bytesReceived() uint64 {
	if count := p.counter.Load(); count != nil {
		return (*count)() + p.streams.received.Load()
	}
	return 0
}

// detector has the one timer of all calls under way. Its goroutine runs only while there are some.
type detector struct {
	mu      sync.Mutex
	watches map[*watch]struct{}
	running bool
}

// watch is a call that waits for a node.
type watch struct {
	peer   *Peer
	onTick func() // mustn't block; never called after stop
}

func (p *Peer) watch(onTick func()) *watch {
	w, d := &watch{p, onTick}, &p.site.detector
	d.mu.Lock()
	defer d.mu.Unlock()
	d.watches[w] = struct{}{}
	if !d.running {
		d.running = true
		go d.run()
	}
	return w
}

func (w *watch) stop() {
	d := &w.peer.site.detector
	d.mu.Lock()
	delete(d.watches, w)
	d.mu.Unlock()
	if w.peer.conn.GetState() == connectivity.TransientFailure {
		w.peer.markDown()
	}
}

func (d *detector) run() {
	listened := map[*Peer]bool{}
	listen := func(p *Peer) {
		if !listened[p] {
			listened[p] = true
			p.listen()
		}
	}
	for running := true; running; clear(listened) {
		time.Sleep(tick)
		d.mu.Lock()
		for w := range d.watches {
			listen(w.peer)
			for _, p := range w.peer.alsoAwaited() {
				listen(p)
			}
			w.onTick()
		}
		running = len(d.watches) > 0
		d.running = running
		d.mu.Unlock()
	}
}
