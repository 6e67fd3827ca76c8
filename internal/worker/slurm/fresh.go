package slurm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/worker/agent"
	"farsnap/internal/worker/fresh"
)

// This file serves --farsnap-fresh. The plug-in submits a batch job held, and the sweep waits for it. Only the
// mark that the sweep then leaves shows that it has: a script that starts without one does its own waiting.

const (
	freshVariable = "SLURM_FARSNAP_FRESH"
	bareFresh     = "default" // its value for the flag without one

	// staleMark, in a job's AdminComment, says that its time ran out. Its Comment says why.
	staleMark = "farsnap:stale"
)

// freshMark, in a job's AdminComment, comes before the number of the snapshot that it has waited for in a tree.
func freshMark(tree int) string {
	if tree == 0 {
		return "farsnap:fresh="
	}
	return fmt.Sprintf("farsnap:fresh_%d=", tree+1)
}

// markedFresh returns that number, or 0.
func markedFresh(marks string, tree int) (number uint64) {
	if match := regexp.MustCompile(freshMark(tree) + `(\d+)`).FindStringSubmatch(marks); match != nil {
		number, _ = strconv.ParseUint(match[1], 10, 64)
	}
	return number
}

// freshLimit returns 0 for a job without the flag.
func freshLimit(env map[string]string) (time.Duration, error) {
	switch text := env[freshVariable]; text {
	case "":
		return 0, nil
	case bareFresh:
		return fresh.DefaultLimit, nil
	default:
		limit, err := fresh.ParseLimit(text[:min(len(text), maxNameBytes)])
		if err != nil {
			return 0, fmt.Errorf("--farsnap-fresh: %w", err)
		}
		return limit, nil
	}
}

// checkFreshName refuses a live pin to sbatch, if this machine has an agent to ask. The job's start checks again.
func (s *step) checkFreshName(ctx context.Context, loadConfig func() (*config.Config, error)) error {
	if !s.batch || s.env[freshVariable] == "" || s.env[pinVariable] == "" {
		return nil
	}
	if cfg, err := loadConfig(); err == nil {
		if conn, err := agent.Destination(cfg); err == nil {
			defer conn.Close()
			ctx, cancel := context.WithTimeout(ctx, checkTimeout)
			defer cancel()
			return freshError(fresh.CheckName(ctx, conn, s.env[pinVariable], uint32(os.Getuid())))
		}
	}
	return nil
}

func freshError(err error) error {
	if err != nil {
		return fmt.Errorf("--farsnap-fresh: %w", err)
	}
	return nil
}

// freshenBeforeQueueing does the waiting of srun and salloc. A name that is still free after it can only get that snapshot or a later one.
func (s *step) freshenBeforeQueueing(ctx context.Context, cfg *config.Config) error {
	limit, err := freshLimit(s.env)
	if err != nil {
		return err
	}
	conn, err := agent.Destination(cfg)
	if err != nil {
		return freshError(err)
	}
	defer conn.Close()
	r := fresh.Request{Pin: s.env[pinVariable], UID: uint32(os.Getuid()), Limit: limit, Say: func(string) {}}
	if s.adviceFD != 0 && !s.quiet {
		r.Say = fresh.Printer(os.NewFile(uintptr(s.adviceFD), "stderr"))
	}
	if _, err = fresh.Await(ctx, conn, r); err == nil {
		err = fresh.CheckName(ctx, conn, r.Pin, r.UID)
	}
	return freshError(err)
}

// freshen waits for a queued job's snapshot, unless its marks show that a sweep has. A job that may not run is to be released all the same, to fail with a log.
func (t *tender) freshen(ctx context.Context, job *tended, marks string) (mayRun bool, _ error) {
	limit, err := freshLimit(job.env)
	if stale := strings.Contains(marks, staleMark); stale || limit == 0 || markedFresh(marks, 0) > 0 {
		return !stale && err == nil, nil
	}
	number, failure := fresh.Await(ctx, t.site, fresh.Request{Limit: limit, Say: func(why string) { job.sayWhy(ctx, "waiting for a fresh snapshot: "+why) }})
	text, mark := "", fmt.Sprint(freshMark(0), number)
	if failure != nil {
		text, mark = failure.Error(), staleMark
	}
	return failure == nil, job.conclude(ctx, text, mark)
}

// requireFresh finds the snapshot that a script has waited for. It waits now if the job was released early, and for each tree but the first.
func (s *step) requireFresh(ctx context.Context, cfg *config.Config, timeout time.Duration) error {
	limit, err := freshLimit(s.env)
	if !s.batch || limit == 0 {
		return err
	}
	asking, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	marks, err := readMarks(asking, s.job)
	if err != nil {
		return outageError{err}
	} else if s.fresh = markedFresh(marks, s.tree); s.fresh > 0 {
		return nil
	}
	if strings.Contains(marks, staleMark) {
		return freshError(errors.New(cmp.Or(readTold(asking, s.job), "no fresh snapshot came in time") + "; submit the job again"))
	}
	agent.AwaitRestart(ctx, cfg)
	conn, err := agent.Destination(cfg)
	if err != nil {
		return outageError{err}
	}
	defer conn.Close()
	if s.fresh, err = fresh.Await(ctx, conn, fresh.Request{Limit: min(limit, timeout), Say: func(string) {}}); err != nil {
		return freshError(fmt.Errorf("%w; submit the job again", err))
	}
	markJob(ctx, s.job, fmt.Sprint(freshMark(s.tree), s.fresh)) // for its later runs
	return nil
}
