package slurm

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/site"
)

// The sweep gets a waiting job what it has asked for, a fresh snapshot and then its inputs, and lifts
// the hold that it was submitted with. Slurm's record of the job is the only state.

const (
	// unheldVariable says that any hold of the job's is for a purpose of the user's own.
	unheldVariable = "SLURM_FARSNAP_UNHELD"
	// tendedMark, in the AdminComment of a job without inputs, stands for warmedMark.
	tendedMark = "farsnap:tended"
	// maxCommands bounds those of Slurm's that run at once for waiting jobs.
	maxCommands = 8
)

// tender looks after the jobs that wait for farsnap.
type tender struct {
	cfg      *config.Config
	site     *site.Site
	commands *semaphore.Weighted
	turns    turns
	running  sync.WaitGroup

	mu   sync.Mutex
	jobs map[uint64]context.CancelFunc // all that have been looked at, and still wait
}

// tended is a job with all its tasks or components.
type tended struct {
	queued
	env      map[string]string
	commands *semaphore.Weighted
	waits    bool // its Comment says for what
}

// tend looks at the queue at each interval, and soon after a job is submitted that needs it, until ctx ends.
func tend(ctx context.Context, cfg *config.Config, s *site.Site, interval time.Duration) {
	t := &tender{cfg: cfg, site: s, commands: semaphore.NewWeighted(maxCommands), turns: turns{queues: map[uint32][]uint64{}}, jobs: map[uint64]context.CancelFunc{}}
	defer t.running.Wait()
	for news := (arrivals{}); ctx.Err() == nil; {
		began := time.Now()
		if err := t.look(ctx, &news); err != nil && ctx.Err() == nil {
			slog.Warn("can't list the waiting jobs; trying again", "error", err)
		}
		news.await(ctx, interval, time.Since(began))
	}
}

func (t *tender) look(life context.Context, news *arrivals) (err error) {
	ctx, cancel := context.WithTimeout(life, sweepTimeout)
	defer cancel()
	if _, news.stateDir, err = readConfig(ctx); err != nil {
		return err
	}
	news.any() // Those that come later are news, whether or not squeue lists them.
	queue, err := readQueue(ctx, "--states=PENDING")
	if err != nil {
		return err
	}
	waiting := map[uint64]queued{}
	for _, job := range queue {
		if job.restarts == 0 {
			waiting[job.leader] = job
		}
	}
	t.follow(life, news.stateDir, waiting)
	return nil
}

func needsTending(env map[string]string) bool {
	return env[seenVariable] != "" && (env[warmVariable] != "" || env[freshVariable] != "")
}

// follow takes the jobs that have yet to start, and gives up all others.
func (t *tender) follow(ctx context.Context, stateDir string, waiting map[uint64]queued) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, cancel := range t.jobs {
		if _, waits := waiting[id]; !waits {
			cancel()
			delete(t.jobs, id)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(waiting)) {
		if t.jobs[id] != nil {
			continue
		}
		job := &tended{queued: waiting[id], env: readEnvironment(stateDir, id), commands: t.commands}
		ctx, cancel := context.WithCancel(ctx)
		if t.jobs[id] = cancel; !needsTending(job.env) {
			continue
		}
		leave := func() {}
		if job.env[warmVariable] != "" {
			leave = t.turns.join(job.queued)
		}
		t.running.Go(func() {
			err := t.serve(ctx, job)
			leave()
			job.withdraw(ctx)
			t.mu.Lock()
			defer t.mu.Unlock()
			if err != nil && ctx.Err() == nil {
				slog.Warn("can't tend a waiting job; trying again", "job", id, "error", err)
				cancel()
				delete(t.jobs, id)
			}
		})
	}
}

// serve fails only if Slurm's commands do. It marks the job last, so that a sweep which dies leaves none held.
func (t *tender) serve(ctx context.Context, job *tended) error {
	var marks string
	err := job.do(ctx, func(id string) (err error) {
		marks, err = readMarks(ctx, id)
		return err
	})
	if err != nil || strings.Contains(marks, warmedMark) || strings.Contains(marks, tendedMark) {
		return err
	}
	done := tendedMark
	mayRun, err := t.freshen(ctx, job, marks)
	if err == nil && mayRun && job.env[warmVariable] != "" {
		done, err = warmedMark, t.warm(ctx, job)
	}
	if err == nil && job.env[unheldVariable] == "" {
		err = job.release(ctx)
	}
	if err != nil {
		return err
	}
	return job.mark(ctx, done)
}

// do runs Slurm's commands for the job.
func (j *tended) do(ctx context.Context, commands func(id string) error) error {
	if err := j.commands.Acquire(ctx, 1); err != nil {
		return err
	}
	defer j.commands.Release(1)
	return commands(fmt.Sprint(j.leader))
}

func (j *tended) mark(ctx context.Context, mark string) error {
	return j.do(ctx, func(id string) error { return addComment(ctx, id, queued{handle: id}, mark) })
}

func (j *tended) release(ctx context.Context) error {
	return j.do(ctx, func(id string) error {
		records, err := command(ctx, "squeue", "--all", "--local", "--noheader", "--jobs="+id, "--Format=SubmitTime: ,LastSchedEval: ,RestartCnt: ,Reason: ")
		if err == nil && hasOnlyItsFirstHold(records) {
			_, err = command(ctx, "scontrol", "release", id)
		}
		return err
	})
}

// toldText is farsnap's part of a job's Comment. It follows the user's own.
var toldText = regexp.MustCompile(`(?s) ?\[farsnap: (.*)\]$`)

// tell puts a text in the job's Comment, in place of the last. An empty one leaves the Comment as the user wrote it.
func (j *tended) tell(ctx context.Context, text string) error {
	return j.do(ctx, func(id string) error {
		old, err := readComment(ctx, id)
		comment := toldText.ReplaceAllString(old, "")
		if text != "" {
			comment = strings.TrimPrefix(comment+" [farsnap: "+text+"]", " ")
		}
		if err == nil && comment != old {
			_, err = command(ctx, "scontrol", "update", "JobId="+id, "Comment="+comment)
		}
		return err
	})
}

// sayWhy is tell for a wait, which goes on if that fails.
func (j *tended) sayWhy(ctx context.Context, text string) {
	j.waits = true
	if err := j.tell(ctx, text); err != nil && ctx.Err() == nil {
		slog.Warn("can't tell a job why it waits", "job", j.leader, "error", err)
	}
}

// withdraw takes back what sayWhy has said to a job that has started or ended without waiting.
func (j *tended) withdraw(ctx context.Context) {
	if j.waits {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), checkTimeout)
		defer cancel()
		_ = j.tell(ctx, "") // Slurm refuses for one that has ended.
	}
}

// readComment returns that of the job's first task or component.
func readComment(ctx context.Context, id string) (string, error) {
	output, err := command(ctx, "squeue", "--all", "--local", "--noheader", "--jobs="+id, "--Format=comment:"+endOfComment)
	if comment, _, _ := strings.Cut(output, endOfComment); comment != "(null)" {
		return comment, err
	}
	return "", err
}

// readMarks returns the AdminComments of all the job's tasks or components.
func readMarks(ctx context.Context, id string) (string, error) {
	return command(ctx, "squeue", "--all", "--local", "--noheader", "--jobs="+id, "--Format=admin_comment: ")
}

// hasOnlyItsFirstHold reads the records of a job's tasks or components. Root could lift an administrator's hold too, or a later
// one of the user's. Slurm's schedulers pass over a held job, so one that they have looked at since its submission was released.
func hasOnlyItsFirstHold(records string) bool {
	for line := range strings.Lines(records) {
		var submitted, considered, restarts int64
		_, _ = fmt.Sscan(line, &submitted, &considered, &restarts)                               // Without that proof, no job is left held.
		if strings.Contains(line, "JobHeldUser") && (considered > submitted+1 || restarts > 0) { // A submission reads the clock for each.
			return false
		}
	}
	return strings.Contains(records, "JobHeldUser") && !strings.Contains(records, "JobHeldAdmin")
}
