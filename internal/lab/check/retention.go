package check

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"slices"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/model/tree"
	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
)

const (
	// budgetTime is how long a space budget stays, so that other faults meet it.
	budgetTime = 25 * time.Second
	tinyBudget = 1000
	// An old job reads at most so many changed files, and so many others.
	oldJobReads = 50
	// It waits for so many to change, which takes a few snapshots.
	leastChanged = 8
)

// oldJob is a pin that the head has left behind. Ordinary clients seldom need a
// snapshot's hold, as the stores have nearly all that they read.
type oldJob struct {
	*rig
	view    *viewEntry
	subject subject
	// Regular files that the head has overwritten or deleted, and others.
	changed, others []string
	end             func()
}

// startOldJob returns once the head lacks some of a new pin's contents.
func (r *rig) startOldJob(ctx context.Context, subtree string) (*oldJob, error) {
	j := &oldJob{rig: r, view: &viewEntry{Client: "probe", Pin: fmt.Sprint("old-", time.Now().UnixNano()), Subtree: subtree, Timeout: patience}}
	opening, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	s, closeView := openView(opening, r.worker, r.record, j.view)
	if s == nil {
		return nil, unwell{errors.New(j.view.Err)}
	}
	j.subject, j.end = s, func() { closeView(); r.unpin(ctx, j.view.Pin) }
	if err := r.await(ctx, patience, j.findChanged); err != nil {
		j.end()
		return nil, void(err)
	}
	return j, nil
}

// findChanged sorts the job's files anew, and fails if the head has changed too few.
func (j *oldJob) findChanged(ctx context.Context) error {
	head, closeHead, err := openLibrary(ctx, j.worker, &viewEntry{Subtree: j.view.Subtree, Timeout: patience})
	if err != nil {
		return err
	}
	defer closeHead()
	then, now := map[tree.Stub]string{}, map[tree.Stub]string{}
	if err := errors.Join(addContents(then, j.subject, "."), addContents(now, head, ".")); err != nil {
		return err
	}
	j.changed, j.others = nil, nil
	for stub, at := range then {
		if now[stub] == "" {
			j.changed = append(j.changed, at)
		} else {
			j.others = append(j.others, at)
		}
	}
	if len(j.changed) < leastChanged {
		return fmt.Errorf("only %d files of snapshot %d have changed", len(j.changed), j.view.Number)
	}
	return nil
}

// addContents finds a path for each file below dir that isn't empty.
func addContents(paths map[tree.Stub]string, s subject, dir string) error {
	children, err := s.list(dir)
	for i := 0; i < len(children) && err == nil; i++ {
		at := path.Join(dir, children[i].name)
		var a tree.Attr
		if children[i].kind.IsDir() {
			err = addContents(paths, s, at)
		} else if a, err = s.stat(at); a.IsRegular() && a.Size > 0 {
			paths[a.Stub()] = at
		}
	}
	return err
}

// readCold evicts the job's files and then reads some, so that only a hold or an
// evacuated copy can answer. It returns how many reads failed.
func (j *oldJob) readCold(ctx context.Context) (failures int, err error) {
	evicting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	evict := exec.CommandContext(evicting, j.options.Program, "evict", "/", "--pin", j.view.Pin, "--config", j.lab.Config("store-0"))
	if output, err := evict.CombinedOutput(); err != nil {
		return 0, unwell{fmt.Errorf("evict: %w: %s", err, output)}
	}
	w := j.newProbe()
	w.enter(j.view.ID, j.subject)
	defer w.flush()
	for _, files := range [][]string{j.changed, j.others} {
		for _, i := range w.rand.Perm(len(files))[:min(len(files), oldJobReads)] {
			w.ask(question{Verb: read, Path: files[i]})
		}
	}
	j.say("read %d changed files of snapshot %d and some others; %d failed", min(len(j.changed), oldJobReads), j.view.Number, w.failures)
	return w.failures, nil
}

// unpin ends a probe's pin, which otherwise lapses.
func (r *rig) unpin(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, _ = r.site.Control().Unpin(ctx, &pb.UnpinRequest{Name: name, Caller: lease.OwnerOf(uint32(os.Getuid()))})
}

// breakHolds gives up the oldest hold, or all but the newest. It counts only if it
// costs a job a read.
func (r *rig) breakHolds(ctx context.Context, _ string) (func() error, error) {
	// Under a budget the job would be evacuated, and need no hold.
	if err := r.setBudget(ctx, 0); err != nil {
		return nil, err
	}
	job, err := r.startOldJob(ctx, "")
	if err != nil {
		return nil, err
	}
	defer job.end()
	e := event{Kind: holdBroken, At: time.Now()}
	reply, err := r.source.Break(ctx, &pb.BreakRequest{All: r.rand.IntN(3) > 0 || !r.done["break-holds"]})
	if len(reply.GetHolds()) == 0 {
		return nil, void(errors.Join(errors.New("no hold could be broken"), err))
	}
	for _, hold := range reply.Holds {
		e.Number = max(e.Number, hold.Number)
	}
	r.record.note(e)
	failures, err := job.readCold(ctx)
	if err == nil && failures == 0 {
		err = void(errors.New("no read needed the holds"))
	}
	return nil, err
}

// evacuate puts the source over its budget, and returns once a pin of its own has
// been evacuated. Healing reads under that pin. The budget goes at the first restart
// of the source after budgetTime.
func (r *rig) evacuate(ctx context.Context, _ string) (func() error, error) {
	job, err := r.startOldJob(ctx, smallTree) // Large files would overfill the stores' share.
	if err != nil {
		return nil, err
	}
	if err := r.setBudget(ctx, tinyBudget); err != nil {
		job.end()
		return nil, err
	}
	r.budgetEnds = time.Now().Add(budgetTime)
	read := func() error {
		defer job.end()
		// Files that have changed since the evacuation must last too.
		if err := r.await(ctx, patience, job.findChanged); err != nil {
			return unwell{err}
		}
		_, err := job.readCold(ctx)
		return err
	}
	return read, void(r.await(ctx, patience, func(ctx context.Context) error {
		reply, err := r.site.Control().Pins(ctx, &pb.Empty{})
		if err == nil && slices.ContainsFunc(reply.Pins, func(pin *pb.Pin) bool { return pin.Hold == job.view.Number }) {
			err = fmt.Errorf("snapshot %d wasn't evacuated: %s", job.view.Number, r.catalogProblems(ctx))
		}
		return err
	}))
}

func (r *rig) catalogProblems(ctx context.Context) (problems []*pb.Problem) {
	for _, node := range r.catalogs {
		report, _ := node.Status(ctx, &pb.Empty{})
		problems = append(problems, report.GetProblems()...)
	}
	return problems
}

func (r *rig) setBudget(ctx context.Context, budget config.Size) error {
	return r.restartWith(ctx, lab.Source, func(cfg *config.Config) { cfg.Source.HoldBudget = budget })
}

func (r *rig) endBudget() error {
	if r.budgetEnds.IsZero() || time.Now().Before(r.budgetEnds) {
		return nil
	}
	r.budgetEnds = time.Time{}
	return r.configure(lab.Source, func(cfg *config.Config) { cfg.Source.HoldBudget = 0 })
}
