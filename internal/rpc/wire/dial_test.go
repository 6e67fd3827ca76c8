package wire_test

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
	"farsnap/internal/rpc/wire/wiretest"
)

// jamming is a connection whose writes can be made to wait, and then fail.
type jamming struct {
	net.Conn
	armed          atomic.Bool
	jam            func()
	jammed, broken chan struct{}
}

func (c *jamming) Write(p []byte) (int, error) {
	if !c.armed.Load() {
		return c.Conn.Write(p)
	}
	c.jam()
	<-c.broken
	_ = c.Close()
	return 0, net.ErrClosed
}

// answering answers the first message of a call.
type answering struct{ pb.UnimplementedLinkServer }

func (answering) Ask(stream pb.Link_AskServer) error {
	if _, err := stream.Recv(); err != nil {
		return err
	}
	return stream.Send(&pb.LinkStalls{})
}

func TestACallWhoseSendHasFailedDoesNotGoOn(t *testing.T) {
	site := wiretest.NewSite(t)
	server := site.Identity(pki.Source).NewServer()
	server.Register(&pb.Link_ServiceDesc, answering{}, wire.Access{"Ask": {pki.Store}})
	address, _ := site.Serve(server)
	first := &jamming{jammed: make(chan struct{}), broken: make(chan struct{})}
	first.jam = sync.OnceFunc(func() { close(first.jammed) })
	var dials atomic.Int32
	conn, err := site.Identity(pki.Store).Dial(address, pki.Source, grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
		tcp, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil || dials.Add(1) > 1 {
			return tcp, err
		}
		first.Conn = tcp
		return first, nil
	}))
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, wire.Ping(t.Context(), conn))

	// The connection breaks while the call's header is still queued behind a ping.
	first.armed.Store(true)
	go func() { _ = wire.Ping(t.Context(), conn) }()
	<-first.jammed
	stream, err := pb.NewLinkClient(conn).Ask(t.Context())
	close(first.broken)
	require.NoError(t, err)
	for dials.Load() == 1 || err != nil {
		err = wire.Ping(t.Context(), conn, grpc.WaitForReady(true))
	}

	require.ErrorIs(t, stream.Send(&pb.LinkAsks{}), io.EOF)
	_, err = stream.Recv()
	require.Equal(t, codes.Unavailable, status.Code(err), "the call was taken up again without its sender")
}
