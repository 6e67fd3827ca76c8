package wire_test

import (
	"context"
	"crypto/tls"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"farsnap/internal/lab/wan"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/rpc/wire/wiretest"
)

// waiter answers Read once, and then waits for the call to end. Evict gives the caller's address.
type waiter struct {
	pb.UnimplementedStoreServer
	running atomic.Int64
}

func (w *waiter) Read(_ *pb.BlockRequest, stream pb.Store_ReadServer) error {
	w.running.Add(1)
	defer w.running.Add(-1)
	err := stream.Send(&pb.BlockReply{})
	<-stream.Context().Done()
	return err
}

func (*waiter) Evict(ctx context.Context, _ *pb.BlockRequest) (*pb.BlockReply, error) {
	caller, _ := peer.FromContext(ctx)
	return &pb.BlockReply{Frames: []byte(caller.Addr.String())}, nil
}

type directRig struct {
	*waiter
	t       *testing.T
	site    *wiretest.Site
	address string
	stop    func()
}

func newDirectRig(t *testing.T) *directRig {
	t.Parallel()
	r := &directRig{waiter: &waiter{}, t: t, site: wiretest.NewSite(t)}
	server := r.site.Identity(pki.Store).NewServer()
	server.Register(&pb.Store_ServiceDesc, r.waiter, wire.Access{"Read": {pki.Worker}, "Evict": {pki.Worker}})
	r.address, r.stop = r.site.Serve(server)
	return r
}

func (r *directRig) client(address string) pb.StoreClient {
	return pb.NewStoreClient(r.site.Identity(pki.Worker).Direct(address, pki.Store))
}

// start makes a call that waits, and returns how it ends.
func (r *directRig) start(ctx context.Context, client pb.StoreClient) <-chan codes.Code {
	stream, err := client.Read(ctx, &pb.BlockRequest{})
	require.NoError(r.t, err)
	_, err = stream.Recv()
	require.NoError(r.t, err)
	ended := make(chan codes.Code, 1)
	go func() {
		_, err := stream.Recv()
		ended <- status.Code(err)
	}()
	return ended
}

func (r *directRig) awaitRunning(calls int64) {
	require.Eventually(r.t, func() bool { return r.running.Load() == calls }, time.Minute, time.Millisecond)
}

func TestADirectCallEndsAtBothEndsWhenEitherLeaves(t *testing.T) {
	r := newDirectRig(t)
	client := r.client(r.address)
	ctx, cancel := context.WithCancel(t.Context())
	cancelled, other := r.start(ctx, client), r.start(t.Context(), client)
	cancel()
	assert.Equal(t, codes.Canceled, <-cancelled)
	r.awaitRunning(1)
	r.stop()
	assert.Zero(t, r.running.Load(), "stopping waits for the handlers")
	assert.Equal(t, codes.Unavailable, <-other)
}

// interruptOften sends the calling goroutine the signal by which Go preempts, until the test ends.
func interruptOften(t *testing.T) {
	runtime.LockOSThread()
	pid, thread := unix.Getpid(), unix.Gettid()
	var sender sync.WaitGroup
	sender.Go(func() {
		for t.Context().Err() == nil {
			_ = unix.Tgkill(pid, thread, unix.SIGURG)
			_ = unix.Nanosleep(&unix.Timespec{Nsec: 1000}, nil)
		}
	})
	t.Cleanup(func() {
		sender.Wait()
		runtime.UnlockOSThread()
	})
}

func TestDirectCallsInTurnShareAConnection(t *testing.T) {
	r := newDirectRig(t)
	client, addresses := r.client(r.address), map[string]bool{}
	interruptOften(t)
	for range 1000 {
		ctx, cancel := context.WithCancel(t.Context())
		reply, err := client.Evict(ctx, &pb.BlockRequest{})
		cancel()
		require.NoError(t, err)
		addresses[string(reply.Frames)] = true
	}
	assert.Len(t, addresses, 1)
}

func TestADirectCallOutlastsQuietButNotACut(t *testing.T) {
	r := newDirectRig(t)
	link, err := wan.Listen("127.0.0.1:0", r.address, wan.Options{})
	require.NoError(t, err)
	defer link.Close()
	quiet := r.start(t.Context(), r.client(r.address))
	time.Sleep(2 * time.Second) // Without heartbeats, the quiet call would end first.
	cut := r.start(t.Context(), r.client(link.Addr()))
	link.Cut()
	assert.Equal(t, codes.Unavailable, <-cut)
	r.awaitRunning(1)
	assert.Empty(t, quiet)
}

func TestMalformedRecordsCloseADirectConnection(t *testing.T) {
	r := newDirectRig(t)
	config := r.site.Identity(pki.Worker).ClientTLS(pki.Store)
	config.NextProtos = []string{"farsnap-direct"}
	method := pb.Store_Read_FullMethodName
	call, closeSend := "\x00\x00\x00\x00"+string(rune(len(method)))+method, "\x02\x00\x00\x00\x00"
	for name, sent := range map[string]string{
		"too long":            "\x00\xff\xff\xff\xff",
		"no such kind":        "\x09\x00\x00\x00\x00",
		"a message, no call":  "\x01\x00\x00\x00\x00",
		"two calls at once":   call + call,
		"closed twice":        call + closeSend + closeSend,
		"a status, backwards": call + "\x03\x00\x00\x00\x01\x00",
	} {
		conn, err := tls.Dial("tcp", r.address, config)
		require.NoError(t, err)
		require.NoError(t, conn.SetDeadline(time.Now().Add(15*time.Second)))
		_, err = conn.Write([]byte(sent))
		require.NoError(t, err)
		_, err = io.ReadAll(conn)
		assert.NoError(t, err, name)
		_ = conn.Close()
	}
	r.awaitRunning(0)
}
