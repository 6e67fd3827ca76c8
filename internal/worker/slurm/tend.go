package slurm

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
	"farsnap/internal/worker/local"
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
	heldFor  time.Duration // see SweepOptions
	commands *semaphore.Weighted
	running  sync.WaitGroup
	// A user's rules are made one after another, so that their first job gets room first. So are their warms without a rule, to bound the sweep's memory.
	admissions, warms turns

	mu      monitor.Monitor
	cluster string
	jobs    map[uint64]*tended // all in the queue, by leader
	line    line
}

// tended is a job with all its tasks or components.
type tended struct {
	uid      uint32
	leader   uint64
	env      map[string]string
	input    *pb.Input // nil if it names none
	commands *semaphore.Weighted
	said     string // what its Comment says that it waits for, if anything
	// warm sets these.
	user  *local.Caller
	paths []string

	// tender.mu guards the rest.
	listed    queued             // a record that waits, if it has one
	stop      context.CancelFunc // nil unless the sweep has taken it up
	busy      bool               // and isn't done with it
	heldSince time.Time          // for another reason than that; zero if it isn't
	lapsed    bool               // for so long that its inputs lose their protection
	tried     room               // when it last asked for a rule
	triedAt   time.Time
	noRoom    bool      // it waits for some
	turn      chan turn // for its next try
}

// tend looks at the queue at each interval, and soon after a job is submitted that needs it, until ctx ends.
func tend(ctx context.Context, cfg *config.Config, s *site.Site, options SweepOptions) {
	t := &tender{cfg: cfg, site: s, heldFor: options.HeldFor, commands: semaphore.NewWeighted(maxCommands), jobs: map[uint64]*tended{}, line: newLine()}
	defer t.running.Wait()
	t.running.Go(func() { t.announce(ctx) })
	for news := (arrivals{}); ctx.Err() == nil; {
		took, err := t.look(ctx, &news)
		if err != nil && ctx.Err() == nil {
			slog.Warn("can't look after the waiting jobs; trying again", "error", err)
		}
		news.await(ctx, options.Interval, took)
	}
}

// look returns how long the controller took to list its queue.
func (t *tender) look(life context.Context, news *arrivals) (took time.Duration, err error) {
	ctx, cancel := context.WithTimeout(life, sweepTimeout)
	defer cancel()
	cluster, stateDir, err := readConfig(ctx)
	if err != nil {
		return 0, err
	}
	rules := t.listRules(ctx) // A job is in the queue before it gets a rule, so one that is missing from it has finished.
	news.stateDir = stateDir
	news.any() // Those that come later are news, whether or not squeue lists them.
	began := time.Now()
	queue, err := readQueue(ctx)
	if took = time.Since(began); err != nil {
		return took, err
	}
	t.note(cluster, stateDir, queue)
	err = t.dropRules(ctx, rules)
	t.follow(life)
	return took, err
}

func needsTending(env map[string]string) bool {
	return env[seenVariable] != "" && (env[warmVariable] != "" || env[freshVariable] != "")
}

// isUnstarted is true of an array while any of its tasks is.
func (job queued) isUnstarted() bool { return job.state == "PENDING" && job.restarts == 0 }

// isHeld goes by the priority, since a hold that comes with a requeue has a reason of its own.
func (job queued) isHeld() bool {
	return job.state == "SPECIAL_EXIT" || job.state == "PENDING" && (job.priority == 0 || job.reason == "DependencyNeverSatisfied")
}

// inSlurmsOrder compares two jobs of one user.
func inSlurmsOrder(a, b *tended) int {
	return cmp.Or(cmp.Compare(b.listed.priority, a.listed.priority), cmp.Compare(a.listed.nice, b.listed.nice), cmp.Compare(a.leader, b.leader))
}

// note takes in the queue, and gives up the jobs that no longer wait.
func (t *tender) note(cluster, stateDir string, queue map[string]queued) {
	listed, free := map[uint64]queued{}, map[uint64]bool{}
	for _, job := range queue {
		if !listed[job.leader].isUnstarted() {
			listed[job.leader] = job
		}
		free[job.leader] = free[job.leader] || !job.isHeld()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.cluster = cluster
	for id, job := range t.jobs {
		if job.stop != nil && !listed[id].isUnstarted() {
			job.stop()
		}
		if _, stays := listed[id]; !stays {
			delete(t.jobs, id)
		}
	}
	for id, record := range listed {
		job := t.jobs[id]
		if job == nil {
			job = &tended{uid: record.uid, leader: id, env: readEnvironment(stateDir, id), commands: t.commands, turn: make(chan turn, 1)}
			job.input, t.jobs[id] = inputOf(cluster, job), job
		}
		switch job.listed = record; {
		case free[id] || job.busy:
			job.heldSince, job.lapsed = time.Time{}, false
		case job.heldSince.IsZero(): // The sweep may have released it just now.
			job.heldSince = time.Now()
		default:
			job.lapsed = time.Since(job.heldSince) >= t.heldFor
		}
	}
}

// follow takes up the new jobs, and has those that wait for room try again if their user's rules have freed some.
func (t *tender) follow(ctx context.Context) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, job := range slices.SortedFunc(maps.Values(t.jobs), inSlurmsOrder) {
		switch {
		case !job.listed.isUnstarted() || !needsTending(job.env):
		case job.stop == nil:
			if job.input != nil && job.env[freshVariable] == "" {
				job.turn <- t.admissions.join(job)
			}
			t.takeUpLocked(ctx, job)
		case job.noRoom && (job.tried != t.line.roomOf(job.uid) || time.Since(job.triedAt) > roomInterval):
			job.noRoom = false
			job.turn <- t.admissions.join(job)
		}
	}
}

func (t *tender) takeUpLocked(ctx context.Context, job *tended) {
	ctx, stop := context.WithCancel(ctx)
	job.stop, job.busy, job.heldSince = stop, true, time.Time{}
	t.running.Go(func() {
		defer stop()
		err := t.serve(ctx, job)
		job.withdraw(ctx)
		t.mu.Lock()
		defer t.mu.Unlock()
		if job.busy, job.noRoom = false, false; len(job.turn) > 0 {
			(<-job.turn).leave()
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("can't tend a waiting job; trying again", "job", job.leader, "error", err)
			job.stop = nil
		}
	})
}

// serve fails only if Slurm's commands do. It marks the job after its release, so that a sweep which dies leaves none held.
func (t *tender) serve(ctx context.Context, job *tended) error {
	var marks string
	err := job.do(ctx, func(id string) (err error) {
		marks, err = readMarks(ctx, id)
		return err
	})
	if err != nil || strings.Contains(marks, warmedMark) || strings.Contains(marks, tendedMark) {
		return err
	}
	done, unprotected := tendedMark, false
	mayRun, err := t.freshen(ctx, job, marks)
	if err == nil && mayRun && job.input != nil {
		done = warmedMark
		unprotected, err = t.warm(ctx, job)
	}
	if err == nil && job.env[unheldVariable] == "" {
		err = job.release(ctx)
	}
	if err != nil {
		return err
	}
	marking, cancel := context.WithTimeout(context.WithoutCancel(ctx), sweepTimeout) // The job may have started by now.
	defer cancel()
	if err = job.mark(marking, done); err == nil && unprotected {
		t.protectLater(ctx, job)
	}
	return err
}
