package control

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/rpc/pb"
)

// NoteSource takes what this node last heard of the source. Replies to Pin and Renew
// pass it on, so that workers needn't ask.
func (n *Node) NoteSource(news *pb.SourceNews) { n.source.Store(news) }

// checkAge goes by this node's clock, so that all of a job's workers are judged alike.
func checkAge(request *pb.PinRequest, snapshot *pb.Snapshot, remedy string) error {
	age, limit := time.Since(snapshot.Tree().Taken), time.Duration(request.MaxAgeNanos)
	if limit <= 0 || age <= limit {
		return nil
	}
	return status.Errorf(codes.OutOfRange, "snapshot %d is %v old, and the job allows %v; %s",
		snapshot.GetNumber(), age.Round(time.Second), limit, remedy)
}

// checkFresh refuses to join a pin from before the snapshot that the caller has waited for.
func checkFresh(request *pb.PinRequest, pin *pb.Pin) error {
	if pin.Snapshot.GetNumber() >= request.Fresh {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "pin %q is live on snapshot %d, and the fresh one is %d; a pin stays on its snapshot, so use a new name",
		pin.Name, pin.Snapshot.GetNumber(), request.Fresh)
}
