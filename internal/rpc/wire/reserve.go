package wire

import (
	"context"
	"strings"

	"google.golang.org/grpc"
)

// A reserve has some of a catalog node's services, and may share its port. So it has them under other names.
const reservePrefix = "reserve."

// OfReserve returns a service as a reserve registers it.
func OfReserve(service grpc.ServiceDesc) *grpc.ServiceDesc {
	service.ServiceName = reservePrefix + service.ServiceName
	return &service
}

// ToReserve sends a connection's calls to the node's reserve.
func ToReserve() []grpc.DialOption {
	rename := func(method string) string { return "/" + reservePrefix + strings.TrimPrefix(method, "/") }
	return []grpc.DialOption{
		grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, in, out any, conn *grpc.ClientConn, call grpc.UnaryInvoker, o ...grpc.CallOption) error {
			return call(ctx, rename(method), in, out, conn, o...)
		}),
		grpc.WithChainStreamInterceptor(func(ctx context.Context, d *grpc.StreamDesc, conn *grpc.ClientConn, method string, call grpc.Streamer, o ...grpc.CallOption) (grpc.ClientStream, error) {
			return call(ctx, d, conn, rename(method), o...)
		}),
	}
}
