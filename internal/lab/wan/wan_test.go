package wan

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func serve(t testing.TB, handle func(net.Conn)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() { defer conn.Close(); handle(conn) }()
		}
	}()
	return listener.Addr().String()
}

func echo(conn net.Conn) { _, _ = io.Copy(conn, struct{ io.Reader }{conn}) }

func zeros(n int) func(net.Conn) {
	return func(conn net.Conn) {
		chunk := make([]byte, 1<<20)
		for range n / len(chunk) {
			if _, err := conn.Write(chunk); err != nil {
				return
			}
		}
	}
}

func start(t testing.TB, options Options, handle func(net.Conn)) *Link {
	l, err := Listen("127.0.0.1:0", serve(t, handle), options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = l.Close() })
	return l
}

func dial(t testing.TB, address string) *net.TCPConn {
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(30*time.Second)))
	return conn.(*net.TCPConn)
}

func ping(t testing.TB, conn net.Conn) time.Duration {
	began := time.Now()
	_, err := conn.Write([]byte{1})
	require.NoError(t, err)
	_, err = conn.Read([]byte{0})
	require.NoError(t, err)
	return time.Since(began)
}

// download reads each address to its end at once, and returns how long that took.
func download(t testing.TB, addresses ...string) time.Duration {
	began := time.Now()
	var all sync.WaitGroup
	for _, address := range addresses {
		conn := dial(t, address)
		all.Go(func() {
			_, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{conn}, make([]byte, 256<<10))
			assert.NoError(t, err)
		})
	}
	all.Wait()
	return time.Since(began)
}

func TestBytesArriveWholeAndCountedThroughCuts(t *testing.T) {
	l := start(t, Options{RTT: 4 * time.Millisecond, Rate: 100 << 20}, echo)
	sent := make([]byte, 20<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	conn := dial(t, l.Addr())
	var all sync.WaitGroup
	all.Go(func() {
		for part := range slices.Chunk(sent, 1<<20+1) {
			_, err := conn.Write(part)
			assert.NoError(t, err)
			l.Cut()
			time.Sleep(3 * time.Millisecond)
			l.Heal()
			time.Sleep(5 * time.Millisecond)
		}
		assert.NoError(t, conn.CloseWrite())
	})
	got, err := io.ReadAll(conn)
	all.Wait()
	require.NoError(t, err)
	assert.True(t, bytes.Equal(sent, got))
	assert.Equal(t, Stats{BytesToDestination: 20 << 20, BytesToSource: 20 << 20}, l.Stats())
}

func TestACutPassesNothingAndResetsNothing(t *testing.T) {
	l := start(t, Options{RTT: 2 * time.Millisecond}, func(conn net.Conn) { _, _ = io.CopyN(conn, conn, 2) })
	old := dial(t, l.Addr())
	ping(t, old)
	l.Cut()
	conns := []net.Conn{old, dial(t, l.Addr())}
	for _, conn := range conns {
		_, err := conn.Write([]byte{7})
		require.NoError(t, err)
		require.NoError(t, conn.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
		_, err = conn.Read([]byte{0})
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	}
	assert.Equal(t, Stats{BytesToDestination: 1, BytesToSource: 1, Cut: true}, l.Stats())
	l.Heal()
	for _, conn := range conns {
		require.NoError(t, conn.SetReadDeadline(time.Now().Add(30*time.Second)))
		got := []byte{0}
		_, err := conn.Read(got)
		require.NoError(t, err)
		assert.Equal(t, []byte{7}, got)
	}
}

// A slow machine can only add to these times.
func TestNothingBeatsTheLink(t *testing.T) {
	const rtt = 40 * time.Millisecond
	t.Run("delay and handshake", func(t *testing.T) {
		l, began := start(t, Options{RTT: rtt}, echo), time.Now()
		conn := dial(t, l.Addr())
		ping(t, conn)
		assert.GreaterOrEqual(t, time.Since(began), 2*rtt)
		assert.GreaterOrEqual(t, ping(t, conn), rtt)
	})
	t.Run("window", func(t *testing.T) {
		l := start(t, Options{RTT: rtt}, zeros(10*windowSize))
		assert.GreaterOrEqual(t, download(t, l.Addr()), 11*rtt)
	})
	t.Run("one rate for all routes", func(t *testing.T) {
		l := start(t, Options{Rate: 20 << 20}, zeros(2<<20))
		other, err := l.Route("127.0.0.1:0", serve(t, zeros(6<<20)))
		require.NoError(t, err)
		assert.GreaterOrEqual(t, download(t, l.Addr(), l.Addr(), other), time.Second/2)
		assert.EqualValues(t, 10<<20, l.Stats().BytesToDestination)
	})
}

func TestAClosedEndIsFeltAtTheOther(t *testing.T) {
	ended := make(chan struct{})
	l := start(t, Options{RTT: 2 * time.Millisecond}, func(conn net.Conn) { zeros(1 << 50)(conn); close(ended) })
	conn := dial(t, l.Addr())
	_, err := conn.Read([]byte{0})
	require.NoError(t, err)
	require.NoError(t, conn.Close())
	<-ended
}

func BenchmarkRoundTrip(b *testing.B) {
	conn := dial(b, start(b, Options{RTT: 60 * time.Millisecond, Rate: 1.25e9}, echo).Addr())
	ping(b, conn)
	for b.Loop() {
		ping(b, conn)
	}
}

// BenchmarkRate's CPU includes both ends.
func BenchmarkRate(b *testing.B) {
	const connections, each = 40, 200 << 20
	l := start(b, Options{RTT: 60 * time.Millisecond, Rate: 1.25e9}, zeros(each))
	cpu := func() float64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
	}
	for b.Loop() {
		before := cpu()
		took := download(b, slices.Repeat([]string{l.Addr()}, connections)...).Seconds()
		b.ReportMetric(connections*each*8/took/1e9, "Gb/s")
		b.ReportMetric((cpu()-before)/took, "cores")
	}
}
