package replica

import (
	"context"

	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

// NextHead waits until this node has another head than the last, and knows where the source has the tree.
// It is for one caller, whose last head stays in the catalog until the next call, so that it can be diffed.
func (r *Replica) NextHead(ctx context.Context, last tree.Snapshot) (head tree.Snapshot, sourcePath string, ok bool) {
	r.mu.Update(func() { r.followed = tree.History{last} })
	for ctx.Err() == nil { // Nothing tells of the source's path.
		if r.mu.AwaitFor(ctx, reportInterval, func() bool {
			head = r.headLocked()
			if ok = !head.Same(last) && r.history.Has(head) && r.treePath.known.Load() != nil; ok {
				r.followed = r.followed.With(head)
			}
			return ok
		}) {
			return head, string(r.treePath.known.Load().Path), true
		}
	}
	r.mu.Update(func() { r.followed = nil })
	return tree.Snapshot{}, "", false
}

// AlsoReport adds another part's problems to the node's own. It comes before Run.
func (r *Replica) AlsoReport(problems func() []*pb.Problem) { r.others = append(r.others, problems) }

// ReportWork adds the node's plans, and the queued jobs' inputs, to its report. It comes before Run.
func (r *Replica) ReportWork(plans func() []*pb.PlanReport, inputs func() []*pb.InputReport) {
	r.plans, r.inputs = plans, inputs
}
