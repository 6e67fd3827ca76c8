package wire_test

import (
	"crypto/aes"
	"crypto/cipher"
	"io"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// BenchmarkHop reports the CPU of both ends for a GB, sent in calls of 1 MiB on four
// connections. The cipher and plain TCP together are the least that it could be.
func BenchmarkHop(b *testing.B) {
	const size, calls, connections = 1 << 20, 256, 4
	site, address, _ := serve(b)
	call := func(conn grpc.ClientConnInterface) func() {
		return func() { assert.NoError(b, read(b.Context(), conn, size, func([]byte) {})) }
	}
	for _, way := range []struct {
		name    string
		connect func() (call func())
	}{
		{"cipher", func() func() {
			key, _ := aes.NewCipher(noise[:16])
			gcm, _ := cipher.NewGCM(key)
			buffer := make([]byte, 0, 17<<10)
			return func() {
				for at := 0; at < size; at += 16 << 10 {
					_, _ = gcm.Open(buffer, noise[:12], gcm.Seal(buffer, noise[:12], noise[at:at+16<<10], nil), nil)
				}
			}
		}},
		{"TCP", func() func() {
			listener, err := wire.Listen("listen", "127.0.0.1:0")
			require.NoError(b, err)
			defer listener.Close()
			client, err := net.Dial("tcp", listener.Addr().String())
			require.NoError(b, err)
			b.Cleanup(func() { _ = client.Close() })
			server, err := listener.Accept()
			require.NoError(b, err)
			go func() {
				defer server.Close()
				for _, err := server.Read([]byte{0}); err == nil; _, err = server.Read([]byte{0}) {
					_, _ = server.Write(noise[:size])
				}
			}()
			buffer := make([]byte, size)
			return func() {
				_, _ = client.Write([]byte{0})
				_, err := io.ReadFull(client, buffer)
				assert.NoError(b, err)
			}
		}},
		{"gRPC", func() func() { return call(site.Dial(address, pki.Worker, pki.Store)) }},
		{"direct", func() func() { return call(site.Identity(pki.Worker).Direct(address, pki.Store)) }},
	} {
		b.Run(way.name, func(b *testing.B) {
			var callers [connections]func()
			for i := range callers {
				callers[i] = way.connect()
			}
			b.SetBytes(size * calls * connections)
			before := cpuTime(b)
			for b.Loop() {
				var all sync.WaitGroup
				for _, call := range callers {
					all.Go(func() {
						for range calls {
							call()
						}
					})
				}
				all.Wait()
			}
			b.ReportMetric((cpuTime(b)-before).Seconds()/float64(b.N*size*calls*connections)*1e9, "cpu-s/GB")
		})
	}
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
