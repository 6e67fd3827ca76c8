package slurm

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/agent"
	"farsnap/internal/worker/job"
	"farsnap/internal/worker/layer"
)

const (
	writableVariable = "SLURM_FARSNAP_WRITABLE"
	sizeVariable     = "SLURM_FARSNAP_WRITABLE_SIZE"
	rebaseVariable   = "SLURM_FARSNAP_WRITABLE_REBASE"

	// unsaved marks a job whose writes couldn't be copied out. The plug-in then fails its `srun`.
	unsaved = "farsnap:unsaved"

	// endCheckInterval is how soon a step that waits for a copy or a mark notices that its job was cancelled. Slurm drains a node on which that takes long.
	endCheckInterval = 5 * time.Second
	// abandonedCheckInterval is how often at most a node asks whether the jobs that have layers there still run.
	abandonedCheckInterval = 30 * time.Second
)

// writable is what a job was submitted with. Its steps on one node share a layer.
type writable struct {
	// Dir keeps the writes. It is os.DevNull if nothing does, and empty if the job has no layer.
	Dir    []byte `json:"dir,omitempty"`
	Size   string `json:"size,omitzero"`
	Rebase bool   `json:"rebase,omitzero"`
	// EachNode lets a job on several nodes have a layer on each, which nothing keeps.
	EachNode bool `json:"each_node,omitzero"`
}

// submittedWritable reads the environment of a prolog or an epilog.
func submittedWritable() writable {
	size := os.Getenv("SPANK_FARSNAP_WRITABLE_SIZE")
	return writable{
		Dir: []byte(os.Getenv("SPANK_FARSNAP_WRITABLE")), Size: size[:min(len(size), maxNameBytes)], Rebase: os.Getenv("SPANK_FARSNAP_WRITABLE_REBASE") == "1",
		EachNode: os.Getenv("SPANK_FARSNAP_WRITABLE_EACH_NODE") == "1",
	}
}

func (w writable) addVariables(flags map[string]string) {
	flags[writableVariable], flags[sizeVariable] = string(w.Dir), w.Size
	if w.Rebase {
		flags[rebaseVariable] = "1"
	}
	if w.EachNode {
		flags[eachNodeVariable] = "1"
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
	case w.EachNode && kept:
		return nil, errors.New("nothing can keep the layers of --farsnap-writable-each-node; leave out --farsnap-writable=DIR, and use --farsnap-results=PATH=DIR")
	case w.Rebase && !kept:
		return nil, errors.New("--farsnap-writable-rebase needs --farsnap-writable=DIR")
	case w.Size != "" && (len(w.Dir) == 0 || size <= 0):
		return nil, errors.New("--farsnap-writable-size needs --farsnap-writable, and a size such as 10GiB")
	case w.Size != "" && size < layer.MinSize:
		return nil, fmt.Errorf("--farsnap-writable-size is %d bytes; give at least %s, with its unit", int64(size), humanize.IBytes(layer.MinSize))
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
	if len(s.submitted.Keep) > 0 {
		r.Writable.Keep = s.submitted.Keep
	}
	r.Writable.JobFile, r.Writable.Run = recordPath(cfg, s.job, live), s.submitted.Run
	r.LookAhead = s.submitted.LookAhead // A step with options of its own would get another view than the layer lies over.
	if gids := r.Borrower.Gids; len(gids) > 0 && gids[len(gids)-1] != gids[0] {
		r.Borrower.Gids = append(slices.Clip(gids), gids[0]) // The agent takes the last for the primary group.
	}
	return nil
}

// nameRun tells this run of a writable job from its others.
func (r *record) nameRun(job queued) {
	if len(r.Writable.Dir) > 0 {
		r.Run = fmt.Sprint(job.pin, " ", job.whole(), " ", r.Submission, " ", job.restarts)
	}
}

// placeKept follows the links in the path of a job's directory, once. It reports whether this is the first step of a job that has one.
func (s *step) placeKept(ctx context.Context, cfg *config.Config, timeout time.Duration) (isFirst bool, err error) {
	r, err := loadRecord(cfg, s.job)
	dir := string(r.Writable.Dir)
	if err != nil || r.Own != "" || dir == "" || dir == os.DevNull {
		return false, nil //nolint:nilerr // The step reads the record again, and says what is wrong.
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	s.place, err = findPlace(ctx, dir, s.borrower)
	return true, err
}

// retireAbandoned makes up for the epilogs that Slurm skips on a node that was down. The agent then ends those jobs' layers.
func (s *step) retireAbandoned(ctx context.Context, cfg *config.Config) {
	var others []string
	checked := recordPath(cfg, "checked", "")
	entries, _ := os.ReadDir(filepath.Dir(checked)) // The next job tries again.
	for _, entry := range entries {
		if id, hasLayer := strings.CutSuffix(entry.Name(), live+layer.RunSuffix); hasLayer && id != s.job && exists(recordPath(cfg, id, live)) {
			others = append(others, id)
		}
	}
	if info, err := os.Stat(checked); len(others) == 0 || err == nil && time.Since(info.ModTime()).Abs() < abandonedCheckInterval {
		return
	}
	_ = os.WriteFile(checked, []byte(s.job), 0o600)
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	asked := time.Now()
	queue, err := readQueue(ctx, "--jobs="+strings.Join(append(others, s.job), ","))
	for _, id := range others {
		info, statErr := os.Stat(recordPath(cfg, id, live))
		isOld := statErr == nil && asked.Sub(info.ModTime()) > time.Second // No new run's prolog has come meanwhile.
		if job, listed := queue[id]; err == nil && isOld && (!listed || job.state == "PENDING" || hasRunAgain(cfg, id, job)) {
			_ = retire(cfg, id)
		}
	}
}

func hasRunAgain(cfg *config.Config, id string, job queued) bool {
	var r record
	if err := durable.LoadSince(recordPath(cfg, id, live), 1, recordFormat, &r); err != nil || job.state == "COMPLETING" {
		return false
	}
	return r.Run != "" && !strings.HasSuffix(r.Run, fmt.Sprint(" ", job.restarts))
}

// layerRequest waits for a copy only while that makes progress, so that no file server holds the node.
func (s *step) layerRequest(cfg *config.Config, startTimeout time.Duration) *pb.LayerRequest {
	return &pb.LayerRequest{JobFile: recordPath(cfg, s.job, live), EndedUnixNanos: time.Now().UnixNano(), PatienceNanos: int64(2 * startTimeout)}
}

// untilOver returns a context that ends with errJobOver once the controller says so.
func (s *step) untilOver(ctx context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for monitor.Sleep(ctx, endCheckInterval) {
			queue, err := readQueue(ctx, "--jobs="+s.job)
			if job, listed := queue[s.job]; err == nil && (!listed || job.state == "COMPLETING") {
				cancel(errJobOver)
			}
		}
	}()
	return ctx, cancel
}

var errJobOver = errors.New("the job is over")

// endLayer is for the epilog. It waits for the last copy, so that the job is complete only after that.
func (s *step) endLayer(ctx context.Context, cfg *config.Config, startTimeout time.Duration) error {
	if len(s.submitted.Writable.Dir) == 0 {
		return nil
	}
	report, err := agent.CallLayers(ctx, cfg, pb.LayersClient.End, s.layerRequest(cfg, startTimeout))
	if err == nil && report.Failure != "" {
		err = errors.New(report.Failure)
	}
	return err
}

// saveLayer is for the end of a step's last task on this node. The epilog would be too late to fail the job.
func (s *step) saveLayer(ctx context.Context, cfg *config.Config, agentTimeout time.Duration) error {
	request := s.layerRequest(cfg, agentTimeout)
	saving, stop := s.untilOver(ctx)
	defer stop(nil)
	report, err := agent.CallLayers(saving, cfg, pb.LayersClient.Save, request)
	for began := time.Now(); errors.Is(err, unix.ECONNREFUSED) && saving.Err() == nil && time.Since(began) < agentTimeout; {
		report, err = agent.CallLayers(saving, cfg, pb.LayersClient.Save, request)
	}
	if errors.Is(context.Cause(saving), errJobOver) { // The epilog waits for the copy.
		return nil
	} else if err != nil {
		err = fmt.Errorf("the job's writes aren't copied out yet (%w); the agent copies them when it can, and `farsnap layers` lists them until then", err)
	} else if err = job.JudgeLayer(io.Discard, report, ""); err == nil {
		return nil
	}
	markJob(ctx, s.job, unsaved)
	return err
}
