package slurm

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
)

const eachNodeVariable = "SLURM_FARSNAP_WRITABLE_EACH_NODE"

var errSeveralNodes = errors.New("each node would have a layer of its own, and miss the others' writes")

// checkSeveralNodes is for a job that has more than one node, or may get them.
func (w writable) checkSeveralNodes() error {
	switch {
	case len(w.Dir) == 0 || w.EachNode:
		return nil
	case string(w.Dir) == os.DevNull:
		return fmt.Errorf("--farsnap-writable is for a job on one node: %w; use --farsnap-results=PATH=DIR for what they share, "+
			"or --farsnap-writable-each-node for writes that each may keep to itself and lose", errSeveralNodes)
	}
	return fmt.Errorf("--farsnap-writable=DIR is for a job on one node: %w; use --farsnap-results=PATH=DIR, which all nodes and later jobs share", errSeveralNodes)
}

// checkNodes is for a job that has started. Its submission didn't know the nodes that Slurm would choose for its tasks.
func (w writable) checkNodes(ctx context.Context, job queued) error {
	refusal := w.checkSeveralNodes()
	if refusal == nil {
		return nil
	}
	counts, err := command(ctx, "squeue", "--all", "--local", "--noheader", "--jobs="+job.whole(), "--Format=NumNodes: ")
	switch counts = strings.TrimSpace(counts); {
	case err != nil:
		return err
	case counts == "":
		return fmt.Errorf("squeue doesn't list job %s", job.whole())
	case counts != "1": // Each component has a line.
		return refusal
	}
	return nil
}

// whole names the job to squeue with all its components, but without the other tasks of its array.
func (job queued) whole() string {
	if job.isTask {
		return job.handle
	}
	return fmt.Sprint(job.leader)
}
