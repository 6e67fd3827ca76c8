package slurm

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
	"farsnap/internal/worker/layer"
)

const (
	recordFormat = 5
	// Slurm can skip the prolog of a requeued job that comes back while the node still
	// knows its credential, which is for minutes. So a record outlasts the epilog.
	afterlife = time.Hour
	// A record's file has one of these endings.
	live, retired = ".json", ".retired"
)

// record is what Slurm's controller has said about a job, as the prolog left it on one of
// the job's nodes. Nothing in it comes from a step.
type record struct {
	// Pin is the name that the job was submitted with, and may be empty. It is nil if
	// the plug-in didn't see the job submitted, as with scrontab.
	Pin       *string `json:"pin,omitempty"`
	Subtree   []byte  `json:"subtree,omitempty"`
	LookAhead bool    `json:"look_ahead,omitzero"`
	MaxAge    string  `json:"max_age,omitzero"`
	// Writable is absent before format 3.
	Writable writable   `json:"writable"`
	Results  jobResults `json:"results,omitzero"`
	// Submission is when the job was submitted, in Unix seconds, or 0 if that isn't known.
	// If the plug-in didn't see that, the node's first step fills it in.
	Submission uint64 `json:"submission,omitzero"`
	// Own names the job's own pin. The node's first step fills it in, so that later
	// ones needn't ask the controller.
	Own string `json:"own,omitempty"`
	// That step also names this run of a writable job.
	Run string `json:"run,omitzero"`
	// Keep is Writable.Dir without its links, as that step found it.
	Keep []byte `json:"keep,omitempty"`
}

func recordPath(cfg *config.Config, job, ending string) string {
	return filepath.Join(cfg.Agent.Dir, "slurm", job+ending)
}

func (r record) pinName() string {
	if r.Pin != nil && *r.Pin != "" {
		return *r.Pin
	}
	return r.Own
}

// variables returns the flags as the jobs that this one submits inherit them.
func (r record) variables() map[string]string {
	flags := map[string]string{subtreeVariable: string(r.Subtree), maxAgeVariable: r.MaxAge, resultsVariable: string(r.Results.Lines)}
	if r.Pin != nil {
		flags[pinVariable] = *r.Pin
	}
	if r.LookAhead {
		flags[lookAheadVariable] = "1"
	}
	r.Writable.addVariables(flags)
	maps.DeleteFunc(flags, func(_, value string) bool { return value == "" })
	return flags
}

func (r record) save(cfg *config.Config, job string) error {
	path := recordPath(cfg, job, live)
	// This may be the first to make agent.dir, through which users must pass.
	if err := os.MkdirAll(filepath.Dir(path), 0o711); err != nil {
		return err
	}
	return durable.Save(path, recordFormat, r)
}

// begin is the prolog.
func (r record) begin(cfg *config.Config, job string) error {
	_ = os.Remove(recordPath(cfg, job, live+layer.RunSuffix)) // Few jobs have had a layer here before.
	return r.save(cfg, job)
}

// retire is the epilog. It also removes the records that were retired long ago.
func retire(cfg *config.Config, job string) error {
	path := recordPath(cfg, job, live)
	dir := filepath.Dir(path)
	entries, _ := os.ReadDir(dir) // The next epilog tries again.
	for _, entry := range entries {
		unused := filepath.Ext(entry.Name()) == retired || entry.Name()[0] == '.' // A kill can leave a temporary file.
		if info, err := entry.Info(); err == nil && unused && time.Since(info.ModTime()) > afterlife {
			_ = os.Remove(filepath.Join(dir, entry.Name()))
			if path := recordPath(cfg, strings.TrimSuffix(entry.Name(), retired), live); !exists(path) {
				_ = os.Remove(path + layer.RunSuffix)
			}
		}
	}
	err := errors.Join(os.Chtimes(path, time.Time{}, time.Now()), os.Rename(path, recordPath(cfg, job, retired)))
	if errors.Is(err, fs.ErrNotExist) { // The job was cancelled before its prolog.
		return nil
	}
	return err
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

func loadRecord(cfg *config.Config, job string) (r record, err error) {
	if err = durable.LoadSince(recordPath(cfg, job, live), 1, recordFormat, &r); errors.Is(err, fs.ErrNotExist) {
		err = durable.LoadSince(recordPath(cfg, job, retired), 1, recordFormat, &r)
		r.Own = "" // It may have been that of a scrontab entry's last run.
		r.Results.Inodes, r.Results.Shown = nil, false
	}
	return r, err
}

// record returns the whole record of the step's job.
func (s *step) record(ctx context.Context, cfg *config.Config) (r record, err error) {
	if !s.alloc { // The prolog was told what some step asked for, not what the job did.
		return r, errors.New("slurm.conf lacks PrologFlags=Alloc; the administrator should add it and restart Slurm's daemons")
	}
	if r, err = loadRecord(cfg, s.job); err != nil {
		return r, fmt.Errorf("the prolog left no record of the job (%w); submit it again, or see slurmd's log", err)
	}
	if r.Own != "" {
		return r, nil
	}
	r.Keep = s.place.Path
	if err = s.identify(ctx, cfg, &r); errors.Is(err, errDoubtfulTie) || errors.Is(err, errSeveralNodes) {
		return r, err
	} else if err != nil {
		return r, outageError{err}
	}
	return r, r.save(cfg, s.job)
}

// identify asks the controller. SLURM_ARRAY_JOB_ID won't do: a job can inherit it from
// its submitter.
func (s *step) identify(ctx context.Context, cfg *config.Config, r *record) error {
	job, err := findJob(ctx, s.job)
	if err == nil {
		err = r.Writable.checkNodes(ctx, job)
	}
	if err == nil {
		s.retireAbandoned(ctx, cfg)
		r.nameRun(job)
	}
	if r.Own = job.pin; err != nil || r.Pin != nil {
		return err
	}
	cron, err := isCron(ctx, s.job)
	switch {
	case err != nil:
	case !cron:
		r.Submission, err = s.unseenSubmission(ctx, cfg, job)
	case job.state != "RUNNING": // Its count of restarts may already be that of the next run.
		err = fmt.Errorf("job %s isn't running", s.job)
	default:
		var run submitted
		run, err = readSubmitted(ctx, s.job, job.restarts)
		r.Own, r.Submission = runPinName(job.pin, job.restarts), run.unix
	}
	return err
}
