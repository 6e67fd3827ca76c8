package slurm

import (
	"context"
	"errors"
	"fmt"
	"os"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/agent"
	"farsnap/internal/worker/helper"
)

// teller speaks to the controller for the agent, once a step has ended: see pb.Afterword.
var teller = helper.Define("farsnap-tell", func(args []string) error {
	if len(args) != 2 {
		return errors.New("only the agent starts farsnap-tell")
	}
	ctx, id := context.Background(), args[0]
	queue, err := readQueue(ctx) // With --jobs, squeue would fail for ever if the controller has forgotten the job.
	found, listed := queue[id]
	switch {
	case err != nil:
		return err
	case !listed:
		return helper.ExitError{Err: fmt.Errorf("job %s has ended", id), Status: agent.JobOver}
	case args[1] == agent.TellMisled:
		return addComment(ctx, id, found, fmt.Sprint(failedReadNote, found.restarts))
	}
	return nil
})

// afterword is nil for the script's step, with which the job ends.
func (s *step) afterword(cfg *config.Config) *pb.Afterword {
	if s.batch {
		return nil
	}
	word := &pb.Afterword{JobFile: recordPath(cfg, s.job, live), Helper: teller.Args(s.job)}
	for _, setting := range os.Environ() {
		word.Env = append(word.Env, []byte(setting))
	}
	return word
}
