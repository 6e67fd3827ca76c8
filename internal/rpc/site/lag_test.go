package site

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/wire"
)

// crowded returns a site that has been read from once, and a function that reads again and says how long that took.
func crowded(t *testing.T, n *network) (*script, func() time.Duration) {
	s := &script{oneCopy: true}
	ids := s.start(n)
	read := func() time.Duration {
		s.mu.Lock()
		clear(s.asked)
		s.mu.Unlock()
		began := time.Now()
		_, err := s.site.Read(t.Context(), waitedAsk, ids, func(block.Frame) {})
		require.NoError(t, err)
		return time.Since(began)
	}
	read()
	return s, read
}

func delay(hosts []*host, lag time.Duration) {
	for _, h := range hosts {
		h.lag.Store(int64(lag))
	}
}

func TestAStarvedSiteIsAskedNothingTwice(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		s, read := crowded(t, n)
		for _, lag := range []time.Duration{time.Second, 2 * time.Second} {
			delay(s.hosts, time.Second)
			delay(s.hosts[:1], lag)
			read()
			assertAllOnce(t, s.askedSoFar())
			time.Sleep(5 * lag) // for the pings
		}

		delay(s.hosts, 0)
		time.Sleep(2 * time.Second)
		read()
		defer s.hosts[0].pause()()
		assert.Less(t, read(), 2*time.Second, "a store that dies afterwards is left as soon as ever")
	})
}

func TestOnlyALagThatIsWideAndLastsStretchesTimeouts(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func([]*host){
		"half of the stores are slow": func(hosts []*host) { delay(hosts[:2], time.Second) },
		"all were cut off": func(hosts []*host) {
			for _, h := range hosts {
				time.AfterFunc(8*time.Second, h.pause())
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network) {
				s, read := crowded(t, n)
				harm(s.hosts)
				read()
				for range 100 {
					require.Equal(t, time.Second, s.site.Stretch(time.Second))
					time.Sleep(tick)
				}
			})
		})
	}
}

func TestATimeoutStretchesWhileItRuns(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, _ *network) {
		began := time.Now()
		ctx, cancel := WithTimeout(t.Context(), time.Second, func(d time.Duration) time.Duration { return d + min(time.Since(began), 2500*time.Millisecond) })
		defer cancel()
		<-ctx.Done()
		assert.Equal(t, 3500*time.Millisecond, time.Since(began))
	})
}

func TestASlowHandshakeIsNotBegunAgain(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		s := &script{}
		s.start(n)
		time.AfterFunc(4*wire.ConnectTimeout, s.hosts[0].pause())
		require.NoError(t, s.site.PingStore(t.Context(), s.hosts[0].address))
		assert.EqualValues(t, 1, s.hosts[0].dials.Load())
	})
}

func TestBulkCallsShareAConnectionUntilTheyComeFast(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		p := n.connect("nobody").StorePeer("store")
		isShared := func() bool {
			conn, done := p.Bulk()
			done(1 << 20)
			return conn == p.conn
		}
		for range sharedBurst >> 20 {
			require.True(t, isShared())
		}
		assert.False(t, isShared())
		time.Sleep(time.Second)
		assert.True(t, isShared())
	})
}

func TestABusyCatalogNodeIsAskedLessAndLessAndStaysUp(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		servers, ask := pageSite(n, 0, false)
		servers[0].delay.Store(int64(time.Minute))
		_, took := ask(Affinity{})
		assert.Less(t, servers[0].calls.Load(), int64(8))
		assert.Less(t, servers[0].reads.Load(), int64(took/pb.Heartbeat)+20, "it sends little but its beats") // 10 to 13 more, as goroutines are scheduled
	})
}
