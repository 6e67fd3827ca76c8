package site

import (
	"context"
	"io"
	"net"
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

// gate holds back what a server sends while it is locked, as if its process were paused.
type gate struct{ sync.RWMutex }

type gatedWriter struct {
	io.Writer
	gate *gate
}

func (w gatedWriter) Write(p []byte) (int, error) {
	w.gate.RLock()
	defer w.gate.RUnlock()
	return w.Writer.Write(p)
}

// before returns an address that leads to a server's through the gate.
func (g *gate) before(t *testing.T, server string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", server); err == nil {
				go func() { _, _ = io.Copy(far, near); _ = far.Close() }()
				go func() { _, _ = io.Copy(gatedWriter{near, g}, far); _ = near.Close() }()
			}
		}
	}()
	return listener.Addr().String()
}

// gateStores puts so many of the script's stores behind a gate.
func (s *script) gateStores(t *testing.T, n int) *gate {
	g, members := &gate{}, s.site.Latest()
	for _, m := range members.Stores[:n] {
		m.Address = g.before(t, m.Address)
	}
	s.site.layout.Store(s.site.arrange(members))
	return g
}

func eventually(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, 10*time.Millisecond)
}

func TestEarlierPausesDoNotLengthenTheTimeout(t *testing.T) {
	t.Parallel()
	s := &script{cold: true}
	ids := s.start(t)
	g, p := s.gateStores(t, 1), s.site.layout.Load().stores[0]
	for range 4 {
		g.Lock()
		ticks := 0 // They don't stretch on a busy machine, as seconds would.
		w := p.watch(func() {
			if p.up() {
				ticks++
			}
		})
		_, err := s.site.Read(t.Context(), Ask{}, ids, func(block.Frame) {})
		require.NoError(t, err)
		eventually(t, func() bool { return !p.up() })
		w.stop()
		assert.LessOrEqual(t, time.Duration(ticks)*tick, silenceTimeout+tick)
		g.Unlock()
		eventually(t, p.up)
	}
}

// With the calls given up, a site that is always this slow would never answer.
func TestCallsOutliveAWrongVerdict(t *testing.T) {
	t.Parallel()
	s := &script{oneCopy: true}
	ids := s.start(t)
	g, stores := s.gateStores(t, 4), s.site.layout.Load().stores
	for _, p := range stores {
		require.NoError(t, wire.Ping(t.Context(), p.conn))
	}
	g.Lock()
	var reader sync.WaitGroup
	reader.Go(func() {
		_, err := s.site.Read(t.Context(), Ask{}, ids, func(block.Frame) {})
		assert.NoError(t, err)
	})
	for _, p := range stores {
		eventually(t, func() bool { return !p.up() })
	}
	for _, p := range stores {
		assert.Positive(t, p.reading.Load())
	}
	g.Unlock()
	reader.Wait()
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

func (emptyPins) Pins(context.Context, *pb.Empty) (*pb.PinsReply, error) { return &pb.PinsReply{}, nil }

func TestAPausedCatalogNodeIsAskedLast(t *testing.T) {
	t.Parallel()
	ca := wiretest.NewSite(t)
	server := ca.Identity(pki.Catalog).NewServer()
	server.Register(&pb.Control_ServiceDesc, emptyPins{}, wire.Access{"Pins": {pki.Worker}})
	sound, _ := ca.Serve(server)
	var g gate
	g.Lock()
	defer g.Unlock()
	s, err := Connect(ca.Identity(pki.Worker), []string{g.before(t, sound), sound})
	require.NoError(t, err)
	defer s.Close()
	eventually(t, func() bool {
		assert.NoError(t, s.invoke(t.Context(), 0, pb.Control_Pins_FullMethodName, &pb.Empty{}, &pb.PinsReply{}, nil))
		return s.layout.Load().preferred(0, "")[0].address == sound
	})
}
