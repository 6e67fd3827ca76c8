package link

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"farsnap/internal/model/block"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/rpc/wire/wiretest"
	"farsnap/internal/source/driver"
	sourcelink "farsnap/internal/source/link"
)

// lossySource passes calls on to a real source, but drops some requests.
type lossySource struct {
	pb.UnimplementedLinkServer
	behind                    pb.LinkClient
	drop, requests, questions atomic.Int64
}

func relay[In, Out any](near grpc.BidiStreamingServer[In, Out], open func(context.Context, ...grpc.CallOption) (grpc.BidiStreamingClient[In, Out], error), edit func(*In)) error {
	far, err := open(near.Context())
	if err != nil {
		return err
	}
	go func() {
		for in, err := near.Recv(); err == nil; in, err = near.Recv() {
			edit(in)
			_ = far.Send(in)
		}
	}()
	for {
		out, err := far.Recv()
		if err != nil {
			return err
		}
		_ = near.Send(out)
	}
}

func (s *lossySource) Carry(stream pb.Link_CarryServer) error {
	return relay(stream, s.behind.Carry, func(*pb.LinkReceipt) {})
}

func (s *lossySource) Ask(stream pb.Link_AskServer) error {
	return relay(stream, s.behind.Ask, func(batch *pb.LinkAsks) {
		s.questions.Add(int64(min(len(batch.Overdue), 1)))
		for _, ask := range batch.Asks {
			s.requests.Add(int64(len(ask.Tickets)))
		}
		if len(batch.Asks) > 0 && s.drop.Add(-1) >= 0 {
			batch.Asks = nil
		}
	})
}

// dialLossy returns a client of a source that reads so many bytes a second, and has no files.
func dialLossy(t *testing.T, readRate int64) (*Client, *lossySource) {
	site := wiretest.NewSite(t)
	server := site.Identity(pki.Source).NewServer()
	sourcelink.NewServer(func(context.Context, tree.Stub) (driver.Reader, error) { return nil, driver.ErrGone }, 0, readRate).Register(server)
	address, _ := site.Serve(server)
	conn, err := site.Identity(pki.Store).Dial(address, pki.Source)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })

	source, front := &lossySource{behind: pb.NewLinkClient(conn)}, site.Identity(pki.Source).NewServer()
	front.Register(&pb.Link_ServiceDesc, source, wire.Access{"Ask": {pki.Store}, "Carry": {pki.Store}})
	address, _ = site.Serve(front)
	c, err := Dial(site.Identity(pki.Store), address, "", 64)
	require.NoError(t, err)
	t.Cleanup(func() { _ = c.Close() })
	return c, source
}

func fetchOne(c *Client, answers *atomic.Int64) {
	c.Fetch(block.ID{Stub: tree.Stub{Size: block.Size}}, pb.Class_CLASS_WAITED, "job", func(block.Frame, error) { answers.Add(1) })
}

// roundsUntil runs the client's rounds without their pauses.
func roundsUntil(t *testing.T, c *Client, done func() bool) {
	require.Eventually(t, func() bool { _ = c.machines[0].findOverdue(); return done() }, time.Minute, time.Millisecond)
}

func TestARequestThatTheSourceDropsIsMadeAgain(t *testing.T) {
	c, source := dialLossy(t, 0)
	source.drop.Store(2)
	var answers atomic.Int64
	fetchOne(c, &answers)
	roundsUntil(t, c, func() bool { return answers.Load() == 1 })
	assert.GreaterOrEqual(t, source.requests.Load(), int64(3))
}

func TestARequestThatWaitsItsTurnIsNotMadeAgain(t *testing.T) {
	c, source := dialLossy(t, 1)
	var answers atomic.Int64
	for range 20 {
		fetchOne(c, &answers)
	}
	require.Eventually(t, func() bool { return answers.Load() > 0 }, time.Minute, time.Millisecond) // That spends the rate.
	roundsUntil(t, c, func() bool { return source.questions.Load() > 10 })
	assert.EqualValues(t, 20, source.requests.Load())
	assert.Less(t, answers.Load(), int64(20))
}

func TestASessionEndsIfTheSourceAnswersNoQuestion(t *testing.T) {
	c := (&Client{}).newMachine("")
	c.asked[1] = &Fetch{gap: firstGap}
	for range firstGap + deafRounds - 1 {
		require.NoError(t, c.findOverdue())
		c.nextBatch()
	}
	assert.ErrorIs(t, c.findOverdue(), errDeaf)
}
