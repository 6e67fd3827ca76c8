package wire

import (
	"context"
	"net"
	"net/url"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"

	"farsnap/internal/rpc/pki"
)

// MaxMessageSize bounds every message. A longer one is refused from its header.
const MaxMessageSize = 16 << 20

const (
	// windowSize leaves flow control to TCP, whose window is smaller.
	windowSize   = 8 << 20
	bufferSize   = 132 << 10        // a block and its headers take two
	pingInterval = 10 * time.Second // the least that gRPC allows
	pingTimeout  = 10 * time.Second
)

// ConnectTimeout is how long a connection may take to be made.
const ConnectTimeout = pingTimeout

var retry = backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second}

// Patient is an option of Dial for servers that a crowd connects to at once. Their handshakes all end late, and
// each that is given up is begun again. It needs a dialer that gives TCP's own handshake only ConnectTimeout.
var Patient = grpc.WithConnectParams(grpc.ConnectParams{Backoff: retry, MinConnectTimeout: 2 * time.Minute})

// Local returns the options of Dial for a server on this machine. The kernel tells of its end, so
// no silence ends a handshake or a call.
func Local(address string) []grpc.DialOption {
	const never = 365 * 24 * time.Hour
	return []grpc.DialOption{
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			return (&net.Dialer{Timeout: ConnectTimeout}).DialContext(ctx, "tcp", address)
		}),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: retry, MinConnectTimeout: never}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: never}),
	}
}

// Watchful is an option of Dial that ends a connection to a silent server even while no call is under way.
var Watchful = grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: pingInterval, Timeout: pingTimeout, PermitWithoutStream: true})

// NoReplay is an option of every connection. It lets a caller stop sending once a Send has failed, and count on Recv to fail too.
// Even with retries disabled, gRPC's Recv starts a call afresh whose header never left, with only the messages sent so far.
var NoReplay = grpc.WithChainStreamInterceptor(func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn,
	method string, open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	if desc.ClientStreams {
		options = append(slices.Clip(options), grpc.MaxRetryRPCBufferSize(0))
	}
	return open(ctx, desc, conn, method, options...)
})

// Dial returns a connection of its own to the server with that role. It
// connects on first use, and again whenever it has to.
func (id *Identity) Dial(address string, server pki.Role, extra ...grpc.DialOption) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+url.PathEscape(address), append([]grpc.DialOption{
		grpc.WithTransportCredentials(id.newCredentials(context.Background(), id.ClientTLS(server))),
		grpc.WithNoProxy(),
		grpc.WithDisableRetry(),
		NoReplay,
		grpc.WithIdleTimeout(0),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: retry, MinConnectTimeout: ConnectTimeout}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: pingInterval, Timeout: pingTimeout}),
		grpc.WithStaticStreamWindowSize(windowSize),
		grpc.WithStaticConnWindowSize(windowSize),
		grpc.WithWriteBufferSize(bufferSize),
		grpc.WithReadBufferSize(0), // the socket has one
		experimental.WithBufferPool(buffers),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(MaxMessageSize), grpc.ForceCodecV2(codec{})),
	}, extra...)...)
}

// Ping makes one round trip to a daemon.
func Ping(ctx context.Context, conn grpc.ClientConnInterface, options ...grpc.CallOption) error {
	_, err := grpc_health_v1.NewHealthClient(conn).Check(ctx, &grpc_health_v1.HealthCheckRequest{}, options...)
	return err
}
