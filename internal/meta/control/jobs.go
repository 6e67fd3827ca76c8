package control

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// maxJobs lets a list of all jobs fit in one message.
const maxJobs = 20_000

// idOfJob returns the id of the pin that a job is tied to, or "".
func idOfJob(tx *quorum.Tx, job string) string {
	id := &wrapperspb.StringValue{}
	if job != "" {
		tx.Get(jobPrefix+job, id)
	}
	return id.Value
}

// tiedPin returns the pin of that id, to which the request's job is tied.
func tiedPin(tx *quorum.Tx, id string, request *pb.PinRequest) (*pb.Pin, error) {
	pin := getPin(tx, id)
	if pin == nil {
		return nil, status.Errorf(codes.FailedPrecondition, "the pin %q that this job began on has ended; submit the job again", request.Name)
	} else if _, name := pb.SplitName(request.Name, 0); pin.Name != name {
		return nil, status.Errorf(codes.FailedPrecondition, "job %s began on pin %q, not %q; submit it again", request.Job, pin.Name, request.Name)
	}
	return pin, nil
}

// tie writes nothing for a job that is tied already.
func tie(tx *quorum.Tx, request *pb.PinRequest, pin *pb.Pin) error {
	if idOfJob(tx, request.Job) != "" {
		return nil
	}
	tx.Put(jobPrefix+request.Job, wrapperspb.String(pin.Id))
	return admitJob(tx, request.Owner.GetUid())
}

func (s service) Jobs(ctx context.Context, _ *pb.Empty) (*pb.JobsReply, error) {
	reply := &pb.JobsReply{}
	return reply, s.n.member.Do(ctx, func(tx *quorum.Tx) error {
		reply.PinIds = map[string]string{}
		for job, id := range quorum.List[wrapperspb.StringValue](tx, jobPrefix) {
			reply.PinIds[job] = id.Value
		}
		return nil
	})
}

func (s service) Untie(ctx context.Context, request *pb.UntieRequest) (*pb.Empty, error) {
	for jobs := range slices.Chunk(request.Jobs, batch) {
		err := s.n.member.Do(ctx, func(tx *quorum.Tx) error {
			for _, job := range jobs {
				if idOfJob(tx, job) != "" {
					tx.Delete(jobPrefix + job)
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return &pb.Empty{}, nil
}
