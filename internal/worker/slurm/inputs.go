package slurm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/abspath"
	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/agent"
	"farsnap/internal/worker/local"
	"farsnap/internal/worker/mounts"
)

// This file serves --farsnap-warm. The sweep warms a waiting job's inputs with its user's rights, and then
// lifts the hold that it was submitted with. Slurm's record of the job is the only state: see journal/queued-inputs.md.

const (
	warmVariable  = "SLURM_FARSNAP_WARM"
	globSigns     = `*?[{\`
	maxInputBytes = 8 << 10
	// unheldVariable says that the job was submitted without --hold, so that any hold is for another purpose.
	unheldVariable = "SLURM_FARSNAP_UNHELD"

	// These go in a job's AdminComment.
	warmedMark = "farsnap:warmed"
	coldMark   = "farsnap:cold"
)

// inputsOf reads the plug-in's list. A path at which jobs see the tree becomes one from its top.
func inputsOf(lines string, trees ...string) (_ string, err error) {
	if lines == "" {
		return "", nil
	}
	paths, at := strings.Split(lines, "\n"), trees[0]
	for i, given := range paths {
		if slices.ContainsFunc(trees[1:], func(other string) bool { return abspath.Within(given, other) }) {
			return "", fmt.Errorf("--farsnap-warm is only for the tree at %s; fetch %.300q with `farsnap warm` and its own tree's --config", at, given)
		}
		if paths[i], err = fromHere(given, at); err != nil {
			return "", err
		}
		if within := subtreesOf(paths[i], at).Paths()[0]; within != paths[i] {
			paths[i] = cmp.Or(strings.TrimLeft(within, "/"), "/")
		}
		if !filepath.IsLocal("./" + paths[i]) {
			return "", fmt.Errorf("--farsnap-warm: %.300q leads out of the tree; give a path from its top", given)
		}
	}
	if lines = strings.Join(paths, "\n"); len(lines) > maxInputBytes {
		return "", fmt.Errorf("--farsnap-warm: the paths may have %d bytes in all; give directories or globs", maxInputBytes)
	}
	return lines, nil
}

// fromHere makes a path absolute if the job is submitted from within a view, and the path begins with a name that is there.
func fromHere(path, at string) (string, error) {
	first, _, _ := strings.Cut(path, "/")
	if first == "" || !isInView(".") || !strings.ContainsAny(first, globSigns) && !exists(first) {
		return path, nil
	}
	here, err := unix.Getwd()
	if err != nil || !strings.HasPrefix(here+"/", filepath.Clean(at)+"/") || strings.ContainsAny(here, globSigns+"\n") {
		return "", fmt.Errorf("--farsnap-warm: %.300q could start from this directory or from the tree's top; give the whole path, beginning with %s", path, at)
	}
	return here + "/" + path, nil
}

func isInView(path string) bool {
	dir, err := mounts.OpenDir(path)
	if err != nil {
		return false
	}
	defer dir.Close()
	spot, _ := mounts.Inspect(dir) // No view has an unknown mount.
	table, _ := mounts.Read()
	return table.ViewOrUnder(spot.Mount) != ""
}

// warmer takes each user's jobs in turn, so that their first starts early. That also bounds its memory.
// Users don't take turns with each other, since a warm may wait for the link for hours.
type warmer struct {
	cfg     *config.Config
	running sync.WaitGroup

	mu     sync.Mutex
	jobs   map[uint64]context.CancelFunc // all that have been looked at, and still wait
	queues map[uint32][]func()           // by user; the first is under way
}

func newWarmer(cfg *config.Config) *warmer {
	return &warmer{cfg: cfg, jobs: map[uint64]context.CancelFunc{}, queues: map[uint32][]func(){}}
}

// withWaitingArrays adds the arrays in which only some tasks have started to the jobs that haven't.
func withWaitingArrays(untied, queue map[string]queued) map[string]queued {
	waiting := maps.Clone(untied)
	for _, job := range queue {
		if job.isTask && job.state == "PENDING" && job.restarts == 0 {
			waiting[job.pin] = job
		}
	}
	return waiting
}

// follow takes the jobs that have yet to start, and gives up the warms of all others.
func (w *warmer) follow(ctx context.Context, stateDir string, waiting map[string]queued, pins []*pb.Pin) {
	byID := map[uint64]queued{}
	for _, job := range waiting {
		byID[job.leader] = job
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for id, cancel := range w.jobs {
		if _, waits := byID[id]; !waits {
			cancel()
			delete(w.jobs, id)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(byID)) {
		if w.jobs[id] != nil {
			continue
		}
		job, env := byID[id], readEnvironment(stateDir, id)
		ctx, cancel := context.WithCancel(ctx)
		if w.jobs[id] = cancel; env[warmVariable] == "" || env[seenVariable] == "" {
			continue
		}
		pin := submissionOf(env).name
		if !slices.ContainsFunc(pins, func(p *pb.Pin) bool { return pin != "" && p.IsNamed(pin, job.uid) }) {
			pin = "" // The job will make it, on the newest snapshot.
		}
		if w.queues[job.uid] = append(w.queues[job.uid], func() { w.serve(ctx, job, pin, env) }); len(w.queues[job.uid]) == 1 {
			w.running.Go(func() { w.work(job.uid) })
		}
	}
}

func (w *warmer) work(uid uint32) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for ; len(w.queues[uid]) > 0; w.queues[uid] = w.queues[uid][1:] {
		next := w.queues[uid][0]
		w.mu.Unlock()
		next()
		w.mu.Lock()
	}
	delete(w.queues, uid)
}

// serve leaves a job to the next sweep if Slurm's commands fail.
func (w *warmer) serve(ctx context.Context, job queued, pin string, env map[string]string) {
	if err := w.warm(ctx, job, pin, env); err != nil && ctx.Err() == nil {
		slog.Warn("can't tend a job that names its inputs; trying again", "job", job.leader, "error", err)
		w.mu.Lock()
		defer w.mu.Unlock()
		if ctx.Err() == nil {
			w.jobs[job.leader]()
			delete(w.jobs, job.leader)
		}
	}
}

func (w *warmer) warm(ctx context.Context, job queued, pin string, env map[string]string) error {
	id, inputs := fmt.Sprint(job.leader), env[warmVariable]
	whole := queued{handle: id} // with all tasks or components
	if done, err := isMarked(ctx, id, warmedMark); done || err != nil {
		return err
	}
	gids, failure := groupsOf(ctx, job.uid)
	if failure == nil {
		failure = agent.WarmAs(ctx, w.cfg, &local.Caller{UID: job.uid, GIDs: gids}, pin, strings.Split(inputs[:min(len(inputs), maxInputBytes)], "\n"))
	}
	if failure != nil { // The job can fetch for itself.
		if err := addComment(ctx, id, whole, coldMark); err != nil {
			return err
		}
		slog.Warn("not all of a job's inputs could be warmed", "job", id, "error", failure)
	}
	records, err := command(ctx, "squeue", "--all", "--local", "--noheader", "--jobs="+id, "--Format=SubmitTime: ,LastSchedEval: ,RestartCnt: ,Reason: ")
	if err == nil && env[unheldVariable] == "" && hasOnlyItsFirstHold(records) {
		_, err = command(ctx, "scontrol", "release", id)
	}
	if err != nil {
		return err
	}
	return addComment(ctx, id, whole, warmedMark)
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

func isMarked(ctx context.Context, id, mark string) (bool, error) {
	comments, err := command(ctx, "squeue", "--all", "--local", "--noheader", "--jobs="+id, "--Format=admin_comment: ")
	return strings.Contains(comments, mark), err
}

// groupsOf asks `id`, since this program reads only /etc/group.
func groupsOf(ctx context.Context, uid uint32) (gids []uint32, err error) {
	output, err := command(ctx, "id", "-G", fmt.Sprint(uid))
	for text := range strings.FieldsSeq(output) {
		gid, bad := strconv.ParseUint(text, 10, 32)
		gids, err = append(gids, uint32(gid)), errors.Join(err, bad)
	}
	return gids, err
}

// warnIfCold tells a script that named its inputs if they weren't all warmed. It needn't wait for the controller.
func (s *step) warnIfCold(ctx context.Context) {
	if !s.batch || s.env[warmVariable] == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	if cold, _ := isMarked(ctx, s.job, coldMark); cold {
		fmt.Fprintln(os.Stderr, "farsnap: not all that --farsnap-warm names could be warmed; `farsnap warm` with those paths says why")
	}
}
