package site

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/model/block"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/rpc/wire/wiretest"
)

func eventually(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, 10*time.Millisecond)
}

func TestEarlierPausesDoNotLengthenTheTimeout(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		s := &script{cold: true}
		ids := s.start(n)
		p := s.site.layout.Load().stores[0]
		for range 4 {
			resume, ticks := s.hosts[0].pause(), 0
			w := p.watch(func() {
				if p.up() {
					ticks++
				}
			})
			_, err := s.site.Read(t.Context(), waitedAsk, ids, func(block.Frame) {})
			require.NoError(t, err)
			eventually(t, func() bool { return !p.up() })
			w.stop()
			assert.LessOrEqual(t, time.Duration(ticks)*tick, silenceTimeout+tick)
			resume()
			eventually(t, p.up)
		}
	})
}

func TestAStandInIsToldThatTheOwnerWasPassedOver(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		s, began := &script{dies: true, cold: true}, time.Now()
		s.read(n, waitedAsk)
		assert.LessOrEqual(t, time.Since(began), silenceTimeout+tick)
		s.mu.Lock()
		defer s.mu.Unlock()
		assert.Positive(t, s.passed)
		assert.Equal(t, s.strays, s.passed)
	})
}

// With the calls given up, a site that is always this slow would never answer.
func TestCallsOutliveAWrongVerdict(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		s := &script{oneCopy: true}
		ids := s.start(n)
		stores := s.site.layout.Load().stores
		for _, p := range stores {
			require.NoError(t, wire.Ping(t.Context(), p.conn))
		}
		var resumes []func()
		for _, h := range s.hosts {
			resumes = append(resumes, h.pause())
		}
		var reader sync.WaitGroup
		reader.Go(func() {
			_, err := s.site.Read(t.Context(), waitedAsk, ids, func(block.Frame) {})
			assert.NoError(t, err)
		})
		for _, p := range stores {
			eventually(t, func() bool { return !p.up() })
		}
		for _, p := range stores {
			assert.Positive(t, p.reading.Load())
		}
		for _, resume := range resumes {
			resume()
		}
		reader.Wait()
	})
}

// The other tests have no sockets.
func TestTheKernelCountsBytesBeforeTheyAreRead(t *testing.T) {
	t.Parallel()
	listener, err := wire.Listen("listen", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	near, received, err := DialTCP(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	defer near.Close()
	far, err := listener.Accept()
	require.NoError(t, err)
	defer far.Close()
	before := received()
	_, err = far.Write(make([]byte, 100))
	require.NoError(t, err)
	eventually(t, func() bool { return received() == before+100 })
}

func TestANodeIsDownFromItsEndUntilItsRestart(t *testing.T) {
	t.Parallel()
	ca := wiretest.NewSite(t)
	id := ca.Identity(pki.Catalog)
	address, stop := ca.Serve(id.NewServer())
	s, err := Connect(ca.Identity(pki.Worker), []string{address})
	require.NoError(t, err)
	defer s.Close()
	p := s.peer(address, pki.Catalog)
	stop()
	ctx, done := p.WhileUp(t.Context())
	defer done()
	<-ctx.Done()
	assert.True(t, p.DownFor(0))

	listener, err := wire.Listen("listen", address)
	require.NoError(t, err)
	go func() { _ = id.NewServer().Serve(t.Context(), listener) }()
	eventually(t, p.up)
}

type emptyPins struct{ pb.UnimplementedControlServer }

func (emptyPins) Pins(context.Context, *pb.PinsRequest) (*pb.PinsReply, error) {
	return &pb.PinsReply{}, nil
}

func TestAPausedCatalogNodeIsAskedLast(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T, n *network) {
		server := n.ca.Identity(pki.Catalog).NewServer()
		server.Register(&pb.Control_ServiceDesc, emptyPins{}, wire.Access{"Pins": {pki.Worker}})
		sound, paused := n.serve(server).address, n.serve(n.ca.Identity(pki.Catalog).NewServer())
		paused.pause()
		s := n.connect(paused.address, sound)
		eventually(t, func() bool {
			assert.NoError(t, s.invoke(t.Context(), 0, pb.Control_Pins_FullMethodName, &pb.Empty{}, &pb.PinsReply{}, nil))
			return s.layout.Load().preferred(0, "")[0].address == sound
		})
	})
}

// frozenCatalogs returns a site whose three catalog nodes have answered with that lag, and are now paused.
func frozenCatalogs(t *testing.T, n *network, lag time.Duration) (s *Site, resumes []func()) {
	var addresses []string
	for range 3 {
		server := n.ca.Identity(pki.Catalog).NewServer()
		server.Register(&pb.Control_ServiceDesc, emptyPins{}, wire.Access{"Pins": {pki.Worker}})
		addresses = append(addresses, n.serve(server).address)
	}
	s = n.connect(addresses...)
	for i, p := range s.layout.Load().catalogs {
		require.NoError(t, wire.Ping(t.Context(), p.conn))
		n.hosts[i].lag.Store(int64(lag))
		p.probe(lag)
	}
	for _, h := range n.hosts {
		resumes = append(resumes, h.pause())
	}
	return s, resumes
}

func TestOneCallFindsAllCatalogNodesSilent(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{0, 700 * time.Millisecond, 1100 * time.Millisecond} {
		simulate(t, func(t *testing.T, n *network) {
			s, _ := frozenCatalogs(t, n, lag)
			go func() { _, _ = s.Control().Pins(t.Context(), &pb.PinsRequest{}) }()
			began := time.Now()
			for up := true; up; up, _ = s.Answering() {
				time.Sleep(tick)
			}
			assert.Less(t, time.Since(began), 25*time.Second, "with a lag of %v", lag)
		})
	}
}

func TestACallLeavesASilentCatalogNodeOnceOthersAreBack(t *testing.T) {
	t.Parallel()
	for outage := 10 * time.Second; outage < 3*time.Minute; outage += 20 * time.Second {
		simulate(t, func(t *testing.T, n *network) {
			s, resumes := frozenCatalogs(t, n, 0)
			time.AfterFunc(outage, resumes[2])
			began := time.Now()
			require.NoError(t, s.invoke(t.Context(), 0, pb.Control_Pins_FullMethodName, &pb.Empty{}, &pb.PinsReply{}, nil))
			assert.Less(t, time.Since(began)-outage, lagMemory+maxSlack, "after an outage of %v", outage)
		})
	}
}
