package wire_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/rpc/wire/wiretest"
)

var noise = func() []byte {
	b := make([]byte, wire.MaxMessageSize+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

// store answers Read with as many bytes of noise as the job's name says, and
// Evict with what it was sent.
type store struct{ pb.UnimplementedStoreServer }

func (store) Read(request *pb.BlockRequest, stream pb.Store_ReadServer) error {
	size, _ := strconv.Atoi(request.Job)
	return stream.SendMsg(wire.Gathered{Message: &pb.BlockReply{}, Field: 1, Pieces: mem.BufferSlice{mem.SliceBuffer(noise[:size])}})
}

func (store) Evict(_ context.Context, request *pb.BlockRequest) (*pb.BlockReply, error) {
	return &pb.BlockReply{Frames: request.Ids}, nil
}

func serve(t testing.TB) (site *wiretest.Site, address string, stop func()) {
	site = wiretest.NewSite(t)
	server := site.Identity(pki.Store).NewServer()
	server.Register(&pb.Store_ServiceDesc, store{}, wire.Access{"Read": {pki.Worker}, "Evict": {pki.Worker}})
	address, stop = site.Serve(server)
	return site, address, stop
}

func read(ctx context.Context, conn grpc.ClientConnInterface, size int, use func([]byte)) error {
	stream, err := pb.NewStoreClient(conn).Read(ctx, &pb.BlockRequest{Job: strconv.Itoa(size)})
	reply := wire.Lent{Message: &pb.BlockReply{}, Field: 1}
	defer reply.Release()
	for err == nil {
		if err = stream.RecvMsg(&reply); err == nil {
			use(reply.Bytes)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// bothWays runs a test over HTTP/2 and over direct connections.
func bothWays(t *testing.T, test func(*testing.T, grpc.ClientConnInterface)) {
	site, address, _ := serve(t)
	t.Run("gRPC", func(t *testing.T) { test(t, site.Dial(address, pki.Worker, pki.Store)) })
	t.Run("direct", func(t *testing.T) { test(t, site.Identity(pki.Worker).Direct(address, pki.Store)) })
}

func TestMessagesOfEverySizeCrossIntact(t *testing.T) { bothWays(t, testEverySize) }

func testEverySize(t *testing.T, conn grpc.ClientConnInterface) {
	var all sync.WaitGroup
	for range 8 {
		all.Go(func() {
			for range 50 {
				sent := noise[rand.IntN(1000):][:rand.IntN(1<<rand.IntN(23))]
				reply, err := pb.NewStoreClient(conn).Evict(t.Context(), &pb.BlockRequest{Ids: sent})
				assert.NoError(t, err)
				assert.True(t, bytes.Equal(sent, reply.GetFrames()))
				same := false
				assert.NoError(t, read(t.Context(), conn, len(sent), func(got []byte) { same = bytes.Equal(noise[:len(sent)], got) }))
				assert.True(t, same)
			}
		})
	}
	all.Wait()
}

func TestOnlyTheRightCertificatesGetAnything(t *testing.T) {
	site, address, _ := serve(t)
	with := func(creds credentials.TransportCredentials) *grpc.ClientConn {
		conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(creds), grpc.WithNoProxy())
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	// presenting trusts the server, and shows it that certificate whatever it asks for.
	presenting := func(cert *tls.Certificate) *grpc.ClientConn {
		config := site.Identity(pki.Worker).ClientTLS(pki.Store)
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return cert, nil }
		return with(credentials.NewTLS(config))
	}
	certificate := func(site *wiretest.Site) *tls.Certificate {
		files := site.Files("worker", pki.Worker)
		pair, err := tls.LoadX509KeyPair(files.Cert, files.Key)
		require.NoError(t, err)
		return &pair
	}
	other := wiretest.NewSite(t)
	for name, c := range map[string]struct {
		conn grpc.ClientConnInterface
		want codes.Code
	}{
		"a worker":                   {presenting(certificate(site)), codes.OK},
		"no TLS":                     {with(insecure.NewCredentials()), codes.Unavailable},
		"no certificate":             {presenting(&tls.Certificate{}), codes.Unavailable},
		"another CA's client":        {presenting(certificate(other)), codes.Unavailable},
		"another CA's server":        {other.Dial(address, pki.Worker, pki.Store), codes.Unavailable},
		"a client of the wrong role": {site.Dial(address, pki.Catalog, pki.Store), codes.PermissionDenied},
		"a server of the wrong role": {site.Dial(address, pki.Worker, pki.Source), codes.Unavailable},

		"direct: a worker":                   {site.Identity(pki.Worker).Direct(address, pki.Store), codes.OK},
		"direct: another CA":                 {other.Identity(pki.Worker).Direct(address, pki.Store), codes.Unavailable},
		"direct: a client of the wrong role": {site.Identity(pki.Catalog).Direct(address, pki.Store), codes.PermissionDenied},
		"direct: a server of the wrong role": {site.Identity(pki.Worker).Direct(address, pki.Source), codes.Unavailable},
	} {
		stream, err := pb.NewStoreClient(c.conn).Read(t.Context(), &pb.BlockRequest{Job: "1"})
		if err == nil {
			_, err = stream.Recv()
		}
		assert.Equal(t, c.want, status.Code(err), name)
		_, err = pb.NewStoreClient(c.conn).Evict(t.Context(), &pb.BlockRequest{})
		assert.Equal(t, c.want, status.Code(err), name)
	}
}

func TestOversizedMessagesAreRefusedEitherWay(t *testing.T) { bothWays(t, testOversized) }

func testOversized(t *testing.T, conn grpc.ClientConnInterface) {
	_, err := pb.NewStoreClient(conn).Evict(t.Context(), &pb.BlockRequest{Ids: noise})
	assert.Equal(t, codes.ResourceExhausted, status.Code(err))
	assert.Equal(t, codes.ResourceExhausted, status.Code(read(t.Context(), conn, len(noise), nil)))
	assert.NoError(t, read(t.Context(), conn, 1, func([]byte) {}))
}

func TestUnknownAndUnlistedMethodsAreExplained(t *testing.T) { bothWays(t, testUnknownMethods) }

func testUnknownMethods(t *testing.T, conn grpc.ClientConnInterface) {
	for _, method := range []string{"/farsnap.v1.Store/Evict", pb.Store_Hydrate_FullMethodName} {
		err := conn.Invoke(t.Context(), method, &pb.BlockRequest{}, &pb.BlockReply{})
		assert.Equal(t, codes.Unimplemented, status.Code(err))
		assert.ErrorContains(t, err, "speaks protocol "+pb.Protocol)
	}
}

func TestACallerOfAnotherProtocolIsAProblem(t *testing.T) {
	site := wiretest.NewSite(t)
	id := site.Identity(pki.Store)
	listener, err := wire.Listen("listen", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = id.NewServer().Serve(t.Context(), listener) }()
	conn := site.Dial(listener.Addr().String(), pki.Worker, pki.Store)

	require.Error(t, conn.Invoke(t.Context(), "/farsnap."+pb.Protocol+".Store/Newer", &pb.Empty{}, &pb.Empty{}))
	require.Empty(t, id.Problems())
	err = conn.Invoke(t.Context(), "/farsnap.v1.Store/Read", &pb.Empty{}, &pb.Empty{})
	require.True(t, wire.OtherRelease(err.Error()))
	require.Len(t, id.Problems(), 1)
	require.Contains(t, id.Problems()[0].What, "at 127.0.0.1 speaks protocol v1")
}

func TestNobodyMaySpeakTheEarlierProtocol(t *testing.T) {
	site := wiretest.NewSite(t)
	id := site.Identity(pki.Store)
	server := id.NewServer()
	server.Register(&pb.Marks_ServiceDesc, marks{}, wire.Access{"State": {pki.Worker, pki.Catalog}, "Mark": {pki.Catalog}})
	address, _ := site.Serve(server)
	for _, conn := range []grpc.ClientConnInterface{
		site.Dial(address, pki.Worker, pki.Store), site.Identity(pki.Worker).Direct(address, pki.Store), site.Dial(address, pki.Catalog, pki.Store),
	} {
		require.NoError(t, conn.Invoke(t.Context(), pb.Marks_State_FullMethodName, &pb.Empty{}, &pb.MarkState{}))
		require.Equal(t, codes.Unimplemented, status.Code(conn.Invoke(t.Context(), "/farsnap.v3.Marks/State", &pb.Empty{}, &pb.MarkState{})))
	}
	require.Contains(t, id.Problems()[0].What, "speaks protocol v3")
}

type marks struct{ pb.UnimplementedMarksServer }

func (marks) State(context.Context, *pb.Empty) (*pb.MarkState, error) { return &pb.MarkState{}, nil }

func TestAServerStopsThoughAHandshakeHangs(t *testing.T) {
	site, address, stop := serve(t)
	silent, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer silent.Close()
	conn := site.Dial(address, pki.Worker, pki.Store)
	require.NoError(t, wire.Ping(t.Context(), conn))
	go stop()
	require.NoError(t, silent.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err = silent.Read([]byte{0})
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	stop()
	assert.Equal(t, codes.Unavailable, status.Code(wire.Ping(t.Context(), conn)))
}

// BenchmarkRead reports the CPU of both ends, over 64 connections.
func BenchmarkRead(b *testing.B) {
	for _, size := range []int{4 << 10, 256 << 10, 1 << 20} {
		b.Run(strconv.Itoa(size), func(b *testing.B) {
			site, address, _ := serve(b)
			conns := make([]*grpc.ClientConn, 64)
			for i := range conns {
				conns[i] = site.Dial(address, pki.Worker, pki.Store)
				require.NoError(b, wire.Ping(b.Context(), conns[i]))
			}
			const calls = 10
			b.SetBytes(int64(size * calls * len(conns)))
			before := cpuTime(b)
			for b.Loop() {
				var all sync.WaitGroup
				for _, conn := range conns {
					all.Go(func() {
						for range calls {
							assert.NoError(b, read(b.Context(), conn, size, func([]byte) {}))
						}
					})
				}
				all.Wait()
			}
			b.ReportMetric(float64((cpuTime(b)-before).Microseconds())/float64(b.N*calls*len(conns)), "cpu-µs/call")
		})
	}
}

// timedHandshake tells how long gRPC allows for one.
type timedHandshake struct {
	credentials.TransportCredentials
	deadlines chan time.Time
}

func (h timedHandshake) ClientHandshake(ctx context.Context, _ string, _ net.Conn) (net.Conn, credentials.AuthInfo, error) {
	deadline, _ := ctx.Deadline()
	h.deadlines <- deadline
	<-ctx.Done()
	return nil, nil, ctx.Err()
}

func TestALocalServerMayBeSlowToShakeHands(t *testing.T) {
	site, address, _ := serve(t)
	handshake := timedHandshake{insecure.NewCredentials(), make(chan time.Time, 1)}
	conn, err := site.Identity(pki.Worker).Dial(address, pki.Store, append(wire.Local(address), grpc.WithTransportCredentials(handshake))...)
	require.NoError(t, err)
	defer conn.Close()
	conn.Connect()
	assert.Greater(t, time.Until(<-handshake.deadlines), 24*time.Hour)
}
