package link

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"farsnap/internal/base/monitor"
	"farsnap/internal/base/testenv"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
)

// idleLane counts itself while it is open.
type idleLane struct {
	pb.Link_CarryClient
	ctx  context.Context
	open *atomic.Int64
}

func (idleLane) Send(*pb.LinkReceipt) error { return nil }

func (l idleLane) RecvMsg(any) error {
	l.open.Add(1)
	defer l.open.Add(-1)
	<-l.ctx.Done()
	return l.ctx.Err()
}

func TestLanesOpenOnALinkThatIsTooSlowForAllAtOnce(t *testing.T) {
	testenv.Synctest(t, func(t *testing.T) {
		m := (&Client{lanes: 41}).newMachine("source")
		var handshakes, alone, lanes atomic.Int64
		// Each handshake needs the link for a second. Some that have it to themselves are lost too.
		open := func(ctx context.Context, _ ...grpc.CallOption) (pb.Link_CarryClient, error) {
			handshakes.Add(1)
			defer handshakes.Add(-1)
			if time.Sleep(time.Second); handshakes.Load() > 1 || alone.Add(1)%10 == 0 {
				monitor.Sleep(ctx, wire.ConnectTimeout)
				return nil, context.DeadlineExceeded
			}
			return idleLane{ctx: ctx, open: &lanes}, nil
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() {
			for monitor.Sleep(ctx, retryDelay) {
				calls, ctx := errgroup.WithContext(ctx)
				calls.Go(func() error { return m.openLanes(ctx, calls, open, 1) })
				_ = calls.Wait()
			}
		}()
		time.Sleep(3 * time.Minute)
		assert.EqualValues(t, 41, lanes.Load())
		assert.False(t, m.crowded.Load(), "the next session opens them all at once again")
		cancel()
		time.Sleep(time.Minute)
	})
}
