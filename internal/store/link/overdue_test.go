package link

import (
	"context"
	"errors"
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
	swallows                  atomic.Bool // all replies
}

func relay[In, Out any](near grpc.BidiStreamingServer[In, Out], open func(context.Context, ...grpc.CallOption) (grpc.BidiStreamingClient[In, Out], error), edit func(*In), passes func() bool) error {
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
		if passes() {
			_ = near.Send(out)
		}
	}
}

func (s *lossySource) Carry(stream pb.Link_CarryServer) error {
	return relay(stream, s.behind.Carry, func(*pb.LinkReceipt) {}, func() bool { return !s.swallows.Load() })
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
	}, func() bool { return true })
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
	for range firstGap + hungRounds - 1 {
		require.NoError(t, c.findOverdue())
		c.nextBatch()
	}
	assert.ErrorIs(t, c.findOverdue(), errDeaf)
}

func TestASessionEndsIfItsRequestsDoNotGoOut(t *testing.T) {
	c := &Client{quota: 1}
	m := c.newMachine("")
	c.machines = []*machine{m}
	f := c.Fetch(block.ID{}, pb.Class_CLASS_WAITED, "job", nil)
	for range hungRounds - 1 {
		require.NoError(t, m.findOverdue())
		require.NoError(t, c.Hang())
	}
	assert.ErrorIs(t, m.findOverdue(), errMute)
	assert.ErrorIs(t, c.Hang(), errMute)
	f.Cancel()
	assert.NoError(t, c.Hang())
}

func TestASessionEndsOnlyIfTheSourceWaitsForItAndNothingComes(t *testing.T) {
	for name, test := range map[string]struct {
		held, flowing bool
		want          error
	}{
		"its turn hasn't come": {},
		"the link is slow":     {held: true, flowing: true},
		"it has hung":          {held: true, want: errHeld},
	} {
		m := (&Client{}).newMachine("")
		m.asked[1] = &Fetch{gap: firstGap}
		var err error
		for round := 0; err == nil && round < 10*hungRounds; round++ {
			if test.flowing && round%(hungRounds-1) == 0 {
				m.batches.Add(1)
			}
			if err = m.findOverdue(); m.nextBatch() != nil {
				m.repeat(&pb.LinkStalls{Held: test.held})
			}
		}
		assert.Equal(t, test.want, err, name)
	}
}

func TestAStoreLearnsThatItsLanesCarryNothing(t *testing.T) {
	c, source := dialLossy(t, 0)
	source.swallows.Store(true)
	var answers atomic.Int64
	fetchOne(c, &answers)
	roundsUntil(t, c, func() bool { return errors.Is(c.Hang(), errHeld) })
	assert.Zero(t, answers.Load())
}
