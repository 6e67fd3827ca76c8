package site

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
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
	beat      atomic.Pointer[pb.HeartBeat]  // the latest, while it is listened to
	listening atomic.Bool
	needed    atomic.Bool // a call has waited for it since its last beat

	lag     lag
	latency average      // of its replies that didn't wait for the link
	reading atomic.Int32 // calls for frames under way

	relayFailed atomic.Pointer[time.Time] // when it last failed to pass pages on

	lanes   lanes
	streams streams
	credits credits

	// These belong to the detector's goroutine.
	received uint64
	silence  time.Duration
}

// StorePeer returns the store at an address.
func (s *Site) StorePeer(address string) *Peer { return s.peer(address, pki.Store) }

func (s *Site) peer(address string, role pki.Role) *Peer {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := peerKey{address, role}
	p := s.peers[key]
	if p == nil {
		p = &Peer{site: s, address: address, role: role, credits: credits{accounts: map[debtor]*account{}}}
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

func (p *Peer) bytesReceived() uint64 {
	if count := p.counter.Load(); count != nil {
		return (*count)() + p.streams.received.Load()
	}
	return 0
}
