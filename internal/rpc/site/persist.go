package site

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

// ReportPatience has time for about four new connections. A report waits that long for a node that is down.
const ReportPatience = 500 * time.Millisecond

// Persist makes a call that only one node can answer, and so can't fail over. One broken connection doesn't
// show that the node is down, so it repeats the call while that is UNAVAILABLE, for patience after the first failure.
func Persist(ctx context.Context, patience time.Duration, call func() error) error {
	err := call()
	// Pauses are counted, so that a stall of this process uses up no tries.
	for ; status.Code(err) == codes.Unavailable && patience > 0 && monitor.Sleep(ctx, retryPause); patience -= retryPause {
		err = call()
	}
	return err
}

// Inquire is Persist for a method that takes no arguments.
func Inquire[Reply any](ctx context.Context, patience time.Duration,
	method func(context.Context, *pb.Empty, ...grpc.CallOption) (*Reply, error),
) (reply *Reply, err error) {
	err = Persist(ctx, patience, func() (err error) {
		reply, err = method(ctx, &pb.Empty{})
		return err
	})
	return reply, err
}
