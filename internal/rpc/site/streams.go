package site

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

const (
	// sharedRate is how many bytes a second of streams a store sends over its one HTTP/2 connection.
	// Only what is beyond that is worth connections of its own. So those are bounded by the
	// machines' bandwidth, and don't grow as workers times stores.
	sharedRate  = 8 << 20
	sharedBurst = 16 << 20
	// maxDirect bounds the direct calls to one store. A stream has several under way.
	maxDirect = 32
	// Bulk takes one only below maxBulk. A whole crowd calls it at once, and each connection costs the store a handshake.
	maxBulk = 8
)

// streams moves the calls of fast streams and fills to direct connections, which cost both ends less CPU.
type streams struct {
	direct   *wire.Direct
	shared   *rate.Limiter
	calls    atomic.Int32
	received atomic.Uint64 // by those calls, for the failure detector
}

func (s *streams) init(site *Site, address string, role pki.Role) {
	s.direct, s.shared = site.id.DirectUntil(site.ctx, address, role), rate.NewLimiter(sharedRate, sharedBurst)
}

// take reports whether a read of those blocks should be a direct call. If so, give must follow it.
// A part counts as its block, since what a call costs beside its bytes is what matters there.
func (s *streams) take(ask Ask, ids []block.ID) bool {
	prefetch := ask.Class == pb.Class_CLASS_AHEAD || ask.Class == pb.Class_CLASS_LOOK_AHEAD
	if !prefetch && ask.Part.Length == 0 {
		return false
	}
	bytes := 0
	for _, id := range ids {
		bytes += id.Len()
	}
	if !s.outgrow(bytes) {
		return false
	}
	if s.calls.Add(1) > maxDirect {
		s.give()
		return false
	}
	return true
}

func (s *streams) outgrow(bytes int) bool { return !s.shared.AllowN(time.Now(), bytes) }

// Outgrows reports whether so many more bytes are beyond what the shared connection should carry. If not, it counts them.
func (p *Peer) Outgrows(bytes int) bool { return p.streams.outgrow(bytes) }

func (s *streams) give() { s.calls.Add(-1) }

// Bulk returns the connection for a call that brings many bytes, of which the caller can't tell how many. It
// is the shared one until such calls have come fast. done must follow, with the bytes that came.
func (p *Peer) Bulk() (_ grpc.ClientConnInterface, done func(bytes int)) {
	p.site.repeats.earn()
	s := &p.streams
	if s.shared.Tokens() <= 0 {
		if s.calls.Add(1) <= maxBulk {
			return s.direct, func(int) { s.give() }
		}
		s.give()
	}
	lane, give := p.takeLane()
	return lane, func(bytes int) {
		if give(); s.shared.Tokens() > -sharedBurst {
			s.shared.ReserveN(time.Now(), bytes)
		}
	}
}
