package site

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"farsnap/internal/rpc/pki"
)

const (
	// laneCalls leaves room for pings and other calls, among the 4,096 that a server takes on a connection.
	laneCalls = 3072
	// laneIdleTime is how long a further connection stays open without a call.
	laneIdleTime = time.Minute
)

// lanes spreads the calls for blocks over connections to one store. A call for a cold block stays
// for as long as the link is down, and calls for hydrated ones must not queue behind those.
type lanes struct {
	mu  sync.Mutex
	all []*lane
}

type lane struct {
	conn  *grpc.ClientConn
	calls int
}

// takeLane returns the first connection that has room for a call, until give is called.
func (p *Peer) takeLane() (conn *grpc.ClientConn, give func()) {
	l := &p.lanes
	l.mu.Lock()
	defer l.mu.Unlock()
	at := slices.IndexFunc(l.all, func(l *lane) bool { return l.calls < laneCalls })
	if at < 0 {
		at, conn = len(l.all), p.conn
		if at > 0 {
			conn = p.dialLane()
		}
		l.all = append(l.all, &lane{conn: conn})
	}
	taken := l.all[at]
	taken.calls++
	return taken.conn, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		taken.calls--
	}
}

// dialLane counts no bytes: the failure detector listens to the first connection.
func (p *Peer) dialLane() *grpc.ClientConn {
	conn, err := p.site.id.Dial(p.address, pki.Store, grpc.WithIdleTimeout(laneIdleTime),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			conn, _, err := p.site.dial(ctx, p.address)
			return conn, err
		}))
	if err != nil {
		panic(err) // Dial fails only on its options, which are constants here.
	}
	context.AfterFunc(p.site.ctx, func() { _ = conn.Close() })
	return conn
}
