package burst

import (
	"context"
	"errors"
	"time"

	"farsnap/internal/lab/synthetic"
	"farsnap/internal/lab/workload"
)

// hydrate puts all of the environment on the stores, as an operator would who doesn't know which files are read.
func (r *run) hydrate(ctx context.Context) error {
	args := []string{"warm", synthetic.SharedSet}
	if r.Plan.Variant == workload.Real {
		args[1] = "/"
	}
	if r.Keep {
		args = []string{"keep", args[1], "--wait"}
	} else if !r.Warm {
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, r.Timeout, errors.New("the shared set wasn't hydrated in time; raise --timeout"))
	defer cancel()
	start := time.Now()
	if err := r.cluster.Program().Run(ctx, r.nodeConfig(), nil, args...); err != nil {
		return err
	}
	r.report.HydratedSeconds = since(start)
	r.say("`farsnap %s` hydrated the shared set in %v.", args[0], r.report.HydratedSeconds)
	return nil
}
