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

// tiesOf returns the ties of the jobs that have had one id, by job.
func tiesOf(tx *quorum.Tx, own string) map[string]string {
	ties := map[string]string{}
	if id := idOfJob(tx, own); id != "" {
		ties[own] = id
	}
	for submission, id := range quorum.List[wrapperspb.StringValue](tx, jobPrefix+own+"+") {
		ties[own+"+"+submission] = id.Value
	}
	return ties
}

// tieOf is idOfJob that also finds the tie which another of the job's nodes has made. A tie has no time of
// submission if its node didn't know that, or an earlier release stored it. It is then an earlier job's if its pin
// is older than the submission, which trusts two machines' clocks.
func tieOf(tx *quorum.Tx, job string) string {
	if id := idOfJob(tx, job); id != "" || job == "" {
		return id
	}
	own, submitted := pb.SplitJob(job)
	found := ""
	for other, id := range tiesOf(tx, own) {
		if submitted != 0 && (other != own || madeBefore(getPin(tx, id), submitted)) {
			return ""
		}
		found = id
	}
	return found
}

func madeBefore(pin *pb.Pin, unix uint64) bool { return pin != nil && uint64(pin.CreatedUnix) < unix }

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

// dropNamesakes unties the earlier jobs that had the id of the request's, and ends their own
// pin, or takes its name if it is kept. It reports whether that has freed the name which the request asks for.
func dropNamesakes(tx *quorum.Tx, request *pb.PinRequest) (freed bool, err error) {
	own, submitted := pb.SplitJob(request.Job)
	if submitted == 0 {
		return false, nil
	}
	for job, id := range tiesOf(tx, own) {
		if _, other := pb.SplitJob(job); other > submitted {
			return false, status.Errorf(codes.FailedPrecondition, "a later job has the id of job %s; submit it again", own)
		}
		tx.Delete(jobPrefix + job)
		if pin := getPin(tx, id); pin != nil && pin.Name == own {
			if !pin.Kept() {
				end(tx, pin, false)
			}
			freed = request.Name == own
		}
	}
	return freed, nil
}

// tie writes nothing for a job that is tied already.
func tie(tx *quorum.Tx, request *pb.PinRequest, pin *pb.Pin) error {
	if idOfJob(tx, request.Job) != "" {
		return nil
	}
	putTie(tx, request.Job, pin.Id)
	return admitJob(tx, request.Owner.GetUid())
}

func putTie(tx *quorum.Tx, job, id string) {
	tx.Put(jobPrefix+job, wrapperspb.String(id))
	markUnwitnessed(tx, jobPrefix+job)
}

func (s service) Jobs(ctx context.Context, _ *pb.Empty) (*pb.JobsReply, error) {
	reply := &pb.JobsReply{}
	return reply, s.n.await(ctx, func(tx *quorum.Tx) (bool, error) {
		reply.PinIds = map[string]string{}
		for job, id := range quorum.List[wrapperspb.StringValue](tx, jobPrefix) {
			reply.PinIds[job] = id.Value
		}
		return !namesInDoubt(tx), checkReplaced(tx)
	})
}

func (s service) Untie(ctx context.Context, request *pb.UntieRequest) (*pb.Empty, error) {
	for jobs := range slices.Chunk(request.Jobs, batch) {
		err := s.n.member.Do(ctx, func(tx *quorum.Tx) error {
			for _, job := range jobs {
				// Only its tie tells a later job with this id that a kept pin isn't its own.
				own, _ := pb.SplitJob(job)
				if id := idOfJob(tx, job); id != "" && !isKeptAs(getPin(tx, id), own) {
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

func isKeptAs(pin *pb.Pin, name string) bool { return pin != nil && pin.Kept() && pin.Name == name }
