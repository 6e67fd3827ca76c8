package site

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// patience is how long a node may be silent before the next is asked. A busy
// node that is passed over costs only some repeated work.
const patience = 2 * time.Second

// On a crowded site, patience with a call for blocks grows up to maxPatience. It
// doubles for pardonFor each time that a suspect proves to have been alive. That ends
// once half of a few other stores answer a ping promptly and it doesn't, since there is
// then no crowd to blame.
const (
	maxPatience = 8 * patience
	pardonFor   = time.Minute
	jurors      = 4
	promptPing  = patience / 4
)

type pardon struct {
	patience time.Duration
	given    time.Time
}

// probeInterval is the wait between pings of a suspect node.
const probeInterval = 250 * time.Millisecond

type peerKey struct {
	address string
	role    pki.Role
}

// peer is the connection to one role of one node.
type peer struct {
	address string
	conn    *grpc.ClientConn
	socket  atomic.Pointer[net.TCPConn] // the latest under conn
	// suspect keeps calls away from the node until it answers a ping, so that a
	// dead node delays a process once and not on every call.
	suspect  atomic.Bool
	pardon   atomic.Pointer[pardon]
	reviewed atomic.Bool // its pardon is being, or has just been
	// wait is how long its replies with blocks have lately taken; zero if unknown.
	wait      atomic.Int64
	slowUntil atomic.Pointer[time.Time]
	reading   atomic.Int32 // calls for frames under way
}

func (p *peer) trusted() bool { return !p.suspect.Load() }
func (p *peer) sound() bool   { return p.trusted() && !p.slow() }

func (s *Site) peer(address string, role pki.Role) *peer {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := peerKey{address, role}
	p := s.peers[key]
	if p == nil {
		p = &peer{address: address}
		var err error
		if p.conn, err = s.id.Dial(address, role, grpc.WithContextDialer(p.dial)); err != nil {
			panic(err) // Dial fails only on its options, which are constants here.
		}
		s.peers[key] = p
	}
	return p
}

func (p *peer) dial(ctx context.Context, _ string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", p.address)
	if err == nil {
		p.socket.Store(conn.(*net.TCPConn))
	}
	return conn, err
}

// sentWithin reports whether any byte has come from the peer that lately. From a
// crowded store, one reply can take longer than any patience.
func (p *peer) sentWithin(d time.Duration) (sent bool) {
	socket := p.socket.Load()
	if socket == nil {
		return false
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			sent = err == nil && time.Duration(info.Last_data_recv)*time.Millisecond < d
		})
	}
	return sent
}

func (p *peer) patience() time.Duration {
	if pardon := p.pardon.Load(); pardon != nil && time.Since(pardon.given) < pardonFor {
		return pardon.patience
	}
	return patience
}

// review withdraws the pardon of a silent peer, unless the site is crowded now. It
// doesn't wait.
func (s *Site) review(p *peer) {
	if !p.reviewed.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer p.reviewed.Store(false)
		if s.aloneSilent(p) {
			p.pardon.Store(nil)
		}
		monitor.Sleep(s.ctx, promptPing)
	}()
}

func (s *Site) aloneSilent(p *peer) bool {
	others := slices.DeleteFunc(slices.Clone(s.layout.Load().stores), func(other *peer) bool { return other == p })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	others = others[:min(len(others), jurors)]
	ctx, cancel := context.WithTimeout(s.ctx, promptPing)
	defer cancel()
	var prompt atomic.Int64
	var pings sync.WaitGroup
	for _, other := range others {
		pings.Go(func() {
			if wire.Ping(ctx, other.conn) == nil {
				prompt.Add(1)
			}
		})
	}
	silent := wire.Ping(ctx, p.conn) != nil
	pings.Wait()
	return silent && prompt.Load() > 0 && 2*int(prompt.Load()) >= len(others)
}

func (s *Site) distrust(p *peer) {
	if !p.suspect.CompareAndSwap(false, true) {
		return
	}
	socket := p.socket.Load()
	go func() {
		defer p.suspect.Store(false)
		for s.ctx.Err() == nil && s.layout.Load().has(p) {
			monitor.Sleep(s.ctx, probeInterval)
			ctx, cancel := context.WithTimeout(s.ctx, maxPatience) // A ping queues like the rest.
			err := wire.Ping(ctx, p.conn)
			cancel()
			if err == nil {
				// One that needed a new connection was gone, not slow.
				if p.socket.Load() == socket {
					p.pardon.Store(&pardon{min(2*p.patience(), maxPatience), time.Now()})
				}
				return
			}
		}
	}()
}
