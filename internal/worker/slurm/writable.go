package slurm

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/agent"
	"farsnap/internal/worker/job"
)

const (
	writableVariable = "SLURM_FARSNAP_WRITABLE"
	sizeVariable     = "SLURM_FARSNAP_WRITABLE_SIZE"
	rebaseVariable   = "SLURM_FARSNAP_WRITABLE_REBASE"

	// unsaved marks a job whose writes couldn't be copied out. The plug-in then fails its `srun`.
	unsaved = "farsnap:unsaved"
)

// writable is what a job was submitted with. Its steps on one node share a layer.
type writable struct {
	// Dir keeps the writes. It is os.DevNull if nothing does, and empty if the job has no layer.
	Dir    []byte `json:"dir,omitempty"`
	Size   string `json:"size,omitzero"`
	Rebase bool   `json:"rebase,omitzero"`
}

// submittedWritable reads the environment of a prolog or an epilog.
func submittedWritable() writable {
	size := os.Getenv("SPANK_FARSNAP_WRITABLE_SIZE")
	return writable{
		Dir: []byte(os.Getenv("SPANK_FARSNAP_WRITABLE")), Size: size[:min(len(size), maxNameBytes)], Rebase: os.Getenv("SPANK_FARSNAP_WRITABLE_REBASE") == "1",
	}
}

func (w writable) addVariables(flags map[string]string) {
	flags[writableVariable], flags[sizeVariable] = string(w.Dir), w.Size
	if w.Rebase {
		flags[rebaseVariable] = "1"
	}
}

// request returns nil for a job without a layer.
func (w writable) request() (*pb.Writable, error) {
	var size config.Size
	if w.Size != "" {
		if err := size.Set(w.Size); err != nil {
			return nil, fmt.Errorf("--farsnap-writable-size: %w", err)
		}
	}
	switch kept := len(w.Dir) > 0 && string(w.Dir) != os.DevNull; {
	case w.Rebase && !kept:
		return nil, errors.New("--farsnap-writable-rebase needs --farsnap-writable=DIR")
	case w.Size != "" && (len(w.Dir) == 0 || size <= 0):
		return nil, errors.New("--farsnap-writable-size needs --farsnap-writable, and a size such as 10GiB")
	case len(w.Dir) == 0:
		return nil, nil
	case kept:
		return &pb.Writable{Size: int64(size), Rebase: w.Rebase, Keep: w.Dir}, nil
	}
	return &pb.Writable{Size: int64(size)}, nil
}

// askForLayer adds the job's layer, if it has one, to a step's request.
func (s *step) askForLayer(cfg *config.Config, r *pb.ViewRequest) (err error) {
	w := s.submitted.Writable
	for name, value := range map[string]string{writableVariable: string(w.Dir), sizeVariable: w.Size} {
		if asked := s.env[name]; asked != "" && asked != value {
			return fmt.Errorf("job %s wasn't submitted with the layer that this step asks for; give the --farsnap-writable flags to sbatch or salloc only, and don't set %s", s.job, name)
		}
	}
	if r.Writable, err = w.request(); r.Writable == nil {
		return err
	}
	r.Writable.JobFile = recordPath(cfg, s.job, live)
	r.LookAhead = s.submitted.LookAhead // A step with options of its own would get another view than the layer lies over.
	if gids := r.Borrower.Gids; len(gids) > 0 && gids[len(gids)-1] != gids[0] {
		r.Borrower.Gids = append(slices.Clip(gids), gids[0]) // The agent takes the last for the primary group.
	}
	return nil
}

// endLayer is for the epilog. It waits for the last copy, so that the job is complete only after that.
func (s *step) endLayer(ctx context.Context, cfg *config.Config) error {
	if len(s.submitted.Writable.Dir) == 0 {
		return nil
	}
	report, err := agent.CallLayers(ctx, cfg, pb.LayersClient.End, &pb.LayerRequest{JobFile: recordPath(cfg, s.job, live)})
	if err == nil && report.Failure != "" {
		err = errors.New(report.Failure)
	}
	return err
}

// saveLayer is for the end of a step's last task on this node. The epilog would be too late to fail the job.
func (s *step) saveLayer(ctx context.Context, cfg *config.Config, agentTimeout time.Duration) error {
	request := &pb.LayerRequest{JobFile: recordPath(cfg, s.job, live)}
	report, err := agent.CallLayers(ctx, cfg, pb.LayersClient.Save, request)
	for began := time.Now(); errors.Is(err, unix.ECONNREFUSED) && ctx.Err() == nil && time.Since(began) < agentTimeout; {
		report, err = agent.CallLayers(ctx, cfg, pb.LayersClient.Save, request)
	}
	if err != nil {
		err = fmt.Errorf("the job's writes aren't copied out yet (%w); the agent copies them when it can, and `farsnap layers` lists them until then", err)
	} else if err = job.JudgeLayer(io.Discard, report, ""); err == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requeueTimeout)
	defer cancel()
	if found, findErr := findJob(ctx, s.job); findErr == nil {
		_ = addComment(ctx, s.job, found, unsaved) // Without the mark the job fails too, but its srun may not.
	}
	return err
}
