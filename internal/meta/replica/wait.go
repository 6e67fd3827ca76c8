package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// WaitFor returns the head once snapshot number, or a later one, is applied at
// the destination behind conn. Zero means the source's newest, and no timeout.
func WaitFor(ctx context.Context, conn grpc.ClientConnInterface, number uint64, timeout time.Duration) (tree.Snapshot, error) {
	what, call := "the source's newest snapshot", ctx
	if number > 0 {
		what = fmt.Sprintf("snapshot %d", number)
	}
	if timeout != 0 {
		var cancel context.CancelFunc
		call, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	reply, err := pb.NewReplicaClient(conn).Wait(call, &pb.HeadRequest{AtLeast: number})
	switch {
	case err == nil:
		return reply.Head.Tree(), nil
	case ctx.Err() != nil:
		return tree.Snapshot{}, ctx.Err()
	case call.Err() != nil || status.Code(err) == codes.DeadlineExceeded:
		return tree.Snapshot{}, fmt.Errorf("%s isn't applied after %s; `farsnap status` shows how far replication is", what, timeout)
	}
	return tree.Snapshot{}, errors.New(status.Convert(err).Message())
}

// Wait implements pb.ReplicaServer.
func (r *Replica) Wait(ctx context.Context, req *pb.HeadRequest) (*pb.HeadReply, error) {
	if r.mirrored != nil {
		return nil, status.Error(codes.Unavailable, "a mirror doesn't know the head; ask a catalog node that votes")
	}
	number := req.AtLeast
	for number == 0 {
		report, _ := r.askForReport(ctx)
		var d *pb.DestinationReport
		r.mu.Lock()
		if r.state != nil {
			d = report.Destination(r.cfg.Destination.Name, r.state.Site)
		}
		r.mu.Unlock()
		switch {
		case d.GetConflict() != nil:
			return nil, status.Errorf(codes.FailedPrecondition, "%s; %s", d.Conflict.What, d.Conflict.Remedy)
		case d.GetInStep(): // until then, the source's numbers may not be ours
			number = max(report.Newest.GetNumber(), d.Acknowledged.GetNumber(), 1)
		}
		if number == 0 && !monitor.Sleep(ctx, retryDelay) {
			return nil, ctx.Err()
		}
	}
	var head tree.Snapshot
	if !r.mu.Await(ctx, func() bool { head = r.headLocked(); return head.Number >= number && !r.state.Unwitnessed }) {
		return nil, ctx.Err()
	}
	return &pb.HeadReply{Head: pb.FromSnapshot(head)}, nil
}
