package burst

import (
	"context"

	"farsnap/internal/lab"
	"farsnap/internal/lab/workload"
)

// Changes returns the synthetic source's `changes` for a plan's rounds. A source takes a
// snapshot whenever it starts, and those must change nothing, so that the diff comes
// during the burst.
func Changes(plan workload.Plan) []int64 {
	if plan.Variant != workload.Again || plan.Diff == 0 {
		return []int64{plan.Diff}
	}
	return []int64{plan.Diff, 0, plan.Diff}
}

// AwaitSource returns the number of the snapshot that a restarted source takes, once
// it is applied. head is the one before.
func AwaitSource(ctx context.Context, cluster *lab.Cluster, head uint64) (uint64, error) {
	status, err := cluster.AwaitStatus(ctx, cluster.SourceConfig(), func(s *lab.Status) bool { return s.Head.Number > head })
	return status.Head.Number, err
}

// AwaitPins returns once a restarted site gives out named pins. At first it holds them
// back, for agents to hand in any that it has lost.
func AwaitPins(ctx context.Context, cluster *lab.Cluster, config string) error {
	const name = "burst-probe"
	if err := cluster.Program().Run(ctx, config, nil, "pin", name); err != nil {
		return err
	}
	return cluster.Program().Run(ctx, config, nil, "unpin", name)
}
