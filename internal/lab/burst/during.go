package burst

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/lab/workload"
	"farsnap/internal/rpc/pb"
)

// watch shows progress until every worker is ready or has failed, or ctx ends.
// The peak is when a quarter of all reads of the shared set are done.
func (r *run) watch(ctx context.Context, workers children, start time.Time) error {
	show := newTicker(r.Progress, start)
	peak := int64(len(r.model.At(0).SharedReads())) * int64(r.Plan.Workers) / 4
	for monitor.Sleep(ctx, pollInterval) {
		p := workers.progress()
		show(p)
		if r.Kill && r.report.Killed == nil && p.SharedFiles >= peak {
			if err := r.killNodes(ctx, start); err != nil {
				return err
			}
		}
		if p.Settled() == r.Plan.Workers {
			break
		}
	}
	return nil
}

// shipDiff has the source take a snapshot, and waits until it is applied.
func (r *run) shipDiff(ctx context.Context, start time.Time) error {
	if r.Plan.DiffSnapshot == 0 {
		return nil
	}
	snapshot, err := r.source.Snapshot(ctx, false)
	if err == nil {
		_, err = r.site.Control().Head(ctx, &pb.HeadRequest{AtLeast: snapshot.Number})
	}
	if err != nil {
		return fmt.Errorf("the diff wasn't applied: %w", err)
	}
	r.report.DiffSeconds = since(start)
	r.say("Snapshot %d is applied, %v after the start.", snapshot.Number, r.report.DiffSeconds)
	return nil
}

// killNodes kills a store and the catalog node that leads.
func (r *run) killNodes(ctx context.Context, start time.Time) error {
	replica, err := pb.NewReplicaClient(r.site).Status(ctx, &pb.Empty{})
	if err != nil {
		return err
	}
	victims := []string{"store-0", cmp.Or(replica.Control.GetLeader(), "catalog-0")}
	r.report.Killed = &Killed{Nodes: victims, Seconds: *since(start), usage: map[string]workload.Usage{}}
	for _, name := range victims {
		r.report.Killed.usage[name] = usageOf(r.cluster.PID(name))
		err = errors.Join(err, r.cluster.Kill(name))
		if r.Cluster != "" {
			r.later(func() error { return r.cluster.Start(context.Background(), name) })
		}
	}
	r.say("Killed %s and %s.", victims[0], victims[1])
	return err
}

// unpin ends the jobs' pins, which would hold snapshots of a lab that goes on.
func (r *run) unpin(start time.Time) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for job := range r.Plan.Jobs() {
		request := &pb.UnpinRequest{Name: workload.PinName(start, job), Caller: &pb.Owner{Uid: uint32(os.Getuid())}}
		if _, err := r.site.Control().Unpin(ctx, request); err != nil && status.Code(err) != codes.NotFound {
			return fmt.Errorf("unpin %s: %w", request.Name, err)
		}
	}
	return nil
}
