package slurm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/agent"
	"farsnap/internal/worker/local"
	"farsnap/internal/worker/warm"
)

// The sweep makes a rule of each waiting job's inputs, and tells the leading catalog node which rules jobs
// wait for. That fetches them in turn. See journal/input-queue.md.

const (
	announceInterval, announceTimeout = 500 * time.Millisecond, 10 * time.Second
	// A job's Comment changes at most every tellInterval, and those of all jobs every tellSpacing.
	tellInterval, tellSpacing = 3 * time.Second, 200 * time.Millisecond
	// failingTime is how long a job waits for a rule that fails, and gets no further.
	failingTime = 10 * time.Minute
	// roomInterval is how often a job that waits for room tries again, though its user has freed none.
	roomInterval = 5 * time.Minute
	// maxJobsNamed is of one input, in `status`.
	maxJobsNamed = 10
)

// These are for a job's Comment, which all users can read.
var (
	errCold     = errors.New("not all that --farsnap-warm names could be warmed; `farsnap warm` with those paths says why")
	errUnfit    = errors.New("what --farsnap-warm names doesn't fit in the room that the stores keep for you, so it was fetched and may be evicted; see `farsnap keep --list`")
	errTooLarge = errors.New("what --farsnap-warm names doesn't fit in the stores, so it was passed over; have the job use `farsnap order`")
)

// line is the jobs that wait for their inputs. tender.mu guards it.
type line struct {
	jobs     map[*tended]bool
	rules    map[string]*madeRule // by key
	listed   bool                 // those of earlier sweeps are among them
	listedAt time.Time            // when the last list was asked for
	freed    map[uint32]int       // how many of each user's have gone
	wake     chan struct{}

	asked, answered uint64                     // calls to the leader
	reports         map[string]*pb.InputReport // of the last answer, by key
	snapshot        uint64                     // likewise
}

type madeRule struct {
	uid      uint32
	firstJob uint64    // that needs it; 0 if none does
	made     time.Time // by this sweep, which has then seen its paths; otherwise zero
	lack     error     // some of those name nothing, and are left out
	seenIn   uint64    // the newest snapshot just before that
}

// servesIn reports whether another job can do with the rule. A later snapshot may have the paths that it lacks.
func (r *madeRule) servesIn(snapshot uint64) bool {
	return r != nil && !r.made.IsZero() && (r.lack == nil || r.seenIn == snapshot)
}

func newLine() line {
	return line{jobs: map[*tended]bool{}, rules: map[string]*madeRule{}, freed: map[uint32]int{}, wake: make(chan struct{}, 1)}
}

// announce tells the leader of the line for as long as that has jobs, and once more.
func (t *tender) announce(ctx context.Context) {
	for told := false; t.mu.Await(ctx, func() bool { return told || len(t.line.jobs) > 0 }); {
		queue, call := t.nextQueue()
		attempt, cancel := context.WithTimeout(ctx, announceTimeout)
		reply, err := pb.NewRulesClient(t.site).Queue(attempt, queue)
		if cancel(); err == nil {
			reports := map[string]*pb.InputReport{}
			for _, r := range reply.Inputs {
				reports[r.Input.RuleKey()] = r
			}
			t.mu.Update(func() { t.line.answered, t.line.reports, t.line.snapshot = call, reports, reply.Snapshot })
		} else if ctx.Err() == nil {
			slog.Warn("can't ask for the waiting jobs' inputs; trying again", "error", err)
		}
		told = len(queue.Inputs) > 0
		select {
		case <-t.line.wake:
		case <-time.After(announceInterval):
		case <-ctx.Done():
		}
	}
}

func (t *tender) nextQueue() (_ *pb.InputQueue, call uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	queue, byKey := &pb.InputQueue{Cluster: t.cluster}, map[string]*pb.Input{}
	for _, job := range slices.SortedFunc(maps.Keys(t.line.jobs), inSlurmsOrder) {
		key := job.input.RuleKey()
		if byKey[key] == nil {
			byKey[key] = &pb.Input{Uid: job.uid, Name: job.input.Name}
			queue.Inputs = append(queue.Inputs, byKey[key])
		}
		if in := byKey[key]; len(in.Jobs) < maxJobsNamed {
			in.Jobs = append(in.Jobs, job.leader)
		}
	}
	t.line.asked++
	return queue, t.line.asked
}

// hear returns the leader's word on a job's rule, by a call that begins after this one. That is nil if there is no such rule.
func (t *tender) hear(ctx context.Context, job *tended, hurry bool) (report *pb.InputReport, snapshot uint64, _ error) {
	var call uint64
	t.mu.Lock()
	if call = t.line.asked + 1; hurry {
		monitor.Signal(t.line.wake)
	}
	t.mu.Unlock()
	heard := func() bool {
		report, snapshot = t.line.reports[job.input.RuleKey()], t.line.snapshot
		return t.line.answered >= call
	}
	if !t.mu.AwaitFor(ctx, announceTimeout, heard) && ctx.Err() == nil {
		job.sayWhy(ctx, "waiting for its inputs: the catalog nodes don't answer")
		t.mu.Await(ctx, heard)
	}
	return report, snapshot, ctx.Err()
}

// warm returns once the job's inputs are hydrated, or can't be. It never waits for room, since the job that has that may be waiting for this one.
// It reports whether they have found none, and fails only if the job can't be told the outcome.
func (t *tender) warm(ctx context.Context, job *tended) (unprotected bool, _ error) {
	gids, failure := groupsOf(ctx, job.uid)
	if failure == nil {
		text := job.env[warmVariable]
		job.user, job.paths = &local.Caller{UID: job.uid, GIDs: gids}, strings.Split(text[:min(len(text), maxInputBytes)], "\n")
		if job.env[freshVariable] != "" {
			job.turn <- t.admissions.join(job)
		}
		failure = t.fetch(ctx, job)
		// A rule has the newest snapshot's files. The job will make any other pin on that.
		pin := t.livePinOf(ctx, job)
		if unprotected = errors.Is(failure, errUnfit); unprotected || pin != "" {
			failure = t.warms.join(job).take(ctx, func() error { return t.warmPlainly(ctx, job, pin) })
		}
	}
	switch {
	case ctx.Err() != nil:
		return false, ctx.Err()
	case failure == nil && unprotected:
		return true, job.conclude(ctx, errUnfit.Error(), "")
	case failure == nil:
		return false, job.conclude(ctx, "", "")
	}
	slog.Warn("not all of a job's inputs could be warmed", "job", job.leader, "error", failure)
	if errors.Is(failure, errTooLarge) {
		return false, job.conclude(ctx, errTooLarge.Error(), coldMark)
	}
	return false, job.conclude(ctx, "", coldMark) // The job can fetch for itself.
}

// livePinOf returns the name that the job was submitted with, if that has a pin.
func (t *tender) livePinOf(ctx context.Context, job *tended) string {
	if pin := submissionOf(job.env).name; pin != "" {
		if state, _ := t.site.Control().Find(ctx, &pb.FindRequest{Name: pin, Uid: job.uid}); state.GetLive() {
			return pin
		}
	}
	return ""
}

// warmPlainly does what `farsnap warm` would, but gives up on what would push out its own start.
func (t *tender) warmPlainly(life context.Context, job *tended, pin string) error {
	ctx, stop := context.WithCancelCause(life)
	defer stop(nil)
	toldAt := time.Now()
	err := agent.WarmAs(ctx, t.cfg, job.user, pin, job.paths, func(r warm.Report) {
		if r.ExceedsStores {
			stop(errTooLarge)
		} else if time.Since(toldAt) >= tellInterval {
			toldAt = time.Now()
			job.sayWhy(life, plainProgressOf(r))
		}
	})
	return cmp.Or(context.Cause(ctx), err)
}

func plainProgressOf(r warm.Report) string {
	if !r.Counted || r.Bytes == 0 {
		return "fetching its inputs outside the queue"
	}
	return fmt.Sprintf("inputs %d%% fetched, outside the queue", int(100*float64(r.DoneBytes)/float64(r.Bytes)))
}

// protectLater gets a job that is still queued a rule, if earlier jobs of its user free the room.
func (t *tender) protectLater(ctx context.Context, job *tended) {
	for err := errUnfit; errors.Is(err, errUnfit); {
		waits := false
		t.mu.Update(func() {
			waits = t.line.roomMayCome(job)
			job.noRoom = waits
		})
		if !waits {
			return
		} else if err = t.fetch(ctx, job); err == nil {
			_ = job.conclude(ctx, "", "") // The job may have started.
		}
	}
}

// fetch gets the job a rule in its next turn, and waits until that is kept.
func (t *tender) fetch(ctx context.Context, job *tended) (err error) {
	defer t.mu.Update(func() { delete(t.line.jobs, job) })
	var rule *madeRule
	select {
	case turn := <-job.turn:
		err = turn.take(ctx, func() (err error) {
			rule, err = t.admit(ctx, job)
			return err
		})
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		return err
	}
	return cmp.Or(t.awaitKept(ctx, job), rule.lack)
}

// admit makes the job's rule, unless another job's will do. The leader hears first that a job waits for it.
func (t *tender) admit(ctx context.Context, job *tended) (rule *madeRule, _ error) {
	key := job.input.RuleKey()
	t.mu.Update(func() {
		t.line.jobs[job], rule = true, t.line.rules[key]
		job.tried, job.triedAt = t.line.roomOf(job.uid), time.Now()
	})
	heard, snapshot, err := t.hear(ctx, job, true)
	if err != nil || heard != nil && rule.servesIn(snapshot) {
		return rule, err
	}
	report, err := agent.KeepAs(ctx, t.cfg, job.user, job.input.Name, job.paths)
	if status.Code(err) == codes.FailedPrecondition {
		return nil, fmt.Errorf("%w: %w", errUnfit, err)
	} else if err != nil {
		return nil, err
	}
	if rule = (&madeRule{uid: job.uid, firstJob: job.leader, made: time.Now(), seenIn: snapshot}); report.BadLines > 0 {
		rule.lack = errors.New(strings.Join(report.FirstBadLines, "; "))
	}
	t.mu.Update(func() { t.line.rules[key] = rule })
	return rule, nil
}

// awaitKept tells the job how far its rule has come, until that has the files that it had at first.
func (t *tender) awaitKept(ctx context.Context, job *tended) error {
	var since uint64
	var percent int32
	toldAt, sound := time.Now(), time.Now()
	for {
		r, snapshot, err := t.hear(ctx, job, since == 0)
		if since = cmp.Or(since, snapshot); err != nil {
			return err
		} else if r == nil {
			return errors.New("its rule has been removed")
		}
		if r.Problem == nil || r.Percent != percent {
			percent, sound = r.Percent, time.Now()
		}
		switch {
		case r.State == pb.RuleState_RULE_STATE_UNFIT:
			return fmt.Errorf("%w: %s", errUnfit, r.Problem.GetWhat())
		case r.Problem != nil && (r.KeptIn >= since || time.Since(sound) > failingTime):
			return errors.New(r.Problem.What)
		case r.State == pb.RuleState_RULE_STATE_KEPT || r.KeptIn > since:
			return nil
		}
		t.mu.Lock()
		rest := max(tellInterval, time.Duration(len(t.line.jobs))*tellSpacing)
		t.mu.Unlock()
		if text := progressOf(r, time.Now()); text != job.said && time.Since(toldAt) >= rest {
			toldAt = time.Now()
			job.sayWhy(ctx, text)
		}
	}
}

func progressOf(r *pb.InputReport, now time.Time) string {
	if r.State == pb.RuleState_RULE_STATE_COUNTING {
		return "counting its inputs"
	}
	text := fmt.Sprintf("inputs %d%% fetched", r.Percent)
	if r.Ahead > 0 {
		text += fmt.Sprintf(", %d ahead in the queue", r.Ahead)
	}
	ready := now.Add(time.Duration(min(r.Seconds, 1e9)*float64(time.Second)) + time.Minute - 1) // The format rounds down.
	switch {
	case r.Seconds == 0:
		return text + "; nothing is arriving"
	case ready.Sub(now) < 20*time.Hour:
		return text + ", ready by about " + ready.Format("15:04")
	}
	return text + ", ready by about " + ready.Format("Jan 2 15:04")
}
